package config

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Describe returns what a node tells others of its configuration. Digests are of meaning: order,
// spelling and written-out defaults do not change them. What may rightly differ between hosts is
// left out, and with it every secret: endpoints, addresses, paths, max_batch, min_free_disk and sign_delay.
func (c *Cluster) Describe() wire.Configuration {
	tuning := c.Tuning
	tuning.MinFreeDisk = 0
	told := wire.Configuration{Placement: c.placement(), EventRetention: tuning.EventRetention, Signers: len(c.Signers)}
	told.Parts = []wire.Part{
		part(wire.PartKeys, 0, told.Placement.ShardOf()), part(wire.PartNodes, 0, c.places()), part(wire.PartTuning, 0, tuning),
	}
	for _, address := range c.NamedOnly {
		told.Parts = append(told.Parts, part(wire.PartNamedOnly+address.Hex(), 0, true))
	}
	for _, source := range c.Sources {
		told.Parts = append(told.Parts, part(wire.PartSource+source.Name, 0, c.updatesOf(source.Name)))
	}
	for i := range c.Chains {
		chain := &c.Chains[i]
		whole, _ := json.Marshal(chain.Profile) // Plain values always encode.
		rules := wire.ChainRules{ID: chain.ID, Finality: chain.Finality(), Profile: whole, Guard: chain.Policy.Guard, Guarded: guardedEntries(&chain.Policy)}
		rules.Policy, _ = json.Marshal(&chain.Policy)
		for _, update := range chain.Policy.Updates {
			rules.Updated = append(rules.Updated, update.Feed)
		}
		told.Chains = append(told.Chains, rules)
		told.Parts = append(told.Parts,
			part(wire.PartAllow, chain.ID, permissions(chain.Policy.Allow)),
			part(wire.PartCeilings, chain.ID, []any{chain.Policy.Ceilings, chain.Policy.MaxGas}),
			part(wire.PartFinality, chain.ID, chain.Finality()),
			part(wire.PartProfile, chain.ID, compared(chain.Profile)),
		)
		if t := &chain.Policy.Treasury; len(t.Keys) > 0 {
			told.Parts = append(told.Parts, part(wire.PartTreasury, chain.ID, []any{t.Keys, t.Below.Dec(), t.Target.Dec(), t.DailyCap.Dec()}))
		}
		if len(chain.Relays) > 0 {
			told.Parts = append(told.Parts, part(wire.PartRelays, chain.ID, true))
		}
		if chain.Policy.HasGuard() {
			told.Parts = append(told.Parts, part(wire.PartGuard, chain.ID, routes(&chain.Policy)))
		}
	}
	if len(c.Revoked) > 0 {
		told.Parts = append(told.Parts, part(wire.PartRevoked, 0, c.Revoked))
	}
	for _, w := range c.Webhooks {
		told.Parts = append(told.Parts, part(wire.PartWebhook+w.Name, 0, []any{w.Prefix, w.States}))
		told.Receivers = append(told.Receivers, part(w.Name, 0, w.writtenURL))
	}
	return told
}

// compared returns what of a profile must be the same on every node. A setting that version 3 lacks
// counts only where the file changes it, so that builds of both versions agree on one file.
func compared(p chain.Profile) chain.Profile {
	preset, _, _ := chain.DefaultProfile(p.ID)
	p.FinalByDepth, p.Confirmations, p.MaxBatch, p.Window = false, 0, 0, 0
	if p.MaxFeeLift == preset.MaxFeeLift {
		p.MaxFeeLift = 0
	}
	return p
}

func (c *Cluster) placement() wire.Placement {
	placement := wire.Placement{Shards: c.Shards}
	for _, key := range c.Keys {
		placement.Keys = append(placement.Keys, wire.KeyPlace(key))
	}
	return placement
}

func part(name string, chainID uint64, meaning any) wire.Part {
	text, _ := json.Marshal(meaning) // Plain values always encode, and maps in order.
	sum := sha256.Sum256(text)
	return wire.Part{Name: name, ChainID: chainID, Digest: binary.BigEndian.Uint64(sum[:])}
}

// places returns each node's role, and a store's shard.
func (c *Cluster) places() map[string]string {
	places := map[string]string{}
	for _, id := range c.Identities() {
		places[id.Name] = string(id.Role)
	}
	for _, store := range c.Stores {
		places[store.Name] += fmt.Sprint(store.Shard)
	}
	return places
}

// permissions lists what an allow list permits, however its tables are split, ordered or repeated.
func permissions(list []policy.Allow) (lines []string) {
	type function struct {
		to common.Address
		// selector is empty for any data.
		selector string
	}
	limits := map[function]uint256.Int{}
	raise := func(f function, to uint256.Int) {
		if limit := limits[f]; !limit.Gt(&to) {
			limits[f] = to
		}
	}
	for _, allow := range list {
		lines = append(lines, declarations(&allow)...)
		if len(allow.Selectors) == 0 {
			raise(function{to: allow.To}, allow.MaxValue)
		}
		for _, selector := range allow.Selectors {
			raise(function{allow.To, string(selector[:])}, allow.MaxValue)
		}
	}
	for f, limit := range limits {
		if anyData, open := limits[function{to: f.to}]; f.selector == "" || !open || limit.Gt(&anyData) {
			lines = append(lines, fmt.Sprintf("%x %x %s", f.to, f.selector, limit.Dec()))
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

// declarations lists what an allow entry says of its calls, besides that they are permitted.
func declarations(allow *policy.Allow) (lines []string) {
	if allow.NoCode {
		lines = append(lines, fmt.Sprintf("%x has no code", allow.To))
	}
	if allow.GasLimit != 0 && len(allow.Selectors) == 0 {
		lines = append(lines, fmt.Sprintf("%x gas %d", allow.To, allow.GasLimit))
	}
	for _, selector := range allow.Selectors {
		if allow.GasLimit != 0 {
			lines = append(lines, fmt.Sprintf("%x %x gas %d", allow.To, selector, allow.GasLimit))
		}
	}
	return lines
}
