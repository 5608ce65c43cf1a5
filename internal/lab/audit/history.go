package audit

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kestrel-perps/kestrel/client"
)

// searchLimit bounds the search for an order of one key's requests.
const searchLimit = 20 * time.Second

// phase is the part of an order's state that never goes back within one try.
type phase uint8

const (
	unsaved phase = iota
	unsigned
	signed
	hasConfirmed
	hasFailed
)

var phases = [...]phase{
	absent: unsaved, waiting: unsigned, queued: unsigned, sent: signed, included: signed, confirmed: hasConfirmed, failed: hasFailed,
}

// register is the model of one key. Orders advance on their own, so phase is only the furthest seen.
type register struct {
	phase    phase
	content  uint64
	revision uint64
	// refused is the highest revision that came too late. None up to it may be saved.
	refused uint64
	// expired is the latest expiry for which a revision was refused. None up to it may be saved.
	expired int64
	// tries counts the void ones.
	tries int
	// carried means that it has been in a carrier. begun then counts all its tries, since it may show any open one as the current.
	carried bool
	begun   int
}

// operation is a request that may bear on the register.
type operation struct {
	*entry
	content uint64 // of Spec
	// recovering means that a recovery may have served it.
	recovering bool
	// binding means that its refusal is final. mayEcho means that an unanswered revision as high may have been refused before it.
	binding, mayEcho bool
}

var keyModel = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		r := state.(register)
		legal := r.step(input.(operation))
		return legal, r
	},
}

// step applies an operation, and reports whether its reply fits. One without a reply takes effect
// if it can; that it never did is the same as its coming last.
func (r *register) step(op operation) bool {
	switch {
	case op.Code == client.CodeExpired && op.Spec != nil:
		if r.phase != unsaved {
			r.expired = max(r.expired, op.Spec.ExpiresAt)
		}
		return true
	case op.Kind == submitted && !r.submit(op), op.Kind == cancelled && !r.cancel(op):
		return false
	case op.unknown():
		return true
	case op.View == nil:
		return r.phase == unsaved
	}
	if op.View.wasCarried() {
		return r.stepCarried(op.View)
	}
	seen, tries := phases[op.View.State], len(op.View.Tries)
	stays, advances := tries == r.tries && seen == r.phase, tries > r.tries || tries == r.tries && seen > r.phase
	legal := r.phase != unsaved && !r.carried && r.content == op.View.Content && (stays || advances && r.phase <= signed)
	r.phase, r.tries = seen, tries
	return legal
}

// stepCarried takes what a reply shows of an order that has been in a carrier. That is an earlier revision while a try of that has succeeded.
func (r *register) stepCarried(v *view) bool {
	seen, begun := phases[v.State], min(v.triesBegun(), listedSkips)
	ranEarlier := v.Revision < r.revision && v.Seat != nil && v.Seat.Outcome == "succeeded"
	legal := r.phase != unsaved && (r.content == v.Content || ranEarlier) && begun >= r.begun && (r.phase <= signed || seen == r.phase)
	r.phase, r.carried, r.begun = seen, true, begun
	if seen == hasConfirmed {
		r.content, r.revision = v.Content, v.Revision
	}
	return legal
}

func (r *register) submit(op operation) bool {
	tombstone := r.phase != unsaved && r.content == 0
	higher := op.Spec.Revision > r.revision
	if op.unknown() || op.Status == http.StatusAccepted {
		learns := op.recovering && op.unknown() && r.phase == unsigned && r.content == 0
		wasRefused := op.Spec.Revision <= r.refused || op.Spec.ExpiresAt != 0 && op.Spec.ExpiresAt <= r.expired
		saves := r.phase == unsaved || learns || r.phase <= signed && higher && !wasRefused
		if saves && r.phase == signed { // That try must have been void by then.
			r.tries++
		}
		if saves {
			r.phase, r.content, r.revision = unsigned, op.content, op.Spec.Revision
		}
		return saves || op.unknown()
	}
	switch {
	case op.Status == http.StatusOK:
		return r.content == op.content || op.View.wasCarried() && op.View.Content == op.content // stepCarried judges what it shows.
	case tombstone:
		return true
	case op.Code == client.CodeTooLate:
		stands := op.Spec.Revision <= r.refused || op.mayEcho && op.View.triesBegun() > 0
		if op.binding {
			r.refused = max(r.refused, op.Spec.Revision)
		}
		return higher && (stands || phases[op.View.State] != unsigned || op.View.Cancelling && op.View.hasOpenTry())
	case op.Code == client.CodeStaleRevision:
		return !higher && r.content != op.content
	}
	return op.Spec.Revision == r.revision && r.content != op.content
}

func (r *register) cancel(op operation) bool {
	if op.recovering && (op.unknown() || op.Status == http.StatusAccepted) { // The key may have run, so even an unknown one stays open.
		r.phase = max(r.phase, unsigned)
		return op.unknown() || op.View.State != confirmed
	}
	if r.phase == unsaved && (op.unknown() || op.Status == http.StatusOK) {
		r.phase = hasFailed
	}
	if op.unknown() {
		return true
	}
	want := map[int]phase{http.StatusOK: hasFailed, http.StatusAccepted: signed, http.StatusConflict: hasConfirmed}
	awaitsATry := op.Status == http.StatusAccepted && op.View.State == waiting && op.View.hasOpenTry()
	return phases[op.View.State] == want[op.Status] || awaitsATry
}

// keepsRefusals reports whether the stores must remember a key's refusals. A restore can lose one.
func (s *story) keepsRefusals() bool { return s.lost == nil }

// tellsOfTheOrder reports whether a reply shows it, shows that there is none, or refuses an expiry for good.
func (j *judge) tellsOfTheOrder(s *story, e *entry) bool {
	return e.View != nil || e.Code == client.CodeNotFound && e.Kind == fetched || e.Code == client.CodeExpired && e.Spec != nil && s.keepsRefusals()
}

// checkHistory checks that one key's replies could have come from a single copy of the order.
func (j *judge) checkHistory(s *story) {
	var ops []operation
	for _, e := range s.replies {
		op := operation{entry: e, recovering: s.lost != nil && e.Start < j.Setup.RecoveredAt && (e.unknown() || e.Start >= j.Loss.At)}
		if e.Spec != nil {
			op.content = e.Spec.fingerprint()
		}
		if e.Spec != nil && e.Code == client.CodeTooLate {
			op.binding = s.keepsRefusals()
			op.mayEcho = slices.ContainsFunc(s.replies, func(first *entry) bool {
				unmodelled := first.unknown() || first.Code == client.CodeTooLate && !s.keepsRefusals()
				return unmodelled && first != e && first.Spec != nil && first.Spec.Revision >= e.Spec.Revision && first.Start <= e.End
			})
		}
		write := e.Kind == cancelled || e.Spec != nil
		// Of equal tries without a reply, only the first can matter.
		repeat := e.unknown() && slices.ContainsFunc(ops, func(o operation) bool { return o.unknown() && o.Kind == e.Kind && o.content == op.content })
		if e.Kind == submitted && !write {
			continue
		}
		if j.tellsOfTheOrder(s, e) || write && e.unknown() && !repeat {
			ops = append(ops, op)
		}
	}
	// Nearly every history is legal in the order in which its requests began.
	var r register
	if !slices.ContainsFunc(ops, func(op operation) bool { return !r.step(op) }) {
		return
	}
	history := make([]porcupine.Operation, len(ops))
	for i, op := range ops {
		history[i] = porcupine.Operation{Input: op, Call: op.Start, Return: op.End}
		if op.unknown() {
			history[i].Return = never
		}
	}
	if result := porcupine.CheckOperationsTimeout(keyModel, history, searchLimit); result != porcupine.Ok {
		var listing strings.Builder
		for _, op := range ops {
			fmt.Fprintf(&listing, "\n      %s %s", clock(op.Start), op.entry)
		}
		j.violate(notLinearizable, s.key, "the search for an order of its requests ended %s:%s", result, &listing)
	}
}
