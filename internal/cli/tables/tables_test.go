package tables

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
)

func TestStrangersTextStaysText(t *testing.T) {
	const nasty = "x\x1b[2J\nforged\t\u202e\xff"
	o := &client.Order{Request: client.Request{Key: nasty}, RevertReason: nasty, Failure: &client.Failure{Detail: nasty}, Nonce: new(uint64), Attempts: make([]client.Attempt, 1)}
	var out strings.Builder
	err := errors.Join(
		Order(&out, o), Orders(&out, []*client.Order{o}), Journal(&out, []*client.Order{o}), Event(&out, &client.Event{Key: nasty}),
		Submitted(&out, []client.Result{{Key: nasty, Problem: client.NewProblem(client.CodePolicy, nasty)}}),
		Carrier(&out, &client.Carrier{RevertReason: nasty, Riders: []client.Rider{{Member: client.Member{Key: nasty}}}}), Rehearsal(&out, []*client.Order{o}),
		Lane(&out, &client.Lane{Diagnosis: client.Diagnosis{Detail: nasty}, Blocking: &client.Blocking{Key: nasty}}),
	)
	if got := out.String(); err != nil || strings.ContainsAny(got, "\x1b\t\u202e\ufffd") || strings.Contains(got, "\nforged") || !strings.Contains(got, `\x1b[2J\nforged`) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestLanesExplainEachCauseOnce(t *testing.T) {
	unfunded := client.Lane{Balance: "1500000000000000", Diagnosis: client.Diagnosis{Health: "unfunded", Why: "It is empty.", Advice: "Fund it."}}
	var out strings.Builder
	err := Lanes(&out, client.LaneList{Lanes: []client.Lane{unfunded, {Diagnosis: client.Diagnosis{Health: client.Healthy}}, unfunded}})
	if got := out.String(); err != nil || strings.Count(got, "Fund it.") != 1 || strings.Count(got, "0.0015") != 2 || strings.Count(got, "healthy") != 1 {
		t.Errorf("got %s, %v", got, err)
	}
}

// Bug 519.
func TestAFigureThatWasNeverReadIsUnknown(t *testing.T) {
	var lane, chain strings.Builder
	err := errors.Join(Lane(&lane, &client.Lane{Unstarted: true, LastsMS: 1000}), Chain(&chain, &client.Chain{Unread: true}))
	if err != nil || strings.Count(lane.String(), "unknown") != 2 || strings.Count(chain.String(), "unknown") != 5 {
		t.Errorf("got %s%s, %v", &lane, &chain, err)
	}
}

func TestStatusAdvisesOnceOnShardsWithNoLeader(t *testing.T) {
	led, silent := client.Shard{Leader: "store-1"}, client.Shard{Problem: "no answer"}
	trouble := client.Warning{Kind: "no_leader", Advice: "Start all of its stores."}
	for _, c := range []struct {
		status                  client.Status
		advice, counts, partial int
	}{
		{client.Status{Shards: []client.Shard{led}}, 0, 1, 0},
		{client.Status{Shards: []client.Shard{led, silent}, Troubles: []client.Warning{trouble}}, 1, 1, 1},
		{client.Status{Shards: []client.Shard{silent, silent}, Troubles: []client.Warning{trouble, trouble}}, 1, 0, 0},
	} {
		var out strings.Builder
		err := Status(&out, &c.status)
		got := out.String()
		if err != nil || strings.Count(got, trouble.Advice) != c.advice || strings.Count(got, "0 queued") != c.counts || strings.Count(got, "1 of 2 shards") != c.partial {
			t.Errorf("%v:\n%s", err, got)
		}
	}
}

func TestAChainShowsItsQueueAndFeesInGweiAndCoins(t *testing.T) {
	var out strings.Builder
	err := Chain(&out, &client.Chain{
		ChainID: 1, Queue: client.Queue{Urgent: 2, Normal: 900, Low: 30, PricedOut: 4, DrainMS: 61_234},
		Fees: client.Fees{BaseFee: "12500000000", OwnFee: "0", Tip: "1200", Ceiling: "200000000000", Spent: "31000000000000"},
	})
	const want = "1 2 900 30 1m1.2s, 4 priced out 12.5 gwei 0 gwei 0.0000012 gwei 200 gwei 0.000031 coins"
	if got := strings.Join(strings.Fields(out.String()), " "); err != nil || !strings.Contains(got, want) {
		t.Errorf("%v:\n%s", err, got)
	}
}

func TestAnUndoneOrderIsNeverShownAsPlainlyConfirmed(t *testing.T) {
	o := &client.Order{State: client.Confirmed, Outcome: "succeeded", Undone: true}
	var out strings.Builder
	err := errors.Join(Order(&out, o), Orders(&out, []*client.Order{o}), Submitted(&out, []client.Result{{Order: o}}))
	if err != nil || strings.Count(out.String(), "undone") != 3 {
		t.Errorf("%v:\n%s", err, &out)
	}
}

func TestOnlyAnOrderThatTriesAgainHasAVoidTry(t *testing.T) {
	for state, void := range map[client.State]bool{client.Waiting: true, client.Queued: true, client.Failed: false, client.Moved: false} {
		var out strings.Builder
		if err := Event(&out, &client.Event{State: state, Reason: "cancelled"}); err != nil || strings.Contains(out.String(), "given up") != void {
			t.Errorf("got %q, %v", out.String(), err)
		}
	}
}

func TestAChainShowsTheAgeOfItsOldestTriggerReadingIfItHasOne(t *testing.T) {
	for _, age := range []int64{0, 12_500} {
		var out strings.Builder
		err := Chain(&out, &client.Chain{ChainID: 1, TriggerAgeMS: age})
		if got := out.String(); err != nil || strings.Contains(got, "TRIGGER") != (age > 0) || strings.Contains(got, "12.5s") != (age > 0) {
			t.Errorf("got %s, %v", got, err)
		}
	}
}
