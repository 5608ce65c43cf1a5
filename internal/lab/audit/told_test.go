package audit

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAStoryIsHeldAgainstTheChain(t *testing.T) {
	shift := func(by time.Duration) func(*client.Story) {
		return func(s *client.Story) {
			s.IncludedAt, s.Waits[0].MS = s.IncludedAt.Add(by), s.Waits[0].MS+by.Milliseconds()
		}
	}
	for name, falsify := range map[string]func(*client.Story){
		"nothing":                  func(*client.Story) {},
		"another value":            func(s *client.Story) { s.FiredValue = "1249" },
		"a value that cannot fire": func(s *client.Story) { s.FiredValue = "2500" },
		"an earlier block":         func(s *client.Story) { s.FiredBlock-- },
		"a block yet to be made":   func(s *client.Story) { s.FiredBlock++ },
		"a missing wait":           func(s *client.Story) { s.Waits = s.Waits[1:] },
		"a late inclusion":         shift(2 * time.Second),
		"an early inclusion":       shift(-2 * time.Second),
	} {
		// A node's death explains none of these, and an endpoint's fault no value that cannot fire.
		w := &world{faults: []Fault{{Start: moment(1, 0), End: moment(crashBlock+20, 0), Lags: name == "a value that cannot fire"}}}
		o := w.accept("stop", 10, func(r *client.Request) { r.Preconditions, r.Trigger = nil, new(priceIs(client.Lte, 2000)) })
		w.sign(o, original, crashBlock)
		o.mine(crashBlock+1, client.Confirmed, "")
		o.final.Story = &client.Story{
			DueAt: moment(crashBlock, 10), FiredBlock: crashBlock, FiredValue: "1250", IncludedAt: moment(crashBlock+1, 5),
			Waits: []client.Wait{{Cause: "signing", MS: 10}, {Cause: "block", MS: 235}},
		}
		falsify(o.final.Story)
		if report := must.Get(Check(w.record(t))); report.OK() != (name == "nothing") || report.ByRule[untrueStory.name] != report.Violations {
			t.Errorf("with %s:\n%s", name, report)
		}
	}
}
