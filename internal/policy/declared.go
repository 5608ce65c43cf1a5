package policy

import (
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
}

// Update returns the call that verifies a feed's bytes, or nil. One that names the feed's ID comes before one for its whole source.
func (r *Rules) Update(feed order.Feed) *order.Call {
	for _, wanted := range [...]order.Feed{feed, {Source: feed.Source}} {
		if i := slices.IndexFunc(r.Updates, func(u Update) bool { return u.Feed == wanted }); i >= 0 {
			return &r.Updates[i].Call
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
