package witness

import (
	"crypto/tls"
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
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
	for _, start := range c.Starts {
		text = fmt.Appendf(text, ", lane %d/%x from %d", start.Lane.ChainID, start.Lane.Signer[:], start.Nonce)
	}
	for _, next := range c.Reached {
		text = fmt.Appendf(text, ", lane %d/%x to %d", next.Lane.ChainID, next.Lane.Signer[:], next.Nonce)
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
