package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
)

// maxClaimBytes bounds the memory of claims.
const maxClaimBytes = 512 << 20

// tableRecovery holds the recovery's record under recoveryKey, and then: chain, call, key → order.Spec.
const tableRecovery = 'r'

var recoveryKey = []byte{tableRecovery}

func (c claim) diskKey() []byte {
	return append(append(numberKey(tableRecovery, c.call.chainID), c.call.digest[:]...), c.key...)
}

func callOf(spec *order.Spec) chainCall { return chainCall{spec.ChainID, spec.Call.Digest()} }

func claimOf(spec *order.Spec) claim { return claim{spec.Key, callOf(spec)} }

// addClaim keeps the highest revision of each key and call.
func (r *recovery) addClaim(spec *order.Spec) {
	id := claimOf(spec)
	switch old := r.claims[id]; {
	case old != nil && old.Revision >= spec.Revision:
	case r.claimBytes > maxClaimBytes:
		r.Overflowed = true
	default:
		r.setClaim(id, spec)
	}
}

// setClaim drops the claim if spec is nil.
func (r *recovery) setClaim(id claim, spec *order.Spec) {
	if r.claims == nil {
		r.claims, r.revisions, r.unsaved = map[claim]*order.Spec{}, map[string]uint64{}, map[claim]struct{}{}
	}
	if old := r.claims[id]; old != nil {
		r.claimBytes -= specSize(old)
	}
	r.unsaved[id] = struct{}{}
	if spec == nil {
		delete(r.claims, id)
		return
	}
	r.claims[id], r.claimBytes, r.revisions[id.key] = spec, r.claimBytes+specSize(spec), max(r.revisions[id.key], spec.Revision)
}

// revised reports whether a client has a later revision of a spec.
func (r *recovery) revised(spec *order.Spec) bool { return r.revisions[spec.Key] > spec.Revision }

func (r *recovery) dropClaims() {
	for id := range r.claims {
		r.setClaim(id, nil)
	}
	clear(r.revisions)
	r.Overflowed = false
}

func (cp *Checkpoint) takeRecovery(r *recovery) {
	if r.Rollback.Generation == 0 {
		return
	}
	cp.set(recoveryKey, encode(nil, &r.recoveryRecord))
	for id := range r.unsaved {
		var value []byte
		if spec := r.claims[id]; spec != nil {
			value = encode(nil, spec)
		}
		cp.set(id.diskKey(), value)
	}
	clear(r.unsaved)
}

func (r *recovery) load(disk Disk) {
	for key, value := range scanTable(disk, tableRecovery) {
		if len(key) == len(recoveryKey) {
			mustDecode(value, &r.recoveryRecord)
			continue
		}
		spec := new(order.Spec)
		mustDecode(value, spec)
		r.setClaim(claimOf(spec), spec)
	}
	clear(r.unsaved)
}

// eventFloor reads Ledger.EventFloor from a view of the disk.
func eventFloor(view Disk) uint64 {
	var record recoveryRecord
	if value := view.Get(recoveryKey); value != nil {
		mustDecode(value, &record)
	}
	return record.EventFloor
}
