package ledger

import "strings"

// A recovery saves no order under a key that it does not know. Its client submits it again after the end. Until then
// a listing lacks that order, and a cancellation by prefix misses it. So the ledger keeps those keys past the end, from version 5.

func awaitedKey(key string) []byte { return append([]byte{tableRecovery, 1}, key...) }

func (r *recovery) setAwaited(key string, awaited bool) {
	if r.awaited.Contains(key) == awaited {
		return
	}
	if r.unsavedAwaited[key] = struct{}{}; awaited {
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

// MayLack reports whether a replay may still bring back an order with a prefix.
func (l *Ledger) MayLack(prefix string) (lacks bool) {
	l.recovery.awaited.Ascend(prefix, func(key string) bool {
		lacks = strings.HasPrefix(key, prefix)
		return false
	})
	return lacks || l.Recovering()
}
