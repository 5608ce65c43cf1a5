package audit

import (
	"net/http"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/client"
)

// rearmReasons are those for which a final no-op gave an order with rearm a successor, before version 6.
var rearmReasons = []string{"precondition_failed", "simulation_reverted", "fee_limit", "unincludable"}

// firstKey returns the key that a client submitted. Its successors add a slash and a number, and carry the same call.
func firstKey(key string) string {
	first, _, _ := strings.Cut(key, "/")
	return first
}

// inherit gives a successor the terms of the order that it took over from. Nobody sent it, and it cannot have existed
// before that order's no-op was final.
func (s *story) inherit() {
	before := s.predecessor
	if before == nil || before.spec == nil || before.spec.Rearm == 0 || !before.inLane() {
		return
	}
	next := *before.spec
	if next.Rearm--; next.fingerprint() == s.last.Content {
		s.spec, s.sentAt = &next, min(before.finalAt(), before.endedBy)
	}
}

// first returns the story of the key that a client submitted.
func (s *story) first() *story {
	for s.predecessor != nil {
		s = s.predecessor
	}
	return s
}

// checkSuccessor checks that a failed order has a successor if, and only if, it is owed one.
func (j *judge) checkSuccessor(s *story) {
	_, isNoop, _ := s.mined()
	allowed := j.Setup.Upgraded && s.spec.Rearm > uint8(len(s.earlier)) && s.spec.Rearm != uint8(client.NoRearm) && isNoop && slices.Contains(rearmReasons, s.last.Reason)
	stopped := slices.ContainsFunc(s.replies, func(e *entry) bool {
		return e.Kind == cancelled && (e.Status == http.StatusOK || e.Status == http.StatusAccepted)
	})
	deadline := s.deadline()
	mayBeStopped := j.cancelAsked(s) || s.spec.OCO != "" || deadline <= s.endedBy+j.slack(deadline)
	switch has := s.last.Successor != ""; {
	case has && !allowed:
		j.violate(unrequested, s.key, "it failed with %s and rearm %d, and has the successor %s", s.last.Reason, s.spec.Rearm, s.last.Successor)
	case has && stopped:
		j.violate(ranAfterCancel, s.key, "it was cancelled, and has the successor %s", s.last.Successor)
	case has && (s.successor == nil || s.successor.last == nil):
		j.violate(lostOrder, s.key, "its successor %s is unknown", s.last.Successor)
	case !has && allowed && !mayBeStopped:
		j.violate(lostOrder, s.key, "a no-op ended it with %s and rearm %d, and it has no successor", s.last.Reason, s.spec.Rearm)
	}
}
