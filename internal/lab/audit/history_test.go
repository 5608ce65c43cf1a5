package audit

import (
	"net/http"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Bug 433. Revision 2 is sent during a try, and another once that is void.
func TestARevisionThatCameTooLateStaysRefused(t *testing.T) {
	const unanswered, refused, saved = 0, http.StatusConflict, http.StatusAccepted
	for name, c := range map[string]struct {
		first, second   int
		revision        uint64
		version7, legal bool
	}{
		"it is saved":                {first: refused, second: saved, revision: 2},
		"a lower one is saved":       {first: refused, second: saved, revision: 1},
		"an unanswered copy is":      {first: refused, second: unanswered, revision: 2},
		"a higher one is refused":    {first: refused, second: refused, revision: 3},
		"a higher one is saved":      {first: refused, second: saved, revision: 3, legal: true},
		"it is refused again":        {first: refused, second: refused, revision: 2, legal: true},
		"its first refusal was lost": {first: unanswered, second: refused, revision: 2, legal: true},
		"version 7 saves it":         {first: refused, second: saved, revision: 2, version7: true},
	} {
		w := new(world)
		if c.version7 {
			w.faults = []Fault{{Start: moment(1, 0), End: moment(118, 0), Upgrades: true}}
		}
		o := w.givenUp()
		revised := o.final.Request
		revised.Revision = 2
		o.submit(revised, moment(101, 100), c.first, conflict(client.CodeTooLate, o.final))
		o.void(102, "unincludable")
		if revised.Revision = c.revision; c.second == refused {
			o.submit(revised, moment(115, 0), refused, conflict(client.CodeTooLate, o.final))
		} else {
			o.final.Request = revised
			o.submit(revised, moment(115, 0), c.second, o.final)
			o.become(client.Queued, "", moment(115, 2))
		}
		w.run(o, 120)
		if report := must.Get(Check(w.record(t))); report.OK() != c.legal || !c.legal && report.ByRule[notLinearizable.name] == 0 {
			t.Errorf("%s, legal should be %t:\n%s", name, c.legal, report)
		}
	}
}

// Bug 433. An open order's revision is refused for its expiry, and then another is saved.
func TestARevisionThatHadExpiredStaysRefused(t *testing.T) {
	for name, c := range map[string]struct {
		expiresIn       uint64
		version7, legal bool
	}{
		"it is saved":        {expiresIn: 20},
		"an earlier one is":  {expiresIn: 15},
		"a later one is":     {expiresIn: 25, legal: true},
		"version 7 saves it": {expiresIn: 20, version7: true},
	} {
		w := new(world)
		if c.version7 {
			w.faults = []Fault{{Start: moment(1, 0), End: moment(118, 0), Upgrades: true}}
		}
		o := w.accept("k", 10)
		o.final.Revision, o.final.ExpiresAt = 1, moment(20, 0)
		o.submit(o.final.Request, moment(21, 0), http.StatusUnprocessableEntity, client.Problem{Code: client.CodeExpired})
		o.final.ExpiresAt = moment(c.expiresIn, 0)
		o.submit(o.final.Request, moment(22, 0), http.StatusAccepted, o.in(client.Queued))
		o.become(client.Queued, "", moment(22, 2))
		o.become(client.Failed, "expired", moment(26, 0))
		if report := must.Get(Check(w.record(t))); report.OK() != c.legal || report.Violations != report.ByRule[notLinearizable.name] {
			t.Errorf("%s, legal should be %t:\n%s", name, c.legal, report)
		}
	}
}
