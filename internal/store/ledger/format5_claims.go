package ledger

import (
	"bytes"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Up to version 5 a recovery saved no order. It kept each replayed call as a claim, to match it with an outside transaction,
// and counted the clients that had replayed. This is what such entries still do.

const (
	// maxClaimBytes bounds the memory of claims.
	maxClaimBytes = 512 << 20
	// claimOverhead is what a claim takes besides its key and specSize: the spec, and its place in two maps.
	claimOverhead = 512
)

// addClaim keeps a key's highest revision for each call, oco set and signer. From version 5 it keeps the lowest too,
// which is the one that was accepted if the others got no verdict.
func (l *Ledger) addClaim(spec *order.Spec) {
	if l.version >= 6 {
		return
	}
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

// claimIfSignedInVain has a recovery suggest such an order's key for an outside transaction that made its call.
func (l *Ledger) claimIfSignedInVain(o *order.Order) {
	if l.version >= 3 && l.Recovering() && signedInVain(o) {
		l.addClaim(o.Spec)
	}
}

// replay5 answers the submission of a key that may have run. A recovery keeps every call that the key is known with.
func (l *Ledger) replay5(saved *order.Order, spec, credited *order.Spec) wire.Result {
	if saved != nil && saved.Failure == nil && l.compareSaved(saved, spec) == wire.AlreadySaved {
		return wire.Result{Status: wire.AlreadySaved, Order: order.Redact(l.release(saved))}
	}
	// A revision waits too, since it is too late if the order has run.
	if l.Recovering() {
		l.addClaim(credited)
	}
	if l.version >= 5 && saved == nil && l.recovery.claims[spec.Key] != nil {
		l.recovery.setAwaited(spec.Key, true)
	}
	return wire.Result{Status: wire.Recovering}
}

func awaitedKey(key string) []byte { return append([]byte{tableRecovery, 1}, key...) }

// setAwaited notes a claimed key that has no order yet.
func (r *recovery) setAwaited(key string, awaited bool) {
	if r.awaited.Contains(key) == awaited {
		return
	}
	r.unsavedAwaited[key] = struct{}{}
	if awaited {
		r.awaited.Insert(key)
	} else {
		r.awaited.Delete(key)
	}
}

// forgetAwaited gives up on some of the keys whose clients have had their time.
func (l *Ledger) forgetAwaited() {
	r := &l.recovery
	for left := sweptPerApply; left > 0 && r.awaited.Len() > 0 && !r.Active && l.now > r.EndedAt.Add(replayGrace); left-- {
		key, _ := r.awaited.Min()
		r.setAwaited(key, false)
	}
}

// maxReplays bounds the clients that are counted.
const maxReplays = 10_000

// noteHeard takes a client's word that it has replayed everything, unless that was for an earlier rollback.
func (l *Ledger) noteHeard(step *wire.Recover) {
	r := &l.recovery
	if l.version != 5 || !r.Active || !slices.Contains(step.Heard, l.Generation()) {
		return
	}
	if !slices.Contains(r.Heard, step.By) {
		r.Heard = append(r.Heard, step.By)
	}
	client := step.By + " " + step.Client
	i := slices.Index(r.Replays, client)
	if i < 0 && len(r.Replays) < maxReplays {
		r.Replays = append(r.Replays, client)
	}
	r.Saw = append(r.Saw, make([]uint64, len(r.Replays)-len(r.Saw))...)
	if i >= 0 && l.shard < len(step.Roll) {
		r.Saw[i] = max(r.Saw[i], min(step.Roll[l.shard], uint64(len(r.Replays))))
	}
}

// leaveClaims follows the raise to version 6. All that a held order needs of its claims is that a later revision exists.
func (l *Ledger) leaveClaims() {
	r := &l.recovery
	for _, o := range l.residents(func(o *order.Order) bool { return r.revised(o.Spec) }) {
		l.awaitRevision(o, l.specsOf(o.Spec.Key, o)[0].Revision)
	}
	r.dropClaims()
	if r.Active {
		l.noteKeptSlots()
	}
}

func (cp *Checkpoint) takeClaims(r *recovery) {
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

func (r *recovery) loadClaims(disk Disk) {
	r.claims, r.unsaved, r.unsavedAwaited = map[string][]claim{}, map[string]struct{}{}, map[string]struct{}{}
	for key, value := range disk.Scan([]byte{tableRecovery, 0}, []byte{tableRecovery + 1}) {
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

// claimed returns the chosen claims whose keys may have run.
func (l *Ledger) claimed(chosen func(*order.Spec) bool) (found []*order.Spec) {
	for key, claims := range l.recovery.claims {
		for _, c := range claims {
			if !chosen(c.Spec) {
				continue
			}
			if o := l.Order(key); l.mayHaveRun(o) || signedInVain(o) {
				found = append(found, c.Spec)
			}
		}
	}
	return found
}
