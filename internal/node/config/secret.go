package config

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/pem"
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const markSecretBlock = "KESTREL MARK SECRET"

// MarkSecret is the operator's copy of the secret that seals and opens marks. The stores keep theirs in their state.
func (p Paths) MarkSecret() string { return p.Resolve("operator/marks.secret") }

// NewMarkSecret makes a cluster's secret.
func NewMarkSecret() *order.MarkSecret {
	secret := new(order.MarkSecret)
	_, _ = rand.Read(secret[:]) // The system's random source never fails.
	return secret
}

// EncodeMarkSecret returns the secret as a PEM block, which may stand alone or follow a store's credentials.
// Its last bytes are its fingerprint, so that a damaged copy is not taken for another secret.
func EncodeMarkSecret(secret *order.MarkSecret) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: markSecretBlock, Bytes: withFingerprint(secret)})
}

func withFingerprint(secret *order.MarkSecret) []byte {
	return binary.BigEndian.AppendUint64(secret[:], secret.Fingerprint())
}

// ReadMarkSecret reads the operator's copy. Its error is fs.ErrNotExist if there is none.
func (p Paths) ReadMarkSecret() (*order.MarkSecret, error) {
	text, err := textfile.ReadSecret(p.MarkSecret())
	if err != nil {
		return nil, err
	}
	secret := markSecretIn(text)
	if secret == nil {
		return nil, fmt.Errorf("%s is damaged: put back its copy from your backup of operator/", p.MarkSecret())
	}
	return secret, nil
}

// WriteMarkSecret writes the operator's copy.
func (p Paths) WriteMarkSecret(secret *order.MarkSecret) error {
	return textfile.Replace(p.MarkSecret(), EncodeMarkSecret(secret))
}

// markSecretIn returns the secret among some PEM blocks, or nil if there is no sound one.
func markSecretIn(text []byte) *order.MarkSecret {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		secret := new(order.MarkSecret)
		copy(secret[:], block.Bytes)
		if block.Type == markSecretBlock && !secret.IsZero() && bytes.Equal(block.Bytes, withFingerprint(secret)) {
			return secret
		}
	}
	return nil
}
