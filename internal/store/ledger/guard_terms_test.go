package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

func TestAnOrderShowsTheTokenAndDeadlineOfTheRevisionThatItNames(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		shows := func(revision uint64, token string) {
			r.Helper()
			if o := r.Order("stop"); o.Spec.Revision != revision || o.SubmittedBy != token || o.Deadline != o.Spec.ExpiresAt {
				r.Fatalf("it shows revision %d by %q, with the deadline %d for the expiry %d", o.Spec.Revision, o.SubmittedBy, o.Deadline, o.Spec.ExpiresAt)
			}
		}
		r.do(ledger.Op{Submit: []ledger.Submission{{Spec: spec("stop", stopAtFive)}}, By: "desk"})
		r.fall()
		r.carry(laneA, "stop")
		r.fates(outcomes{"stop": contracts.ConditionFalse})
		r.include(laneA)
		r.do(ledger.Op{Submit: []ledger.Submission{{Spec: spec("stop", stopAtFive, revisedOnce, r.lastsADay)}}, By: "bot"})
		reorgTo := func(outcome contracts.Outcome) {
			r.reorg(1)
			r.fates(outcomes{"stop": outcome})
			r.include(laneA)
		}
		reorgTo(contracts.Succeeded)
		shows(0, "desk")
		reorgTo(contracts.ConditionFalse)
		shows(1, "bot")
		reorgTo(contracts.Succeeded)
		r.finalize()
		shows(0, "desk")
	})
}
