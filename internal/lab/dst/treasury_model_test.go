package dst

import (
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/treasury"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// treasuryModel is the last of a world's keys.
type treasuryModel struct {
	address  common.Address
	dailyCap uint64
	// disks has the book of each signer's host.
	disks map[*host]*treasury.Book
}

func (w *world) setTreasury(below, target, dailyCap uint64) {
	w.treasury = &treasuryModel{address: keyAddress(w.keys - 1), dailyCap: dailyCap, disks: map[*host]*treasury.Book{}}
	w.namedOnly = []common.Address{w.treasury.address}
	rules := policy.Treasury{Keys: w.namedOnly, Below: uint256.Int{below}, Target: uint256.Int{target}, DailyCap: uint256.Int{dailyCap}}
	for key := range w.keys - 1 {
		rules.Payees = append(rules.Payees, keyAddress(key))
	}
	w.policy.Treasury, w.signerPolicy.Treasury = rules, rules
	w.checker.equalCalls = map[string]bool{"": true} // No top-up has data.
}

func (s *signerProcess) book() *treasury.Book {
	disks := s.w.treasury.disks
	if disks[s.host] == nil {
		disks[s.host] = new(treasury.Book)
	}
	return disks[s.host]
}

func (s *signerProcess) answerPayments(told *wire.Payments) {
	s.counted[s.w.shard] = told
	s.book().Merge(s.w.wall(), told.List...)
	s.store.send(&wire.Message{Payments: &wire.Payments{List: s.book().Payments()}})
}

// paysKey reports whether it is a transfer from one of Kestrel's keys to another.
func (tx *transaction) paysKey() bool {
	key := keyOf(tx.call.To)
	return key >= 0 && key < keyRoom && tx.call.To == keyAddress(key) && tx.call.To != tx.from && len(tx.call.Data) == 0
}

// original returns the transfer that a person has sped up, or else tx itself. Two top-ups can make the same call, so only its slot tells.
func (c *modelChain) original(tx *transaction) *transaction {
	if c.w.checker.signedFor(tx.hash) != nil {
		return tx
	}
	seen := c.seen[order.Slot{Lane: c.laneOf(keyOf(tx.from)), Nonce: tx.nonce}]
	return seen[slices.IndexFunc(seen, func(other *transaction) bool { return other.call.Equal(tx.call) })]
}

func isTransfer(call order.Call) bool { return len(call.Data) == 0 && !call.Value.IsZero() }

// transferName stands for the data by which other calls are told apart.
func transferName(call order.Call) []byte { return append(call.To.Bytes(), call.Value.Bytes()...) }

func (r *record) isTopUp() bool { return strings.HasPrefix(r.key, "kestrel-top-up-") }

// auditTreasury requires that the treasury sends the top-ups and nothing else, and that a key awaits one at a time.
// The leader is their client, so the other rules then hold them to what it has saved.
func (k *checker) auditTreasury(r *record, old *order.Order) {
	t, o := k.w.treasury, r.order()
	if t == nil {
		return
	}
	if o.HasSlot() && o.Attempts[0].Kind != order.Noop {
		require((o.Signer == t.address) == r.isTopUp(), "%s is sent by key %x", r.key, o.Signer[0])
	}
	if !r.isTopUp() || o.Adoption != nil {
		return
	}
	if o.CancelledBy != old.CancelledBy {
		r.cancelling = true
	}
	if len(r.versions) > 1 {
		return
	}
	k.w.counts["top-ups"]++
	k.submitting(o.Spec)
	require(!k.recovering, "%s is begun during a recovery", r.key)
	for _, other := range k.topUps() {
		samePayee := other.Spec.ChainID == o.Spec.ChainID && other.Spec.Call.To == o.Spec.Call.To
		neverMined := !slices.ContainsFunc(k.record(other.Spec.Key).versions, func(was *order.Order) bool { return was.State >= order.Included })
		require(other == o || !samePayee || !neverMined, "%s is begun while %s is on its way to the same key", r.key, other.Spec.Key)
	}
}

func (k *checker) topUps() (all []*order.Order) {
	for _, r := range k.records {
		if r.isTopUp() && r.order() != nil {
			all = append(all, r.order())
		}
	}
	return all
}

// paid is all that the treasury has paid on a block's chain.
func (b *block) paid() (wei uint64) {
	for _, received := range b.received {
		wei += received
	}
	return wei
}

// auditTransfers holds a new block to the treasury's limits. No run lasts a day.
func (k *checker) auditTransfers(b *block) {
	t := k.w.treasury
	if t == nil {
		return
	}
	for _, r := range b.receipts {
		ours := r.from == t.address && r.mark() != nil
		require(!ours || r.noop() || r.paysKey() && keyOf(r.call.To) < k.w.keys, "the treasury calls %s", r.call.To)
	}
	require(b.paid() <= t.dailyCap, "the treasury has paid %d wei, over its cap of %d", b.paid(), t.dailyCap)
}
