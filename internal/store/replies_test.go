package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func orderOf(size int) order.Redacted {
	return order.Redact(&order.Order{Spec: &order.Spec{Call: order.Call{Data: make([]byte, size)}}})
}

func TestReadersOfLargeOrdersHoldUpNothingElse(t *testing.T) {
	pace, now, large := new(paces), time.Now(), orderOf(1<<20)
	sent := 0
	for range 5000 {
		reply, delay := pace.paced(&wire.Reply{ID: 7, Orders: []order.Redacted{large}}, now)
		if sent += len(reply.Orders); delay > time.Second || reply.ID != 7 || len(reply.Orders) == 0 && reply.Problem != wire.Busy {
			t.Fatalf("after %s came %+v", delay, reply)
		}
	}
	if sent < 16 || sent > 48 {
		t.Errorf("%d MiB were queued for one second", sent)
	}
	for _, other := range []*wire.Reply{
		{Orders: []order.Redacted{orderOf(1000)}},
		{Results: []wire.Result{{Status: wire.Saved, Order: large}}},
		{Orders: []order.Redacted{large, large, large}, For: "another token"},
	} {
		if reply, delay := pace.paced(other, now); reply != other || delay != 0 {
			t.Errorf("another reply was changed, or delayed by %s", delay)
		}
	}
	reply, delay := pace.paced(&wire.Reply{Results: []wire.Result{{Status: wire.Conflict, Order: large}, {Status: wire.Saved, Order: large}}}, now)
	if delay != 0 || reply.Problem != wire.Indeterminate || reply.Results != nil {
		t.Errorf("a write was answered %+v after %s", reply, delay)
	}
}

func TestAPageOfMiddlingOrdersCountsToo(t *testing.T) {
	pace, now, page := new(paces), time.Now(), &wire.Reply{Orders: slices.Repeat([]order.Redacted{orderOf(15_000)}, 1000)}
	sent := 0
	for range 300 {
		if reply, _ := pace.paced(page, now); reply == page {
			sent++
		}
	}
	if sent > 5 {
		t.Errorf("%d pages of 15 MB were queued at once", sent)
	}
}

func TestAListingOfLargeOrdersIsSlowedAndNotRefused(t *testing.T) {
	pace, now, page := new(paces), time.Now(), new(wire.Reply)
	for range 17 {
		page.Orders = append(page.Orders, orderOf(1<<20))
	}
	for number := range 200 {
		reply, delay := pace.paced(page, now)
		if now = now.Add(delay); reply != page {
			t.Fatalf("page %d was answered %+v", number, reply)
		}
	}
}

func TestManyTokensTogetherFillNoLinkAndStarveNoOther(t *testing.T) {
	pace, began, large := new(paces), time.Now(), []order.Redacted{orderOf(1 << 20)}
	var sent [32]int
	for at := time.Duration(0); at < 30*time.Second; at += 10 * time.Millisecond {
		for token := range 10 {
			reply, delay := pace.paced(&wire.Reply{Orders: large, For: fmt.Sprint(token)}, began.Add(at))
			sent[(at+delay)/time.Second] += len(reply.Orders)
		}
		if slices.Max(sent[:]) > 100 {
			t.Fatalf("the MiB that leave in each second are %v", sent)
		}
		if at > 10*time.Second && at%time.Second == 0 {
			if reply, delay := pace.paced(&wire.Reply{Orders: large, For: "modest"}, began.Add(at)); reply.Orders == nil || delay > 100*time.Millisecond {
				t.Fatalf("after %s, a modest reader waits %s for %+v", at, delay, reply.Problem)
			}
		}
	}
}
