package dispatch

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// windowsFenced is how many windows a fence is long. The lost journal signed up
// to one past what it had seen mined, and a reorg may since have undone as many again: all that one block holds.
const windowsFenced = 2

// beginRecovery starts a recovery in mid-term, for a commit that is lost. then is called once it has begun.
func (l *Leader) beginRecovery(lost *wire.Commit, cause string, then func()) {
	op := ledger.BeginRecovery(cause, l.now.Wall, l.began.Wall)
	op.Recover.Begin.Generation, op.Recover.Begin.Starts = max(op.Recover.Begin.Generation, lost.Generation+1), lost.Starts
	op.Recover.Lost = new(*lost)
	l.propose(op, func(ledger.Outcome) {
		l.streamChains()
		then()
	})
}

// reviewLostHistory starts a recovery if a chain has shown a transaction with our mark that the journal lacks.
func (l *Leader) reviewLostHistory() {
	w, shown := &l.witnessing, l.ledger.LostHistory()
	if shown == "" || w.accused {
		return
	}
	w.accused = true
	l.propose(ledger.BeginRecovery("the stores have gone back in time: "+shown, l.now.Wall, l.began.Wall), func(ledger.Outcome) {
		l.streamChains()
		w.accused = false
	})
}

// newerLost returns the newest commit of the lost history that a witness tells of, if a recovery has not noted it yet.
func (l *Leader) newerLost(attestations []witness.Attestation) (newer *wire.Commit) {
	if !l.ledger.Recovering() {
		return nil
	}
	for i := range attestations {
		if c := &attestations[i].Commit; l.ledger.Lost(c) && witness.Precedes(cmp.Or(newer, l.ledger.NewestLost()), c) {
			newer = c
		}
	}
	return newer
}

// awaitsUpgrade reports whether a recovery lacks the secret of the marks, which the lost history may have had.
// Until it comes no block is read, no replay is heard and no step is taken.
func (l *Leader) awaitsUpgrade() bool { return l.ledger.Recovering() && l.ledger.Version() < 6 }

// lanePatience bounds awaitsLanes, since a key in the leader's file alone never gets a lane.
const lanePatience = 10 * time.Second

func (l *Leader) mayHaveGoneBack(c *chainState) bool {
	return l.ledger.Recovering() || l.cfg.Cold || l.ledger.Restarted(c.state.ID)
}

// awaitsLanes reports whether stores that may have gone back are about to get lanes that are newer than their state.
// A block is read only once, so none is read before them.
func (l *Leader) awaitsLanes(c *chainState) bool {
	configured := l.mayHaveGoneBack(c) && l.now.Monotonic-l.began.Monotonic < lanePatience && len(l.missingLanes()) > 0
	return configured || len(l.lostLanes()) > 0
}

const upgradeFirst = "the state that was kept is from before version 6: run `kestrel upgrade` first"

func (l *Leader) streamChains() {
	for _, c := range l.chains {
		l.streamChain(c)
	}
}

// stepRecovery takes an operator's step, and answers with where the recovery then stands.
func (l *Leader) stepRecovery(s *session, r *wire.Request) {
	step := *r.Recover
	step.Begin, step.List, step.Lanes, step.Neighbour, step.Lost = nil, nil, nil, nil, nil
	if l.awaitsUpgrade() && (step.Fence || step.Resume || step.Release != nil || len(step.Adopt)+len(step.Dismiss) > 0) {
		s.reply(r, &wire.Reply{Recovery: &wire.Recovery{Refused: upgradeFirst}})
		return
	}
	if r.Recover.Begin != nil && !l.ledger.Recovering() {
		step.Begin = ledger.BeginRecovery("an operator found that the store has lost data", l.now.Wall, l.began.Wall).Recover.Begin
	}
	for _, c := range l.chains {
		for _, ln := range c.lanes {
			if ln.configured {
				step.Lanes = append(step.Lanes, wire.LaneWindow{Lane: ln.id, Window: windowsFenced * max(l.windowToFence(c), step.Window)})
			}
		}
	}
	l.lengthenFences(&step)
	barred := l.barLaneless(&step)
	l.proposeRequest(ledger.Op{Recover: &step}, func(out ledger.Outcome) {
		if out.Refusal != nil {
			out.Recovery = &wire.Recovery{Refused: out.Refusal.Error()}
		}
		l.streamChains()
		view := l.ledger.Recovery(step.Lanes)
		if step.HeldPrefix != "" {
			view.Held = l.ledger.Held(step.HeldPrefix)
		}
		view.Refused, view.Resolutions, view.Released = cmp.Or(out.Recovery.Refused, barred), out.Recovery.Resolutions, out.Recovery.Released
		view.Lanes = append(view.Lanes, l.laneless()...)
		if list := r.Recover.List; list != nil {
			view.Listed, view.More = l.ledger.ListOutside(list)
			view.Elsewhere = l.ledger.ListElsewhere()
		}
		if l.awaitsUpgrade() {
			view.Next = wire.StepUpgrade
		}
		s.reply(r, &wire.Reply{Recovery: view})
	})
}
