package config

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// guard reads a chain's guard, and checks the allow entries against it.
func (c *checker) guard(place string, f *ChainFile) common.Address {
	var guard Address
	set(&guard, f.Guard)
	c.require(f.Guard == nil || guard != Address{}, place, "guard: is the zero address; give the address of the deployed guard, or leave the line out")
	for i, allow := range f.Allow {
		place := place + ": " + table("chain.allow", i, "")
		c.require(f.Guard == nil || allow.To != guard, place, "to: is the chain's guard, and an order that called it could forge other orders' outcomes; allow the venue, with guarded = true")
		c.require(!allow.Guarded || f.Guard != nil, place, `guarded: the chain has no guard; write guard = "0x…" in [[chain]], above its first [[chain.allow]]`)
		c.require(!allow.Guarded || !allow.NoCode, place, "guarded: cannot go with no_code, since the guard calls no address without code")
		c.require(!allow.Batched || allow.Guarded, place, "batched: needs guarded = true in the same table, since only the guard makes batches")
		c.require(!allow.RevertsWithoutGas || allow.Batched, place, "reverts_without_gas: needs batched = true in the same table, since it only shortens the check of a batch")
	}
	return common.Address(guard)
}

// guards checks each guard against the rest of the file.
func (c *checker) guards(cluster *Cluster) {
	for i := range cluster.Chains {
		rules := &cluster.Chains[i].Policy
		if !rules.HasGuard() {
			continue
		}
		place := table("chain", i, strconv.FormatUint(cluster.Chains[i].ID, 10))
		updated := slices.ContainsFunc(rules.Updates, func(u policy.Update) bool { return u.Call.To == rules.Guard })
		c.require(!updated, place, "guard: a source's update is addressed to it, and could forge orders' outcomes; address the update to the oracle")
		c.require(!slices.Contains(cluster.Addresses(), rules.Guard), place, "guard: is one of the cluster's keys; give the address of the deployed guard")
	}
}

// routes lists a chain's guard, the functions that go through it, those that are batched, and those that revert without gas.
func routes(rules *policy.Rules) []string {
	lines := slices.Concat([]string{fmt.Sprintf("guard %x", rules.Guard)}, functionsOf(rules, rules.Guards), []string{"batched"}, functionsOf(rules, rules.Batches))
	if declared := functionsOf(rules, rules.RevertsWithoutGas); len(declared) > 0 { // Otherwise builds of version 7 must agree on the file.
		lines = slices.Concat(lines, []string{"reverts without gas"}, declared)
	}
	return lines
}

// functionsOf lists the addresses that are chosen for any data, and the functions that differ from their addresses.
// So it does not matter how the tables are split, ordered or repeated.
func functionsOf(rules *policy.Rules, chosen func(order.Call) bool) (lines []string) {
	for _, allow := range rules.Allow {
		anyData := chosen(order.Call{To: allow.To})
		if anyData {
			lines = append(lines, fmt.Sprintf("%x", allow.To))
		}
		for _, call := range allow.Functions() {
			if chosen(call) != anyData {
				lines = append(lines, fmt.Sprintf("%x %x", call.To, call.Data))
			}
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

// guardedEntries returns the part of each table that is guarded, by itself or by another.
func guardedEntries(rules *policy.Rules) (entries []wire.GuardedEntry) {
	for _, allow := range rules.Allow {
		isPlain := func(selector [4]byte) bool { return !rules.Guards(order.Call{To: allow.To, Data: selector[:]}) }
		if slices.ContainsFunc(allow.Functions(), rules.Guards) {
			selectors := slices.DeleteFunc(slices.Clone(allow.Selectors), isPlain)
			entries = append(entries, wire.GuardedEntry{To: allow.To, Selectors: selectors, Batched: allow.Batched, RevertsWithoutGas: allow.RevertsWithoutGas})
		}
	}
	return entries
}
