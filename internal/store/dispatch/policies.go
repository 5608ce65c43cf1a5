package dispatch

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// policiesInPlaceOf returns the prevailing policy of each chain on which a node's own is odd. It is nil if no node has told it.
func (f *files) policiesInPlaceOf(name string) map[uint64]*policy.Rules {
	own, policies := f.byName[name], map[uint64]*policy.Rules{}
	for _, node := range f.live {
		for _, told := range node.Chains {
			if own != nil && own.hasOddPolicy(told.ID) && policies[told.ID] == nil {
				policies[told.ID] = node.usualPolicy(&told)
			}
		}
	}
	return policies
}

func (node *file) hasOddPolicy(chainID uint64) bool {
	return slices.ContainsFunc(node.odd, func(part wire.Part) bool {
		return strings.HasPrefix(part.Name, wire.PartSource) ||
			part.ChainID == chainID && slices.Contains([]string{wire.PartAllow, wire.PartCeilings, wire.PartGuard, wire.PartTreasury}, part.Name)
	})
}

// usualPolicy returns nil unless the node has told its policy for a chain, and shares it with most nodes.
func (node *file) usualPolicy(told *wire.ChainRules) *policy.Rules {
	if node.hasOddPolicy(told.ID) {
		return nil
	}
	if rules := new(policy.Rules); node.policies[told.ID] == nil && json.Unmarshal(told.Policy, rules) == nil {
		node.policies[told.ID] = rules
	}
	return node.policies[told.ID]
}
