package backup

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// losesATrade archives one on the first day, which a restore takes away. It ends again on the second.
func losesATrade(t *testing.T, found bool) (*books, map[string]int) {
	b := newBooks(t)
	b.end(1, "kept")
	kept := b.disk.Clone()
	b.mine("trade", 1, false)
	b.mine("other", 2, false)
	b.expectArchive(map[string]int{"kept": 1, "trade": 1, "other": 1})
	b.restore(kept)
	b.end(2, "new")
	b.mine("trade", 1, found)
	b.mine("other", 3, found)
	return b, map[string]int{"kept": 1, "trade": 1, "other": 2, "new": 2}
}

// Bug 940.
func TestATradeThatEndsAgainAfterARestoreKeepsItsDay(t *testing.T) {
	for calls, reached := 0, true; reached; calls++ {
		b, want := losesATrade(t, false)
		target := &interrupted{Target: b.target, calls: calls, before: func() error { return syscall.ENOSPC }}
		for more := true; more; {
			more, _ = b.pass(target)
			b.days()
		}
		reached = target.calls < 0
		b.expectArchive(want)
		delete(b.target.objects, "cluster-test/shard-0/"+indexName)
		b.expectArchive(want)
		b.mine("trade", 4, false) // A reorg corrects it.
		want["trade"] = 2
		b.expectArchive(want)
	}
}

func TestATradeThatKeepsItsDayStaysWhole(t *testing.T) {
	b, want := losesATrade(t, false)
	b.today = 4
	b.due = b.now()
	b.expectArchive(want)
	b.expectArchive(want)
	must.Do(t, b.verify(b.target))
	if b.ledger.Order("trade").Shrunk != nil || b.ledger.Order("new").Shrunk == nil {
		t.Error("the wrong orders have shrunk")
	}
}

// Bug 941.
func TestATradeFollowsTheFileThatKeptItAsThatGoesAndComesBack(t *testing.T) {
	for _, found := range []bool{true, false} {
		b, want := losesATrade(t, found)
		b.expectArchive(want)
		away := b.target.objects[firstDay]
		delete(b.target.objects, firstDay)
		want["trade"] = 2
		b.expectArchive(want)
		b.target.objects[firstDay], want["trade"] = away, 1
		b.expectArchive(want)
	}
}

// Bug 944.
func TestOrdersThatTheLeaderKeepsWholeHoldUpNoOthers(t *testing.T) {
	const days = 2*filesPerPass + 3
	b, want := newBooks(t), map[string]int{}
	for day := 1; day <= days; day++ {
		kept, other := fmt.Sprint("kept", day), fmt.Sprint(day)
		b.end(day, kept, other)
		b.refused = append(b.refused, b.ledger.Order(kept).ID)
		want[kept], want[other] = day, day
	}
	b.expectArchive(want)
	b.today += 2
	b.due = b.now()
	if b.expectArchive(want); ledger.ShrunkIn(b.disk) != days {
		t.Errorf("%d of %d have shrunk", ledger.ShrunkIn(b.disk), days)
	}
}

// shrinksWhileItsKeeperIsAway returns the file that had kept a trade's line, which has since shrunk on the second day.
func shrinksWhileItsKeeperIsAway(t *testing.T) (_ *books, want map[string]int, away kept) {
	b, want := losesATrade(t, false)
	b.today = 4
	b.due = b.now()
	b.expectArchive(want)
	away = b.target.objects[firstDay]
	delete(b.target.objects, firstDay)
	for more := true; more; {
		more, _ = b.pass(b.target) // It lacks the first day's shrunk order.
	}
	if want["trade"] = 2; b.ledger.Order("trade").Shrunk == nil {
		t.Fatal("it has not shrunk")
	}
	return b, want, away
}

const firstDay, secondDay = "cluster-test/shard-0/orders/2027-01-01.jsonl.gz", "cluster-test/shard-0/orders/2027-01-02.jsonl.gz"

// Bug 948.
func TestATradeThatShrankWhileItsFileWasAwayStandsOnceWhenThatIsPutBack(t *testing.T) {
	for calls, reached := 0, true; reached; calls++ {
		b, want, away := shrinksWhileItsKeeperIsAway(t)
		b.target.objects[firstDay] = away
		twice := b.verify(b.target)
		target := &interrupted{Target: b.target, calls: calls, before: func() error { return syscall.ENOSPC }}
		_, _ = b.pass(target)
		reached = target.calls < 0
		b.expectArchive(want)
		must.Do(t, b.verify(b.target))
		expectText(t, twice, firstDay, "twice")
	}
}

func TestAShrunkOrdersLineLeavesAnotherDayOnlyOnceItsOwnDayIsReadWhole(t *testing.T) {
	for name, harm := range map[string]func(objects map[string]kept){
		"missing": func(objects map[string]kept) { delete(objects, secondDay) },
		"damaged": func(objects map[string]kept) {
			content := slices.Clone(objects[secondDay].content)
			content[len(content)-6]++
			objects[secondDay] = kept{content: content}
		},
	} {
		b, want, away := shrinksWhileItsKeeperIsAway(t)
		own := b.target.objects[secondDay]
		b.target.objects[firstDay] = away
		harm(b.target.objects)
		for range 3 {
			_, err := b.pass(b.target)
			if expectText(t, err, secondDay); !slices.Equal(b.target.objects[firstDay].content, away.content) {
				t.Fatalf("%s: the only line has gone", name)
			}
		}
		b.target.objects[secondDay] = own
		b.expectArchive(want)
	}
}
