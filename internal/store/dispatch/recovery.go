package dispatch

import (
	"cmp"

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

func (l *Leader) streamChains() {
	for _, c := range l.chains {
		l.streamChain(c)
	}
}

// stepRecovery takes an operator's step, and answers with where the recovery then stands.
func (l *Leader) stepRecovery(s *session, r *wire.Request) {
	step := *r.Recover
	step.Begin, step.List, step.Lanes, step.Neighbour, step.Lost, step.Adopt = nil, nil, nil, nil, nil, l.ledger.Pair(step.Adopt)
	if step.At != nil && l.ledger.Version() < 5 { // The position is of a history that is lost, and this ledger cannot tell.
		s.reply(r, &wire.Reply{Recovery: &wire.Recovery{Refused: ledger.MovedOn}})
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
		l.streamChains()
		view := l.ledger.Recovery(step.Lanes)
		if step.HeldPrefix != "" {
			view.Held = l.ledger.Held(step.HeldPrefix)
		}
		view.Refused, view.Resolutions, view.Released = cmp.Or(out.Recovery.Refused, barred), out.Recovery.Resolutions, out.Recovery.Released
		view.Lanes = append(view.Lanes, l.laneless()...)
		if list := r.Recover.List; list != nil {
			view.Suggestions, view.More = l.ledger.Suggest(list)
			l.doubtTurns(view)
			view.Elsewhere = l.ledger.SuggestElsewhere()
		}
		s.reply(r, &wire.Reply{Recovery: view})
	})
}
