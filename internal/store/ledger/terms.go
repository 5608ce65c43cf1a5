package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Version 8 gave a stop further tries after reverts, and made a max_fee cover the guard's overhead. A key keeps the terms under which it was
// first accepted, through every repeat, revision and replay. See journal/bug-504-a-wick-uses-up-a-stop.md.

const newTermsFrom = 8

// givesNewTerms reports whether a key that the ledger has never met gets those terms. In a recovery from an older state, it
// may be the replay of an order that was accepted without them.
func (l *Ledger) givesNewTerms() bool {
	return max(l.version, l.Version()) >= newTermsFrom && (!l.Recovering() || l.recovery.Since8)
}

// HasNewTerms reports whether a key has those terms, or would get them now.
func (l *Ledger) HasNewTerms(key string) bool {
	if !l.givesNewTerms() || slices.ContainsFunc(l.callsOf(key), func(call lostCall) bool { return !call.Since8 }) {
		return false
	}
	if l.meta.LastBefore8 == 0 {
		return true
	}
	saved := l.Order(key)
	return saved == nil || saved.ID > l.meta.LastBefore8
}

// noteOldTerms follows each submission.
func (l *Ledger) noteOldTerms() {
	if l.version >= newTermsFrom && !l.givesNewTerms() {
		l.meta.LastBefore8 = l.meta.LastOrder
	}
}

// AsAccepted returns a submitted spec with the terms that its key has.
func (l *Ledger) AsAccepted(spec *order.Spec) *order.Spec {
	limited := !spec.MaxFee.IsZero()
	isNew := (spec.RetriesByDefault || limited) && l.HasNewTerms(spec.Key)
	retries, overhead := isNew && spec.RetriesByDefault, isNew && limited
	if retries == spec.RetriesByDefault && overhead == spec.CountsOverhead {
		return spec
	}
	accepted := *spec
	accepted.RetriesByDefault, accepted.CountsOverhead = retries, overhead
	return &accepted
}
