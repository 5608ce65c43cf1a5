package consensus

import (
	"slices"
	"testing"
)

func TestASecondReplacementDoesNotStrandOneThatHasOnlyItsRemovalLeft(t *testing.T) {
	w, leader := calm(t, 1)
	follower := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n != leader })]
	want := len(leader.core.log.Roster.voters())
	first, second := w.addNode(), w.addNode()
	first.start()
	second.start()
	replaceUntil := func(old, fresh *node, reached func(done bool, r Roster) bool) {
		t.Helper()
		var err error
		if w.until(300, func() (ok bool) {
			if l := w.leader(); l != nil {
				l.do(func(c *Core) {
					var done bool
					if ok = reached(false, c.log.Roster); !ok {
						done, err = c.Replace(old.name, fresh.member())
						ok = reached(done, c.log.Roster)
					}
				})
			}
			return ok
		}) < 0 {
			t.Fatalf("%s did not replace %s: %v", fresh.name, old.name, err)
		}
	}
	replaceUntil(leader, first, func(_ bool, r Roster) bool { return slices.Contains(r.voters(), first.name) })
	replaceUntil(follower, second, func(done bool, _ Roster) bool { return done })
	replaceUntil(leader, first, func(done bool, r Roster) bool { return done && len(r.voters()) == want })
}
