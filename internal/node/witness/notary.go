package witness

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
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
	}
	for _, start := range c.Starts {
		text = fmt.Appendf(text, ", lane %d/%x from %d", start.Lane.ChainID, start.Lane.Signer[:], start.Nonce)
	}
	return text
}

// Sign fills in a commit's certificate and signature.
func (n Notary) Sign(c *wire.Commit) {
	own := &n.Credentials.Certificates[0]
	key := own.PrivateKey.(crypto.Signer)
	hash := crypto.SHA256
	if _, signsWhole := key.Public().(ed25519.PublicKey); signsWhole {
		hash = 0
	}
	c.Certificate = own.Certificate[0]
	c.Signature, _ = crypto.SignMessage(key, rand.Reader, n.statement(c), hash) // The key is in memory.
}

// Verify returns an error unless a store of this cluster signed the commit.
func (n Notary) Verify(c *wire.Commit) error {
	cert, err := x509.ParseCertificate(c.Certificate)
	if err != nil {
		return err
	}
	// What a store signed stays true after its certificate expires, and whatever this clock says.
	if _, err := cert.Verify(x509.VerifyOptions{Roots: n.Credentials.RootCAs, CurrentTime: cert.NotBefore}); err != nil {
		return err
	}
	if pki.IdentityOf(cert).Role != pki.Store {
		return errors.New("its certificate is not a store's")
	}
	return cert.CheckSignature(algorithms[cert.PublicKeyAlgorithm], n.statement(c), c.Signature)
}

// algorithms has the keys that TLS allows. `kestrel cert` issues only the first.
var algorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.Ed25519: x509.PureEd25519, x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA,
}
