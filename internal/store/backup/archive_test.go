package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// books is a real ledger that stands in for a shard's stores, with an archive of it.
type books struct {
	*testing.T
	disk       *memdisk.Disk
	ledger     *ledger.Ledger
	generation uint64
	target     *memory
	// today is the day of January 2027 on the stores' clock.
	today int
	// due is zero without retention.
	due order.Time
	// refused never shrink. dueFrom is all that one pass tells the next.
	refused []order.ID
	dueFrom string
}

func newBooks(t *testing.T) *books {
	b := &books{T: t, target: newMemory()}
	b.restore(new(memdisk.Disk))
	b.apply(ledger.Op{Raise: archiveFrom})
	return b
}

func (b *books) restore(disk *memdisk.Disk) {
	b.disk, b.ledger, b.generation = disk, must.Get(ledger.Open(disk, 0, 1)), b.generation+1
}

func (b *books) now() order.Time {
	return order.TimeOf(time.Date(2027, time.January, b.today, 12, 0, 0, 0, time.UTC))
}

func (b *books) apply(op ledger.Op) {
	b.ledger.Apply(b.ledger.Applied()+1, &ledger.Command{Time: b.now(), Ops: []ledger.Op{op}})
	checkpoint := b.ledger.Checkpoint()
	checkpoint.Write(b.disk)
	b.ledger.Saved(checkpoint)
}

func (b *books) rest(key string) {
	b.apply(ledger.Op{Submit: []ledger.Submission{{Spec: &order.Spec{Key: key, ChainID: 1, Trigger: &order.Condition{Op: order.Lt}}}}})
}

func (b *books) end(day int, keys ...string) {
	b.today = day
	for _, key := range keys {
		b.rest(key)
	}
	b.apply(ledger.Op{Cancel: keys})
}

func (*books) names() []string { return nil }

func (b *books) ask(_ context.Context, _ string, r request, use func(answer, io.Reader) error) error {
	var rest bytes.Buffer
	if out := bufio.NewWriter(&rest); r.Days != nil {
		must.Do(b, sendDays(out, b.disk, r.Days, b.generation, func(int) error { return nil }))
		must.Do(b, out.Flush())
	}
	if r.Shrink != nil {
		r.Shrink = slices.DeleteFunc(slices.Clone(r.Shrink), func(a ledger.Archived) bool { return slices.Contains(b.refused, a.Order) })
		b.apply(ledger.Op{Shrink: &ledger.Shrink{Keep: 24 * time.Hour, Orders: r.Shrink}})
	}
	return use(answer{Standing: Standing{Generation: b.generation}, Archives: true, Ends: ledger.EndsOf(b.disk, r.Ends)}, &rest)
}

// pass is that of a new process.
func (b *books) pass(target Target) (more bool, _ error) {
	a := &archiver{writer: &writer{stores: b, scratch: b.TempDir(), log: slog.New(slog.DiscardHandler)}, render: func(to []byte, o *order.Order) []byte {
		in := cmp.Or(o.Inclusion, new(order.Inclusion))
		return fmt.Appendf(to, `{"key":%q,"whole":%t,"state":%q,"tx_hash":%q,"block_hash":%q,"adopted_by":%q}`,
			o.Spec.Key, o.Spec.Trigger != nil, o.State, in.Hash, in.Block.Hash, cmp.Or(o.Adoption, new(order.Adoption)).By)
	}}
	a.settings = func() config.Backup { return config.Backup{OrderRetention: time.Duration(b.due)} }
	a.survey.ranked = []polled{{Standing: Standing{Generation: b.generation, Leading: true}}}
	a.dueFrom = b.dueFrom
	defer func() { b.dueFrom = a.dueFrom }()
	return a.pass(b.Context(), ShelfOf(target, "test", 0), polled{Standing: Standing{Generation: b.generation}}, b.due)
}

func (b *books) verify(target Target) error {
	_, _, err := VerifyArchive(b.Context(), ShelfOf(target, "test", 0), b.disk)
	return err
}

// days returns the day of each line, by its key. No key may have two.
func (b *books) days() map[string]int {
	b.Helper()
	days := map[string]int{}
	for name, object := range b.target.objects {
		day, err := time.Parse("cluster-test/shard-X/orders/2006-01-02.jsonl.gz", strings.Replace(name, "shard-0", "shard-X", 1))
		if err != nil {
			continue
		}
		for line := range strings.Lines(string(must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(object.content))))))) {
			key := strings.Split(line, `"`)[3]
			if days[key] != 0 || !strings.Contains(line, `"whole":true`) {
				b.Fatalf("%s stands twice, or has lost its detail: %s", key, line)
			}
			days[key] = day.YearDay()
		}
	}
	return days
}

func (b *books) expectArchive(want map[string]int) {
	b.Helper()
	for more := true; more; {
		more = must.Get(b.pass(b.target))
	}
	if got := b.days(); !maps.Equal(got, want) {
		b.Fatalf("the archive has %v, not %v", got, want)
	}
}

func TestTheArchiveHasEachEndedOrderOnItsDayAndWritesOnlyWhatHasChanged(t *testing.T) {
	b := newBooks(t)
	b.rest("stop")
	b.end(1, "a", "b")
	b.end(2, "c")
	b.expectArchive(map[string]int{"a": 1, "b": 1, "c": 2})
	first := "cluster-test/shard-0/orders/2027-01-01.jsonl.gz"
	before := b.target.objects[first].at
	b.end(2, "stop")
	delete(b.target.objects, "cluster-test/shard-0/"+indexName)
	want := map[string]int{"a": 1, "b": 1, "c": 2, "stop": 2}
	if b.expectArchive(want); b.target.objects[first].at != before {
		t.Error("a day was written again with the same lines")
	}
	delete(b.target.objects, first)
	b.expectArchive(want)
}

func TestALongPastIsArchivedInSeveralPasses(t *testing.T) {
	b, want := newBooks(t), map[string]int{}
	for day := 1; day <= filesPerPass+2; day++ {
		b.end(day, fmt.Sprint(day))
		want[fmt.Sprint(day)] = day
	}
	b.expectArchive(want)
}

// losesThreeDays archives orders that a restore then takes away, and that end anew on the fifth day or never.
func losesThreeDays(b *books) {
	b.rest("reopened")
	b.end(1, "kept")
	kept := b.disk.Clone()
	b.end(1, "replayed")
	b.end(2, "reopened", "forgotten")
	b.end(3, "late")
	b.expectArchive(map[string]int{"kept": 1, "replayed": 1, "reopened": 2, "forgotten": 2, "late": 3})
	b.restore(kept)
	b.end(5, "replayed", "reopened")
}

func TestAnOrderStandsOnceThroughARestoreAndAKillOrAFullDiskAtAnyStep(t *testing.T) {
	for calls, reached := 0, true; reached; calls++ {
		b := newBooks(t)
		losesThreeDays(b)
		target := &interrupted{Target: b.target, calls: calls, before: func() error { return syscall.ENOSPC }}
		_, err := b.pass(target)
		if reached = target.calls < 0; reached == (err == nil) || b.days()["forgotten"] != 2 {
			t.Fatalf("after %d calls it says %v, with %v", calls, err, b.days())
		}
		want := map[string]int{"kept": 1, "replayed": 5, "reopened": 5, "forgotten": 2, "late": 3}
		b.expectArchive(want)
		b.end(6, "late")
		want["late"] = 6
		b.expectArchive(want)
	}
}

func TestADayThatCannotBeReadIsNotWrittenOver(t *testing.T) {
	b := newBooks(t)
	b.end(1, "a")
	b.expectArchive(map[string]int{"a": 1})
	name := "cluster-test/shard-0/orders/2027-01-01.jsonl.gz"
	for _, size := range []int{len(b.target.objects[name].content) - 1, 3, 0} {
		cut := b.target.objects[name].content[:size]
		b.target.objects[name] = kept{content: cut}
		_, err := b.pass(b.target)
		if expectText(t, err, name, "put it back"); !slices.Equal(b.target.objects[name].content, cut) {
			t.Error("it was replaced")
		}
	}
}

func TestAnOrderShrinksOnlyOnceTheArchiveHoldsItAndItsLineThenStays(t *testing.T) {
	for calls, reached := 0, true; reached; calls++ {
		b := newBooks(t)
		b.end(1, "a", "b")
		older := b.disk.Clone()
		b.end(2, "c")
		b.due = b.now() + 1
		b.end(3, "young")
		target := &interrupted{Target: b.target, calls: calls, before: func() error { return syscall.ENOSPC }}
		_, _ = b.pass(target)
		reached = target.calls < 0
		want := map[string]int{"a": 1, "b": 1, "c": 2, "young": 3}
		for key, day := range want {
			if b.ledger.Order(key).Shrunk != nil && b.days()[key] != day {
				t.Fatalf("after %d calls %s has shrunk, and the archive has %v", calls, key, b.days())
			}
		}
		for range 2 {
			if b.expectArchive(want); ledger.ShrunkIn(b.disk) != 3 {
				t.Fatalf("%d have shrunk", ledger.ShrunkIn(b.disk))
			}
		}
		b.restore(older)
		b.expectArchive(want)
		b.end(4, "c")
		want["c"] = 4
		b.expectArchive(want)
	}
}

func TestNothingIsWrittenOrShrunkWhereTheArchiveOfShrunkOrdersIsNot(t *testing.T) {
	b := newBooks(t)
	b.end(1, "a")
	b.end(3, "b")
	b.due = b.now()
	b.expectArchive(map[string]int{"a": 1, "b": 3})
	b.end(5, "c")
	b.due, b.target = b.now(), newMemory()
	if _, err := b.pass(b.target); !errors.Is(err, errNoIndex) || len(b.target.objects) > 0 || ledger.ShrunkIn(b.disk) != 1 {
		t.Errorf("it says %v", err)
	}
}

// mine rewrites a key's row, as if it had ended today by a transaction of its own, or a recovery had found one.
func (b *books) mine(key string, tx byte, found bool) {
	b.end(b.today, key)
	o := *b.ledger.Order(key)
	o.State, o.EndedAt, o.Inclusion = order.Confirmed, b.now(), &order.Inclusion{Outcome: order.CallSucceeded, Hash: common.Hash{tx}}
	if found {
		o.Adoption = &order.Adoption{By: "the recovery"}
	}
	b.disk.Set(binary.BigEndian.AppendUint64([]byte("o"), uint64(o.ID)), must.Get(o.MarshalMsg(nil)))
}

func (b *books) adoptedLines() (count int) {
	shelf := ShelfOf(b.target, "test", 0)
	for file := range must.Get(readArchive(b.Context(), shelf)).index {
		for l, err := range shelf.lines(b.Context(), shelf.nameOf(file)) {
			must.Do(b, err)
			count += min(len(l.AdoptedBy), 1)
		}
	}
	return count
}

// Bug 709.
func TestATradeThatARecoveryFindsKeepsItsLineAndItsDay(t *testing.T) {
	for calls, reached := 0, true; reached; calls++ {
		b := newBooks(t)
		b.end(1, "kept")
		kept := b.disk.Clone()
		b.mine("yesterday", 1, false)
		b.mine("other", 2, false)
		b.today = 2
		b.mine("today", 3, false)
		want := map[string]int{"kept": 1, "yesterday": 1, "other": 1, "today": 2}
		b.expectArchive(want)
		b.restore(kept)
		b.expectArchive(want)
		b.mine("yesterday", 1, true)
		b.mine("other", 4, true)
		b.mine("today", 3, true)
		target := &interrupted{Target: b.target, calls: calls, before: func() error { return syscall.ENOSPC }}
		_, _ = b.pass(target)
		reached, want["other"] = target.calls < 0, 2
		b.days()
		b.expectArchive(want)
		b.end(2, "more")
		want["more"] = 2
		if b.expectArchive(want); b.adoptedLines() != 1 {
			t.Fatalf("%d lines are the recovery's", b.adoptedLines())
		}
		b.mine("yesterday", 5, true) // A reorg corrects it.
		want["yesterday"] = 2
		b.expectArchive(want)
	}
}

// Bug 708.
func TestAFlippedBitIsNamedAndNoOrderShrinksOnIt(t *testing.T) {
	b := newBooks(t)
	b.end(1, "a")
	b.end(3, "b")
	b.expectArchive(map[string]int{"a": 1, "b": 3})
	name := "cluster-test/shard-0/orders/2027-01-01.jsonl.gz"
	content := b.target.objects[name].content
	content[len(content)-6]++
	b.due = b.now()
	_, passed := b.pass(b.target)
	_, _, verified := VerifyArchive(t.Context(), ShelfOf(b.target, "test", 0), b.disk)
	expectText(t, passed, name)
	if expectText(t, verified, name); ledger.ShrunkIn(b.disk) > 0 {
		t.Error("its order has shrunk")
	}
}

// Bug 710.
func TestALostLineGoesBeforeItsNewOneComesHoweverManyDaysWait(t *testing.T) {
	b := newBooks(t)
	b.end(1, "kept")
	kept := b.disk.Clone()
	b.end(1, "lost")
	b.expectArchive(map[string]int{"kept": 1, "lost": 1})
	b.restore(kept)
	b.expectArchive(map[string]int{"kept": 1, "lost": 1})
	b.end(2, "lost")
	for day := range filesPerPass {
		b.end(3+day, fmt.Sprint(day))
	}
	if more := must.Get(b.pass(b.target)); !more || b.days()["lost"] != 2 {
		t.Errorf("it has %v", b.days())
	}
}

func TestAShrunkKeyKeepsALineWhenItsHistoryIsRestoredAfterAnother(t *testing.T) {
	b := newBooks(t)
	b.end(1, "kept")
	fork := b.disk.Clone()
	b.end(1, "a")
	b.today = 3
	b.due = b.now()
	b.expectArchive(map[string]int{"kept": 1, "a": 1})
	first := b.disk.Clone()
	b.restore(fork)
	b.end(3, "a")
	b.expectArchive(map[string]int{"kept": 1, "a": 3})
	b.restore(first)
	if _, err := b.pass(b.target); !errors.Is(err, errShort) || b.days()["a"] != 3 {
		t.Errorf("it says %v, with %v", err, b.days())
	}
	must.Do(t, b.verify(b.target))
}

// Bugs 711 and 904.
func TestAnArchiveThatLacksShrunkOrdersSaysSoUntilItIsMendedOrWaived(t *testing.T) {
	const day = "cluster-test/shard-0/orders/2027-01-02"
	for name, harm := range map[string]func(objects, older map[string]kept){
		"an older copy": func(objects, older map[string]kept) { clear(objects); maps.Copy(objects, older) },
		"a deleted day": func(objects, _ map[string]kept) { delete(objects, day+daySuffix) },
	} {
		b := newBooks(t)
		b.end(1, "a")
		b.expectArchive(map[string]int{"a": 1})
		older, want := maps.Clone(b.target.objects), map[string]int{"a": 1, "b": 2, "c": 2}
		b.end(2, "b", "c")
		b.today = 4
		b.due = b.now()
		b.expectArchive(want)
		whole := maps.Clone(b.target.objects)
		for _, mend := range []func(){func() { maps.Copy(b.target.objects, whole) }, func() { b.target.objects[day+waivedSuffix] = kept{} }} {
			harm(b.target.objects, older)
			for range 2 {
				expectText(t, b.verify(b.target), "2 in "+day)
				_, err := b.pass(b.target)
				expectText(t, err, "2 in "+day)
			}
			mend()
			must.Do(t, b.verify(b.target))
			if _, err := b.pass(b.target); err != nil {
				t.Errorf("%s: it still says %v", name, err)
			}
		}
	}
}
