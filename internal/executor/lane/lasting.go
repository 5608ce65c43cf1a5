package lane

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// planLasting adds the test of whether a call's appended bytes last until the next block. It returns nil if there is none.
func (l *Lane) planLasting(j *job, spec *order.Spec) *check.LastingTest {
	if l.now < l.intake.lastingRuns.at {
		return nil
	}
	return l.intake.sizing.TestLasting(&j.plan, l.state.ID.Signer, spec.Append, l.cfg.Profile.ComingTime(j.head.Time, j.stamp.Wall.Std()))
}

// noteLasting has those tests left out for a while if they keep going unanswered, since they may be what a check's time goes on.
func (l *Lane) noteLasting(answers []chain.Answer) {
	in := &l.intake
	for _, test := range in.lasting {
		if test == nil {
			continue
		}
		if answer := test.Answer(answers); answer.Status == chain.Answered {
			in.lastingRuns = simulations{served: true}
		} else if !answer.FromSource {
			in.lastingRuns.miss(answer.Limit == chain.NoMethod, l.now)
		}
	}
}
