package witness

import (
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Notary signs and checks one shard's commits with a store's credentials. A secret in the ledger
// would be cheaper, but a rollback could take it away.
type Notary struct {
	Credentials *tls.Config
	Cluster     string
	Shard       int
}

func (n Notary) statement(c *wire.Commit) []byte {
	text := fmt.Appendf(nil, "kestrel commit: cluster %q, shard %d, generation %d, term %d/%d, index %d", n.Cluster, n.Shard, c.Generation, c.Term, c.TermID, c.Index)
	for _, w := range c.Widest {
		text = fmt.Appendf(text, ", chain %d window %d", w.ChainID, w.Window)
	}
	for _, r := range c.Restraints {
		text = fmt.Appendf(text, ", lane %d/%x mode %d ceilings %d/%d", r.Lane.ChainID, r.Lane.Signer[:], r.Mode, r.Ceilings.Call, r.Ceilings.Noop)
		if r.Halt != "" {
			text = fmt.Appendf(text, " halt %q", r.Halt)
		}
	}
	return appendSlots(appendSlots(text, c.Starts, " from "), c.Reached, " to ")
}

// appendSlots appends ", lane CHAIN/SIGNER", a word and the nonce for each. There may be a thousand, which fmt is too slow for.
func appendSlots(text []byte, slots []order.Slot, word string) []byte {
	const usualSize = 72
	text = slices.Grow(text, usualSize*len(slots))
	for i := range slots {
		slot := &slots[i]
		text = strconv.AppendUint(append(text, ", lane "...), slot.Lane.ChainID, 10)
		text = hex.AppendEncode(append(text, '/'), slot.Lane.Signer[:])
		text = strconv.AppendUint(append(text, word...), uint64(slot.Nonce), 10)
	}
	return text
}

// Sign fills in a commit's certificate and signature.
func (n Notary) Sign(c *wire.Commit) {
	own := &n.Credentials.Certificates[0]
	c.Certificate, c.Signature = own.Certificate[0], pki.Sign(own, n.statement(c))
}

// Verify returns an error unless a store of this cluster signed the commit.
func (n Notary) Verify(c *wire.Commit) error {
	_, err := pki.VerifySigned(n.Credentials.RootCAs, pki.Store, c.Certificate, n.statement(c), c.Signature)
	return err
}
