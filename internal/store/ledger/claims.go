package ledger

import (
	"bytes"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxClaimBytes bounds the memory of claims.
	maxClaimBytes = 512 << 20
	// claimOverhead is what a claim takes besides its key and specSize: the spec, and its place in two maps.
	claimOverhead = 512
)

// tableRecovery holds the recovery's record under recoveryKey, and then: key → its claims' specs, one after another. See also awaitedKey.
const tableRecovery = 'r'

var recoveryKey = []byte{tableRecovery}

func callOf(spec *order.Spec) chainCall {
	return chainCall{spec.ChainID, spec.Call.Digest(), spec.Append != nil}
}

// addClaim keeps a key's highest revision for each call, oco set and signer. From version 5 it keeps the lowest too,
// which is the one that was accepted if the others got no verdict.
func (l *Ledger) addClaim(spec *order.Spec) {
	r := &l.recovery
	fresh, claims := claim{spec, callOf(spec)}, r.claims[spec.Key]
	var kept []uint64
	alike := func(c claim) bool {
		sameSigner := c.Signer == spec.Signer || c.Signer != nil && spec.Signer != nil && *c.Signer == *spec.Signer
		return c.call == fresh.call && c.OCO == spec.OCO && (sameSigner || l.version < 5)
	}
	for _, c := range claims {
		if alike(c) {
			kept = append(kept, c.Revision)
		}
	}
	all := slices.Sorted(slices.Values(append(kept, spec.Revision)))
	i := slices.IndexFunc(claims, func(c claim) bool { return alike(c) && !l.keepsRevision(c.Revision, all) })
	switch {
	case slices.Contains(kept, spec.Revision) || !l.keepsRevision(spec.Revision, all):
		return
	case l.claimMemory() > maxClaimBytes:
		r.Overflowed = true
		return
	case i >= 0:
		r.count(claims[i].Spec, -1)
		claims = slices.Delete(claims, i, i+1)
	}
	r.claims[spec.Key], r.unsaved[spec.Key] = append(claims, fresh), struct{}{}
	r.count(spec, 1)
}

func (l *Ledger) keepsRevision(revision uint64, sorted []uint64) bool {
	return revision == sorted[len(sorted)-1] || l.version >= 5 && revision == sorted[0]
}

func (r *recovery) count(spec *order.Spec, times int) {
	r.claimBytes += times * specSize(spec)
	r.overheadBytes += times * (claimOverhead + len(spec.Key))
}

func (l *Ledger) claimMemory() int {
	if l.version < 4 {
		return l.recovery.claimBytes
	}
	return l.recovery.claimBytes + l.recovery.overheadBytes
}

// revised reports whether a client has a later revision of a spec.
func (r *recovery) revised(spec *order.Spec) bool {
	return slices.ContainsFunc(r.claims[spec.Key], func(c claim) bool { return c.Revision > spec.Revision })
}

// dropSettledClaims follows the end of a recovery. From version 5, an order that is still held keeps its claims, which tell of its revisions.
func (l *Ledger) dropSettledClaims() {
	r, kept := &l.recovery, map[string][]claim{}
	if len(r.claims) > 0 && l.version >= 5 {
		for _, o := range l.residents(func(o *order.Order) bool { return heldInDoubt(o) && r.revised(o.Spec) }) {
			kept[o.Spec.Key] = r.claims[o.Spec.Key]
		}
	}
	r.dropClaims()
	for key, claims := range kept {
		r.claims[key] = claims
		for _, c := range claims {
			r.count(c.Spec, 1)
		}
	}
}

func (r *recovery) dropClaims() {
	for key := range r.claims {
		r.unsaved[key] = struct{}{}
	}
	clear(r.claims)
	r.claimBytes, r.overheadBytes, r.Overflowed = 0, 0, false
}

func (cp *Checkpoint) takeRecovery(r *recovery) {
	if r.Rollback.Generation == 0 {
		return
	}
	cp.set(recoveryKey, encode(nil, &r.recoveryRecord))
	for key := range r.unsaved {
		var value []byte
		for _, c := range r.claims[key] {
			value = encode(value, c.Spec)
		}
		cp.set(append([]byte{tableRecovery, 0}, key...), value)
	}
	for key := range r.unsavedAwaited {
		if r.awaited.Contains(key) {
			cp.set(awaitedKey(key), []byte{})
		} else {
			cp.set(awaitedKey(key), nil)
		}
	}
	clear(r.unsaved)
	clear(r.unsavedAwaited)
}

func (r *recovery) load(disk Disk) {
	r.claims, r.unsaved, r.unsavedAwaited = map[string][]claim{}, map[string]struct{}{}, map[string]struct{}{}
	for key, value := range scanTable(disk, tableRecovery) {
		if len(key) == len(recoveryKey) {
			mustDecode(value, &r.recoveryRecord)
			continue
		}
		if name, awaited := bytes.CutPrefix(key, awaitedKey("")); awaited {
			r.awaited.Insert(string(name))
		}
		for len(value) > 0 {
			spec := new(order.Spec)
			value = mustDecode(value, spec)
			r.claims[spec.Key] = append(r.claims[spec.Key], claim{spec, callOf(spec)})
			r.count(spec, 1)
		}
	}
}

// eventFloor reads Ledger.EventFloor from a view of the disk.
func eventFloor(view Disk) uint64 {
	var record recoveryRecord
	if value := view.Get(recoveryKey); value != nil {
		mustDecode(value, &record)
	}
	return record.EventFloor
}
