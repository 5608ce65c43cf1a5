package ledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An adoption may name a key that the ledger has never heard of, from the operator's own records. But if that is a slip,
// the key that was meant runs again. So from version 5 it takes a flag wherever a slip is the likelier cause.

// rivals finds the known keys that make outside transactions' calls. It is filled when it is first asked, and lasts for one step.
type rivals struct {
	byCall map[chainCall][]string
	stems  []*order.Spec
}

func (l *Ledger) findRivals() rivals {
	found := rivals{byCall: map[chainCall][]string{}}
	for _, spec := range l.candidates(l.suspected) {
		if spec.Append != nil {
			found.stems = append(found.stems, spec)
		} else {
			found.byCall[callOf(spec)] = append(found.byCall[callOf(spec)], spec.Key)
		}
	}
	return found
}

// mistyped returns why a key that is not known should not have a transaction, or "".
func (l *Ledger) mistyped(a wire.Adopt, tx *Outside, known *rivals) string {
	if known.byCall == nil {
		*known = l.findRivals()
	}
	chainID := tx.Slot.Lane.ChainID
	keys := slices.Clip(known.byCall[chainCall{chainID: chainID, digest: tx.Call}])
	for _, spec := range known.stems {
		if spec.ChainID == chainID && spec.Makes(tx.Call, tx.Start) {
			keys = append(keys, spec.Key)
		}
	}
	rival := a.Rival
	if i := slices.IndexFunc(keys, func(key string) bool { o := l.newest(key); return o == nil || !callRan(o) }); i >= 0 {
		rival = keys[i]
	}
	const remedy = "mend the key, or add --other-call if it is right"
	switch {
	case rival != "":
		return fmt.Sprintf("no order is known under %q, and %q makes this call and would run again: %s", a.Key, rival, remedy)
	case l.findOutside(a.Hash) == nil:
		return fmt.Sprintf("no order is known under %q, and the transaction is from an address of another shard than that key's: %s", a.Key, remedy)
	case a.Key != strings.TrimSpace(a.Key):
		return fmt.Sprintf("no order is known under %q, which begins or ends with a space: %s", a.Key, remedy)
	}
	return ""
}
