package ledger

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func submitting(prefix string) *Command {
	op := Op{}
	for i := range 300 {
		op.Submit = append(op.Submit, Submission{Spec: &order.Spec{Key: fmt.Sprint(prefix, i), ChainID: 1, Call: order.Call{Value: [4]uint64{1}}}})
	}
	return &Command{Time: 1, Ops: []Op{{Raise: Format}, op}}
}

// The race detector shows a reader that does not wait.
func TestEveryReaderSeesWhatACommandLeftToBeWrittenUp(t *testing.T) {
	for name, read := range map[string]func(*Ledger) any{
		"checksum":    func(l *Ledger) any { return l.Checksum() },
		"checksum at": func(l *Ledger) any { return fmt.Sprint(l.ChecksumAt(2)) },
		"events":      func(l *Ledger) any { return fmt.Sprint(l.RecentEvents(590, 100)) },
		"line":        func(l *Ledger) any { return len(slices.Collect(l.Line(1, order.Normal, QueuePlace{}))) },
		"lengths":     func(l *Ledger) any { return maps.Collect(l.QueueLengths()) },
		"value":       func(l *Ledger) any { return l.QueuedValue(1) },
		"checkpoint":  func(l *Ledger) any { return l.Checkpoint().tables },
		"next command": func(l *Ledger) any {
			l.Apply(3, submitting("c"))
			return l.Checksum()
		},
	} {
		for _, beside := range []bool{false, true} {
			inTurn, left := must.Get(Open(&memdisk.Disk{}, 0, 1)), must.Get(Open(&memdisk.Disk{}, 0, 1))
			inTurn.Apply(1, submitting("a"))
			inTurn.Apply(2, submitting("b"))
			left.Apply(1, submitting("a"))
			left.ApplyInSteps(2, submitting("b"), func([]Outcome, []Change) {})
			if left.sums.newest.Index != 1 || left.events.pages[len(left.events.pages)-1].last != 300 {
				t.Fatal("the command has left nothing for another thread")
			}
			var writing sync.WaitGroup
			if beside {
				writing.Go(left.WriteUp())
			}
			if !reflect.DeepEqual(read(left), read(inTurn)) {
				t.Errorf("%s differs", name)
			}
			writing.Wait()
		}
	}
}

func TestARecoveryDropsTheEarlierEventsOfItsOwnCommand(t *testing.T) {
	l := must.Get(Open(&memdisk.Disk{}, 0, 1))
	command := submitting("lost")
	command.Ops = append(command.Ops, Op{Recover: &wire.Recover{Begin: &wire.Rollback{Cause: "a test"}}}, Op{Cancel: []string{"new"}})
	l.Apply(1, command)
	events, _ := l.RecentEvents(l.EventFloor(), 1000)
	if l.EventFloor() == 0 || len(events) == 0 || uint64(len(events)) != l.LastEvent()-l.EventFloor() || !events[0].InRecovery {
		t.Errorf("after %d and up to %d are %d events, or the first is from before the recovery", l.EventFloor(), l.LastEvent(), len(events))
	}
}
