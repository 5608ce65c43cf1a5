package policy

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// GasLimit returns the highest gas limit that the entries for a call's function give, or zero.
func (r *Rules) GasLimit(call order.Call) (limit uint64) {
	for i := range r.Allow {
		if allow := &r.Allow[i]; allow.To == call.To && allow.selects(call.Data) {
			limit = max(limit, allow.GasLimit)
		}
	}
	return limit
}

// NoCode reports whether an address is meant to have no code.
func (r *Rules) NoCode(address common.Address) bool {
	return slices.ContainsFunc(r.Allow, func(allow Allow) bool { return allow.To == address && allow.NoCode })
}

// Update is the call that verifies a source's bytes, which are appended to its data. A Feed without an ID stands for all of its source's.
type Update struct {
	Feed order.Feed
	Call order.Call
	// GasLimit, unless zero, is what the guard and the lens give it.
	GasLimit uint64
}

// Update returns the call that verifies a feed's bytes, or nil. One that names the feed's ID comes before one for its whole source.
func (r *Rules) Update(feed order.Feed) *order.Call {
	if update := r.UpdateWith(feed, 0); update != nil {
		return &update.Call
	}
	return nil
}

// UpdateWith is Update with a gas limit: the configured one, or else as much of usualGas as a call may have.
func (r *Rules) UpdateWith(feed order.Feed, usualGas uint64) *order.Update {
	for _, wanted := range [...]order.Feed{feed, {Source: feed.Source}} {
		if i := slices.IndexFunc(r.Updates, func(u Update) bool { return u.Feed == wanted }); i >= 0 {
			return &order.Update{Call: r.Updates[i].Call, Gas: cmp.Or(r.Updates[i].GasLimit, min(usualGas, r.MaxGas))}
		}
	}
	return nil
}

// Contracts returns each allowed address that is meant to have code, and each that an update calls, once.
func (r *Rules) Contracts() (contracts []common.Address) {
	for _, allow := range r.Allow {
		if !r.NoCode(allow.To) && !slices.Contains(contracts, allow.To) {
			contracts = append(contracts, allow.To)
		}
	}
	for _, update := range r.Updates {
		if !slices.Contains(contracts, update.Call.To) {
			contracts = append(contracts, update.Call.To)
		}
	}
	return contracts
}
