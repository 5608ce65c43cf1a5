package dispatch

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// sizedLog keeps the entries that it is given.
type sizedLog struct {
	Host
	entries []*ledger.Command
}

func (h *sizedLog) Propose(c *ledger.Command) { h.entries = append(h.entries, c) }

// logged proposes operations, and returns what the log got. Each outcome has a result for each cancellation.
func logged(t *testing.T, then func(ledger.Outcome), ops ...ledger.Op) (parts []ledger.Op) {
	log := new(sizedLog)
	l := &Leader{cfg: Config{Limits: schedule.UsualLimits}, host: log}
	for _, op := range ops {
		l.propose(op, then)
	}
	for l.proposals.pendingBytes > 0 {
		l.sendCommand()
		for _, p := range l.proposals.finish(0) {
			p.then(ledger.Outcome{Results: make([]wire.Result, len(p.op.Cancel))})
		}
	}
	for _, entry := range log.entries {
		if size := len(ledger.Encode(entry)); size > consensus.MaxEntryBytes {
			t.Errorf("an entry has %d bytes", size)
		}
		parts = append(parts, entry.Ops...)
	}
	return parts
}

// Bug 830.
func TestRulingsAreCutToSizeWithTheirTimesheets(t *testing.T) {
	whole := ledger.Op{Holdups: new(ledger.Holdups)}
	for id := range order.ID(5000) {
		whole.Rulings = append(whole.Rulings, ledger.Ruling{Order: id, Failure: order.Failure{Detail: strings.Repeat("x", 2000)}})
		if id%3 == 0 {
			whole.Holdups.Orders = append(whole.Holdups.Orders, ledger.Waited{Order: id})
		}
	}
	var rulings []ledger.Ruling
	answers, timesheets := 0, 0
	for _, part := range logged(t, func(ledger.Outcome) { answers++ }, whole) {
		rulings, timesheets = append(rulings, part.Rulings...), timesheets+len(part.Holdups.Orders)
		for _, waited := range part.Holdups.Orders {
			if waited.Order < part.Rulings[0].Order || waited.Order > part.Rulings[len(part.Rulings)-1].Order {
				t.Fatalf("the timesheet of %d has left its ruling", waited.Order)
			}
		}
	}
	if !slices.Equal(rulings, whole.Rulings) || timesheets != len(whole.Holdups.Orders) || answers != 1 {
		t.Errorf("the log has %d rulings and %d timesheets, and there were %d answers", len(rulings), timesheets, answers)
	}
}

func TestACancellationInPartsHasOneAnswer(t *testing.T) {
	keys := slices.Repeat([]string{strings.Repeat("k", 256)}, 40_000)
	var answers []int
	logged(t, func(out ledger.Outcome) { answers = append(answers, len(out.Results)) }, ledger.Op{Cancel: keys})
	if !slices.Equal(answers, []int{len(keys)}) {
		t.Errorf("the answers have %v results", answers)
	}
}

func TestWhatHasNoPartsIsRefusedUnlessItFits(t *testing.T) {
	step := func(size int) ledger.Op {
		return ledger.Op{Recover: &wire.Recover{HeldPrefix: strings.Repeat("p", size)}}
	}
	var refusals []error
	logged(t, func(out ledger.Outcome) { refusals = append(refusals, out.Refusal) }, step(1000<<10), step(5<<20+1000<<10), step(9<<20))
	if !slices.Equal(refusals, []error{nil, nil, errTooLarge}) {
		t.Errorf("the refusals are %v", refusals)
	}
}
