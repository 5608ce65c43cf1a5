package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAConfinedTokenSharesNoSetWithAKeyOutsideItsPrefix(t *testing.T) {
	byTeam := ledger.Submission{Spec: spec("{t}bot", oco), ByTeam: true}
	outside, inside := ledger.Submission{Spec: spec("risk{t}stop", oco)}, ledger.Submission{Spec: spec("{t}stop", oco)}
	for name, c := range map[string]struct {
		first, second ledger.Submission
		want          wire.Status
	}{
		"the team joins":            {outside, byTeam, wire.SetTaken},
		"the outsider joins":        {byTeam, outside, wire.SetTaken},
		"a key that the team has":   {byTeam, inside, wire.Saved},
		"the team joins such a key": {inside, byTeam, wire.Saved},
		"no team":                   {inside, outside, wire.Saved},
	} {
		run(t, func(r *rig) {
			status := func(s ledger.Submission) wire.Status {
				return r.do(ledger.Op{Submit: []ledger.Submission{s}}).Results[0].Status
			}
			status(c.first)
			if got := status(c.second); got != c.want || (r.Order(c.second.Spec.Key) != nil) != c.want.Accepted() {
				r.Errorf("%s: got %d, want %d", name, got, c.want)
			}
			if got := status(c.first); got != wire.AlreadySaved {
				r.Errorf("%s: a retry of the first got %d", name, got)
			}
		})
	}
}

func TestAnAdoptedKeyOfAConfinedTokenEndsNoOrderOutsideItsPrefix(t *testing.T) {
	run(t, func(r *rig) {
		stop, plain := spec("risk{t}stop", oco), spec("{t}bot")
		r.submit(stop, wire.Saved)
		r.restore()
		hash := r.ranOutside(plain)
		r.submit(stop, wire.AlreadySaved)
		r.fence()
		r.adopt(plain.Key, hash, "")
		r.endRecovery("")
		if r.do(ledger.Op{Submit: []ledger.Submission{{Spec: spec(plain.Key, oco, revisedOnce), ByTeam: true}}}); r.Order(stop.Key).Ended() {
			r.Errorf("the stop is %s", r.Order(stop.Key).State)
		}
	})
}

func TestAConfinedTokenRevisesNoMemberOfASetWithAKeyOutsideItsPrefix(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("risk{t}stop", oco), wire.Saved)
		r.submit(spec("{t}stop", oco), wire.Saved)
		results := r.do(ledger.Op{Submit: []ledger.Submission{
			{Spec: spec("{t}stop", oco), ByTeam: true}, {Spec: spec("{t}stop", oco, revisedOnce), ByTeam: true},
		}}).Results
		if results[0].Status != wire.AlreadySaved || results[1].Status != wire.SetTaken {
			r.Errorf("a retry got %d, and a revision %d", results[0].Status, results[1].Status)
		}
	})
}

// Nothing recorded then whose token a member came from.
func TestASetThatATeamMayHaveJoinedAtVersion4TakesNoKeyOutsideItsPrefix(t *testing.T) {
	const bot = "{t}bot"
	sign := func(r *rig) { r.mine(r.sign(laneA, bot, order.Original)) }
	win := func(r *rig) { sign(r); r.finalize() }
	raise := func(r *rig) { r.do(ledger.Op{Raise: 5}) }
	join := func(r *rig) { r.submit(spec(bot, oco), wire.Saved) }
	rearming := func(r *rig) { r.submit(spec(bot, oco, rearms(1)), wire.Saved) }
	lapse := func(r *rig) {
		_, noop := r.giveUp(bot, order.FeeLimit)
		r.mine(noop)
		r.finalize()
	}
	earlier := func(r *rig) { r.submit(spec("other"), wire.Saved) }
	for name, c := range map[string]struct {
		steps   []func(*rig)
		refused bool
	}{
		"open":             {[]func(*rig){join, raise}, true},
		"mined":            {[]func(*rig){join, sign, raise}, true},
		"won":              {[]func(*rig){join, win, raise}, true},
		"won later":        {[]func(*rig){join, raise, win}, true},
		"rearmed":          {[]func(*rig){rearming, raise, lapse}, true},
		"a newer set":      {[]func(*rig){earlier, raise, join}, false},
		"a newer set, won": {[]func(*rig){earlier, raise, join, win}, false},
	} {
		for _, teamsTag := range []bool{false, true} {
			r := newRig(t, 4, true)
			for _, step := range c.steps {
				step(r)
			}
			got := r.do(ledger.Op{Submit: []ledger.Submission{{Spec: spec("risk{t}stop", oco), TeamsTag: teamsTag}}}).Results[0].Status
			if (got == wire.SetTaken) != (c.refused && teamsTag) {
				t.Errorf("%s, where a team has the tag is %t: got %d", name, teamsTag, got)
			}
		}
	}
}
