package dispatch

import (
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Lanes and signers refuse a route that their files do not give. So a leader whose own file is outvoted takes the routes of the others.

// routes returns the rules that say which of a chain's orders are guarded, or nil.
func (l *Leader) routes(chainID uint64) *policy.Rules {
	if rules, outvoted := l.files.routes[chainID]; outvoted || l.cfg.Policy == nil {
		return rules
	}
	return l.cfg.Policy(chainID)
}

// routed returns a submitted spec as it is to be saved, with its present meaning. A new leader may not yet know that its file
// is the odd one, so the executor can dispute that. See journal/bug-199-a-deleted-update-call.md.
func (l *Leader) routed(submission *wire.Submission) (spec *order.Spec, disputed bool) {
	spec = submission.Spec
	if spec == nil {
		return nil, false
	}
	var meaning wire.Meaning
	isKept := l.ledger.Version() >= 6
	if routes := l.routes(spec.ChainID); routes != nil && isKept {
		meaning = wire.Meaning{Guarded: routes.Carries(spec), Updated: routes.Updated(spec)}
	}
	if !meaning.IsOf(spec) {
		spec = new(*spec)
		spec.Guarded, spec.Updated = meaning.Guarded, meaning.Updated
	}
	return spec, isKept && submission.Meaning != nil && !submission.Meaning.IsOf(spec)
}

// routesInPlaceOf returns the prevailing routes of each chain on which a node's own are odd. They are nil if no guard prevails.
func (f *files) routesInPlaceOf(name string) map[uint64]*policy.Rules {
	own, routes := f.byName[name], map[uint64]*policy.Rules{}
	if own == nil {
		return nil
	}
	for _, part := range own.odd {
		if part.Name == wire.PartGuard {
			routes[part.ChainID] = f.prevailingRoutes(part.ChainID)
		}
	}
	// A source's part holds its update calls, on every chain.
	hasOddSource := slices.ContainsFunc(own.odd, func(part wire.Part) bool { return strings.HasPrefix(part.Name, wire.PartSource) })
	for _, part := range own.Parts {
		if part.Name == wire.PartGuard && hasOddSource {
			routes[part.ChainID] = f.prevailingRoutes(part.ChainID)
		}
	}
	return routes
}

func (f *files) prevailingRoutes(chainID uint64) *policy.Rules {
	digest := wire.Digest(f.standing.Parts, wire.PartGuard, chainID)
	for _, node := range f.live {
		for _, told := range node.Chains {
			if told.ID == chainID && digest != 0 && wire.Digest(node.Parts, wire.PartGuard, chainID) == digest {
				return rulesOf(&told, f.prevailingUpdates(chainID))
			}
		}
	}
	return nil
}

// prevailingUpdates names the feeds that have an update call. Each source has its own vote, so no one file need have them all.
func (f *files) prevailingUpdates(chainID uint64) (updates []policy.Update) {
	listed := map[order.Feed]bool{}
	for _, node := range f.live {
		for _, told := range node.Chains {
			for _, feed := range told.Updated {
				source := wire.PartSource + feed.Source
				prevails := wire.Digest(node.Parts, source, 0) == wire.Digest(f.standing.Parts, source, 0)
				if told.ID == chainID && prevails && !listed[feed] {
					listed[feed] = true
					updates = append(updates, policy.Update{Feed: feed})
				}
			}
		}
	}
	return updates
}

func rulesOf(told *wire.ChainRules, updates []policy.Update) *policy.Rules {
	rules := &policy.Rules{Guard: told.Guard, Updates: updates}
	for _, entry := range told.Guarded {
		rules.Allow = append(rules.Allow, policy.Allow{To: entry.To, Selectors: entry.Selectors, Guarded: true, Batched: entry.Batched, RevertsWithoutGas: entry.RevertsWithoutGas})
	}
	return rules
}
