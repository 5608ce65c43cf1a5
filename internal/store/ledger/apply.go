package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
	build "github.com/kestrel-perps/kestrel/internal/version"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Format is the newest version of log entries and of the state on disk. Older ones read as they are.
const Format = build.Newest

// Encode returns a command as a log entry.
func Encode(command *Command) []byte { return AppendEntry(nil, command) }

// AppendEntry is Encode into a buffer.
func AppendEntry(buf []byte, command *Command) []byte {
	return encode(append(buf, command.oldestReader()), command)
}

// Decode reads a log entry. A node that cannot must stop, since skipping it would fork the state.
func Decode(data []byte) (*Command, error) {
	if len(data) == 0 {
		return nil, nil
	}
	if data[0] > Format {
		return nil, fmt.Errorf("the log holds an entry of version %d, and this build of Kestrel reads up to version %d: upgrade it", data[0], Format)
	}
	command := &Command{format: data[0]}
	if _, err := command.UnmarshalMsg(data[1:]); err != nil {
		return nil, fmt.Errorf("unreadable log entry: %w", err)
	}
	return command, nil
}

// Apply applies the log entry at index, which is nil if it is not a command. It returns one
// outcome for each operation, and the changed orders in order; those are valid until the next call.
func (l *Ledger) Apply(index uint64, command *Command) ([]Outcome, []Change) {
	defer l.writeUp()
	return l.ApplyInSteps(index, command, func([]Outcome, []Change) {})
}

// ApplyInSteps is Apply that also gives soFar, after each operation and within a large firing, the start of what it will return. Any goroutine may read that.
// It leaves some work for WriteUp.
func (l *Ledger) ApplyInSteps(index uint64, command *Command, soFar func([]Outcome, []Change)) ([]Outcome, []Change) {
	l.writeUp()
	l.meta.Applied = index
	if command == nil {
		return nil, nil
	}
	clear(l.changes)
	clear(l.unminedByTag)
	l.version, l.now, l.changes = max(cmp.Or(command.format, command.oldestReader()), l.lineage.Raised), command.Time, l.changes[:0]
	l.time, l.superseded = command.Margin.Around(command.Time), 0
	if !command.Margin.Disputed {
		l.sureTime = l.time.Earliest
	}
	if l.version >= 4 && l.lineage.Raised < 4 {
		l.typeHalts()
		l.raise(4) // For the operations that come before the command's Raise.
	}
	if l.version >= 5 && l.lineage.Raised < 5 {
		l.meta.LastBefore5 = l.meta.LastOrder
		l.legally(l.holdLateSuspects)
	}
	if l.version >= 6 && l.lineage.Raised < 6 {
		l.meta.LastBefore6 = l.meta.LastOrder
		l.legally(l.leaveClaims)
	}
	if l.version >= sumsTriesFrom && l.lineage.Raised < sumsTriesFrom {
		l.meta.LastBefore7 = l.meta.LastOrder
		l.legally(l.restrainAllCarriers)
	}
	if l.version >= newTermsFrom && l.lineage.Raised < newTermsFrom {
		l.meta.LastBefore8 = l.meta.LastOrder
	}
	if l.version >= order.MarksDueFrom && l.lineage.Raised < order.MarksDueFrom {
		l.dateUnmarked()
	}
	outcomes, before := make([]Outcome, len(command.Ops)), l.meta.LastOrder
	done := 0
	l.showSoFar = func() { soFar(outcomes[:done], l.changes) }
	for i := range command.Ops {
		outcomes[i] = l.apply(&command.Ops[i])
		l.telling, done = telling{}, i+1
		l.showSoFar()
	}
	if l.version < 3 {
		l.clearSettingsVersions()
	}
	if l.outsideResolved {
		l.legally(l.clearSuspects)
	}
	l.legally(l.keepRecovering)
	l.legally(l.keepRemoving)
	l.keepLifting()
	l.legally(l.runTimers)
	created := int(l.meta.LastOrder - before)
	l.settle(created)
	l.legally(l.keepSuperseding)
	l.reviewDependents()
	l.evict(created)
	l.extendLineage()
	l.closeMinutes()
	return outcomes, l.changes
}

func (l *Ledger) apply(op *Op) (out Outcome) {
	if l.version >= 4 {
		l.by = op.By
	}
	if op.Holdups != nil {
		l.telling.Holdups = *op.Holdups
	}
	switch {
	case op.Submit != nil && op.Generation != nil && l.version >= 5 && *op.Generation != l.Generation():
		out.Results = slices.Repeat([]wire.Result{{Status: wire.Recovering}}, len(op.Submit))
	case op.Submit != nil:
		out.Results = make([]wire.Result, len(op.Submit))
		for i, submission := range op.Submit {
			if i%prefetch.Run == 0 {
				l.Fetch(op.Submit[i:])
			}
			out.Results[i] = l.answer(func() wire.Result { l.rearmLate(submission.Spec); return l.submit(submission) })
		}
	case op.Cancel != nil:
		out.Results = make([]wire.Result, len(op.Cancel))
		for i, key := range op.Cancel {
			out.Results[i].Status = op.CancelRefusal
			if op.CancelRefusal == 0 || l.Order(key) != nil {
				out.Results[i] = l.answer(func() wire.Result { l.forgoRearm(key); return l.cancel(key) })
			}
		}
	case op.Configure != nil:
		out.Missing = !l.configure(op.Configure)
	case op.Journal != nil:
		out.Committed, out.Refusal = l.journal(op.Journal, op.proven)
		if refused, ok := errors.AsType[memberError](out.Refusal); ok {
			out.Refusal, out.Member = refused.error, &refused.place
		}
	case op.Observation != nil:
		if c := l.chains[op.Observation.ChainID]; c != nil && !l.legallyWithin(&c.Halts, func() { out.Followed = l.observe(op.Observation) }) {
			out.Followed = stopAt(c.Cursor.Number + 1)
		}
		l.spoilAgreed()
	case op.AddLanes != nil:
		l.addLanes(op.AddLanes, op.HasBackup)
	case op.KeyMove != nil:
		l.moveKey(op.KeyMove)
	case op.Cede != nil:
		l.cede(op.Cede)
	case op.Grant != nil:
		l.grant(op.Grant)
	case op.Rulings != nil:
		for i := range op.Rulings {
			l.telling.ruled = op.Rulings[i].Order
			l.legally(func() { l.rule(&op.Rulings[i]) })
		}
	case op.Wake != nil:
		l.wake(op.Wake)
	case op.Stall != nil:
		l.noteStall(op.Stall)
	case op.Window != nil:
		l.setWindow(op.Window)
	case op.AfterRule != nil:
		l.setAfterRule(op.AfterRule)
	case op.Privacy != nil:
		l.setPrivacy(op.Privacy)
	case op.SourceFault != nil:
		l.noteSourceFault(op.SourceFault)
	case op.Delivered != nil:
		l.noteDelivered(op.Delivered)
	case op.Restarted:
		l.restarted(op.RestartedIn)
	case op.VouchedRestart != 0:
		l.vouchForRestart(op.VouchedRestart)
	case op.FenceRestart != nil:
		l.fenceRestart(op.FenceRestart)
	case op.FencePassed != 0:
		l.passFence(op.FencePassed)
	case op.Outlived != 0:
		l.outlived(op.Outlived)
	case op.Term != 0:
		l.beginTerm(op.Term)
	case op.Raise != 0:
		l.raise(op.Raise)
		l.keepSecret(op.MarkSecret)
	case op.Recover != nil:
		out.Recovery = l.takeStep(op.Recover)
	case op.LookUp != "":
		l.legally(func() { l.lookUp(op.LookUp) })
	case op.Cover != nil:
		l.legally(func() { l.cover(op.Cover) })
	case op.Overtaking != nil:
		l.legally(func() { l.stopOvertaking(op.Overtaking) })
	case op.Stuck != nil:
		l.legally(func() { l.leaveCarriers(op.Stuck) })
	case op.Oversized != nil:
		l.legally(func() { l.stopOversized(op.Oversized) })
	case op.Watch != nil:
		out.Refusal = l.changeWatch(op.Watch)
	case op.Resolved != nil:
		l.resolved(op.Resolved)
	case op.Suspend != nil:
		out.Refusal = l.suspend(op.Suspend)
	case op.Lift != nil:
		out.Refusal = l.lift(op.Lift)
	case op.Rehearsed != nil:
		l.rehearse(op.Rehearsed)
	case op.Shrink != nil:
		out.Shrunk = l.shrink(op.Shrink)
	case op.HaltAll != "":
		l.haltInWords(op.HaltAll)
	case op.Holdups != nil:
		l.explainWaits(op.Holdups.Orders)
	}
	return out
}

// answer has a client try again later if its request meets an illegal change.
func (l *Ledger) answer(request func() wire.Result) wire.Result {
	result := wire.Result{Status: wire.Overloaded}
	l.legally(func() { result = request() })
	return result
}

// clearSettingsVersions keeps an old entry's halts from being counted, as the build that wrote it counted none.
func (l *Ledger) clearSettingsVersions() {
	for _, c := range l.chains {
		c.SettingsVersion = 0
		for _, ln := range c.lanes {
			ln.SettingsVersion = 0
		}
	}
}
