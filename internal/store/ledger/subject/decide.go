package subject

import (
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// maxOpen bounds a subject's open runs. Anyone can change its version in every block, and each old run waits for finality.
	maxOpen = 12
	// keepClosed is how long a closed subject stays in the slow round. After that only a log brings it back.
	keepClosed = 24 * time.Hour
	maxDetail  = 300
	// graceBlocks is how many a signed run has to be mined in, after the block that has disowned it.
	graceBlocks = 2
)

// World is what a decision reads of the ledger.
type World interface {
	Run(order.ID) *order.Order
	// Traded reports whether a run's set has been won, in this history or a lost one.
	Traded(*order.Spec) bool
	// Replaced reports whether the chain is known to have another block at that height.
	Replaced(order.BlockRef) bool
	Final(order.BlockRef) bool
	// Followed returns the number of the newest block whose receipts the ledger has.
	Followed() uint64
	// LedgerVersion returns the version whose rules apply.
	LedgerVersion() uint8
}

// IsPastGrace reports whether a signed run that a block has disowned has had its time.
func IsPastGrace(disowned order.BlockRef, world World) bool {
	return world.Final(disowned) || world.Followed() >= disowned.Number+graceBlocks
}

// Occasion is an answer, with its circumstances.
type Occasion struct {
	wire.Answer
	Generation uint64
	At         order.BlockRef
	Now        order.Time
	// AtLimit means that the watch has as many live runs as it may, and Tight that a table of subjects of version 8 is nearly full.
	AtLimit, Tight bool
}

// Action is what an answer's order is submitted as.
type Action uint8

// The actions.
const (
	None Action = iota
	// Create makes a new run.
	Create
	// Revise gives the Plan's Run the answer's version and terms. That also frees one which a recovery holds.
	Revise
)

// Plan is what an answer calls for: first the cancellations, and then the action.
type Plan struct {
	// Record is the subject's new one, which Submitted completes if there is an action. It is nil if the subject is not kept.
	Record *Record
	Cancel []*order.Order
	// Withdraw has the runs whose unmined carriers get no-ops. The runs themselves stay open.
	Withdraw []*order.Order
	Action   Action
	Run      *order.Order
	intent   common.Hash
	// revives means that the Run was to fail.
	revives bool
	now     order.Time
}

// Changes reports whether carrying the plan out would change anything. was is what Decide was given.
func (p *Plan) Changes(was *Record) bool {
	if was == nil || p.Record == nil {
		return was != p.Record
	}
	return p.Action != None || len(p.Cancel)+len(p.Withdraw) > 0 || !was.equal(p.Record)
}

// Decide returns the plan for an answer. was is nil for a new subject.
func Decide(was *Record, on Occasion, world World) Plan {
	r := new(Record)
	if was != nil {
		*r = *was
		r.Open, r.Successes = slices.Clone(was.Open), slices.Clone(was.Successes)
	}
	// An order that only the file refuses may be allowed again, so its run waits as a client's order does. No reload mends its form or its expiry.
	couldRun := on.Spec != nil && (on.Spec.ExpiresAt == 0 || on.Now <= on.Spec.ExpiresAt)
	owesOne := couldRun && (on.Kind == wire.OwesOrder || on.Kind == wire.OwesInvalid && keepsRuns(world))
	if on.Kind == wire.OwesOrder && !couldRun {
		on.Kind, on.Detail = wire.OwesInvalid, "expires_at: has already passed"
	}
	r.dropEnded(world)
	r.countReverts(on.Now, world)
	r.noteTrades(on.Now, world)
	r.hear(on, world)
	p := Plan{Record: r, intent: on.Intent, now: on.Now}
	if on.Kind != wire.OwesUnknown {
		p.leave(on, owesOne, world)
	}
	switch on.Kind {
	case wire.OwesOrder:
		p.owe(on, world)
		r.awaitMisses(world)
	case wire.OwesNothing:
		r.show(order.Closed, "")
		if len(r.Open) == 0 && (on.Tight || on.Now.Sub(r.SinceAt) > keepClosed && world.Final(r.Since)) {
			p.Record = nil
		}
	case wire.OwesInvalid:
		r.show(order.Invalid, on.Detail)
	default:
		r.show(order.Unresolved, on.Detail)
	}
	return p
}

func (r *Record) show(state order.SubjectState, detail string) {
	r.State, r.Detail, r.Until = state, strings.ToValidUTF8(detail[:min(len(detail), maxDetail)], ""), 0
}

func (r *Record) dropEnded(world World) {
	r.Open = slices.DeleteFunc(r.Open, func(run Run) bool {
		o := world.Run(run.ID)
		if o.Ended() {
			r.countEnd(run, o)
		}
		return o.Ended()
	})
}

func (r *Record) hear(on Occasion, world World) {
	if r.Terms != on.Terms || r.Generation != on.Generation || r.State == 0 || world.Replaced(r.Since) {
		r.Generation, r.Terms, r.Since, r.SinceAt = on.Generation, on.Terms, on.At, on.Now
	}
	if (on.Kind == wire.OwesOrder || on.Kind == wire.OwesInvalid) && r.Version != on.Version {
		r.Version, r.Failures = on.Version, 0
	}
}

// signed reports whether a call of the order can still be mined, or has been.
func signed(o *order.Order) bool { return o.HasSlot() || o.HasOpenTry() }

// leave notes which runs the answer does not owe, and cancels those that no reorg can bring back. One that is signed has a grace,
// since its own trade may be the cause, and a cancellation would cost it, and the rest of its carrier, a no-op.
func (p *Plan) leave(on Occasion, owesOne bool, world World) {
	note := func(since *order.BlockRef, holds bool) {
		if !holds {
			*since = order.BlockRef{}
		} else if *since == (order.BlockRef{}) || world.Replaced(*since) {
			*since = on.At
		}
	}
	for i := range p.Record.Open {
		run := &p.Record.Open[i]
		o := world.Run(run.ID)
		note(&run.Left, !owesOne || run.Version != on.Version)
		note(&run.Disowned, !run.isOwedBy(&on.Answer, o))
		switch {
		case !run.overstays(world):
		case IsWithdrawable(o, world):
			p.Withdraw = append(p.Withdraw, o)
			p.Record.countWithdrawal(on.Now)
		default:
			p.Cancel = append(p.Cancel, o)
		}
	}
	for p.cancelFirst(world, func(run Run) bool { return run.Left != (order.BlockRef{}) && world.Final(run.Left) }) {
	}
}

// cancelFirst cancels the oldest chosen run that is unsigned, and reports whether there was one.
func (p *Plan) cancelFirst(world World, chosen func(Run) bool) bool {
	r := p.Record
	i := slices.IndexFunc(r.Open, func(run Run) bool { return chosen(run) && !signed(world.Run(run.ID)) })
	if i < 0 {
		return false
	}
	o := world.Run(r.Open[i].ID)
	reverts := r.Open[i].uncounted(o)
	p.Cancel, r.Open, r.Reverts = append(p.Cancel, o), slices.Delete(r.Open, i, i+1), r.Reverts+reverts
	return true
}

// RunOf returns the newest open run of a version, or nil.
func (r *Record) RunOf(version common.Hash) *Run {
	for i, run := range slices.Backward(r.Open) {
		if run.Version == version {
			return &r.Open[i]
		}
	}
	return nil
}

func (p *Plan) owe(on Occasion, world World) {
	r := p.Record
	if world.Traded(on.Spec) {
		p.cancelFirst(world, func(run Run) bool { return run.Version == on.Version })
		r.show(order.Traded, "the resolver still owes a version that has traded")
		return
	}
	p.cancelFirst(world, func(run Run) bool { return run.hasPaidForAnother(world.Run(run.ID)) })
	run := r.runFor(on, world)
	if run == nil {
		p.create(on, world)
		return
	}
	o, keeps := world.Run(run.ID), keepsRuns(world)
	until, why := r.pauseAfterFailures()
	switch r.show(order.Armed, ""); {
	case keeps && isCancelled(o):
		r.show(order.Outdated, "its run was cancelled while it was signed, and the next follows once that is final")
	case keeps && !o.HasSlot() && (len(o.Tries) > 0 || IsDoomed(o)) && on.Now < until:
		r.show(order.Cooling, why)
		r.Until = until
	case run.isOwedBy(&on.Answer, o) && o.Hold != order.Unreplayed && (!keeps || !isSpent(o)):
	case o.HasSlot() || slices.Contains(p.Cancel, o):
		detail := "its run was signed before the terms changed"
		if on.Intent == (common.Hash{}) {
			detail += "; if they move by themselves, the resolver should give an intent"
		}
		r.show(order.Outdated, detail)
	default:
		p.Action, p.Run, p.revives = Revise, o, keeps && (o.Failure != nil || IsDoomed(o))
	}
}

func (p *Plan) create(on Occasion, world World) {
	r, unfinal := p.Record, 0
	for _, run := range r.Open {
		if succeeded(world.Run(run.ID)) {
			unfinal++
		}
	}
	if until, why := r.pause(unfinal, on.Now, world); on.Now < until {
		r.show(order.Cooling, why)
		r.Until = until
		return
	}
	// A subject that has a run does not lose its place to others when its version changes.
	full, anyRun := len(r.Open) >= maxOpen, func(Run) bool { return true }
	switch {
	case on.NoRoom:
		r.show(order.Crowded, noRoom)
	case on.AtLimit && len(r.Open) == 0 && len(p.Cancel) == 0:
		r.show(order.Crowded, "its watch has as many runs as max_runs allows")
	case (full || on.AtLimit) && !p.cancelFirst(world, anyRun) && full:
		r.show(order.Crowded, "its earlier runs are signed, and not yet final")
	default:
		r.show(order.Armed, "")
		p.Action = Create
	}
}

const noRoom = "the shard has no room for another order"

// Inherit takes an earlier run of the subject, which the removal of its watch has forgotten. The new one may have to wait for it.
func (p *Plan) Inherit(o *order.Order, world World) {
	if r := p.Record; keepsRuns(world) && !o.Ended() && len(r.Open) < maxOpen {
		r.Open = append(r.Open, Run{ID: o.ID, Reverts: o.Reverts()})
		r.awaitMisses(world)
	}
}

// Submitted completes the record with the ledger's answer to the plan's action. o is the order as it then is, and may be nil.
func (p *Plan) Submitted(status wire.Status, o *order.Order) {
	r := p.Record
	switch {
	case status == wire.AlreadyExpired:
		r.show(order.Invalid, "expires_at: has already passed")
	case status == wire.Overloaded || status == wire.DiskFull:
		r.show(order.Crowded, noRoom)
	case !status.Accepted():
		r.show(order.Outdated, "its run cannot take the new terms yet")
	case p.Action == Create:
		r.Open = append(r.Open, Run{ID: o.ID, Version: r.Version, Terms: r.Terms, Intent: p.intent})
	default:
		run := r.run(p.Run.ID)
		if run.Version != r.Version {
			run.VersionFrom = o.NewestSpec().Revision
		}
		*run = Run{ID: run.ID, Version: r.Version, Terms: r.Terms, Intent: p.intent, Revision: o.NewestSpec().Revision, Reverts: run.Reverts, VersionFrom: run.VersionFrom}
		if p.revives {
			r.Failures, r.EndedAt = r.Failures+1, p.now
		}
	}
}
