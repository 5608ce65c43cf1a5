package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

// RevokedFile is a [[revoked]] table. Name is only a reminder of whose certificate it was.
type RevokedFile struct {
	// Name is a reminder of whose certificate it was.
	Name string `toml:"name,omitempty"`
	// Serial is its serial number, in hex.
	Serial string `toml:"serial"`
}

// revoked returns serial numbers as pki.Serial writes them, sorted.
func (c *checker) revoked(tables []RevokedFile) (serials []string) {
	for i, f := range tables {
		serial, valid := new(big.Int).SetString(strings.TrimPrefix(strings.ToLower(strings.NewReplacer(":", "", " ", "").Replace(f.Serial)), "0x"), 16)
		if c.require(valid && serial.Sign() > 0, table("revoked", i, f.Name), "serial: expected a certificate's serial number in hex, as `kestrel cert revoke` writes it") {
			serials = append(serials, pki.Serial(serial))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(serials)))
}

// Revokes returns an error if a certificate is revoked.
func (c *Cluster) Revokes(cert *x509.Certificate) error {
	serial := pki.Serial(cert.SerialNumber)
	if _, found := slices.BinarySearch(c.Revoked, serial); found {
		return fmt.Errorf("the certificate of %s with the serial %s is revoked", cert.Subject.CommonName, serial)
	}
	return nil
}

// verifyPeer is asked at each handshake, and again every second while the connection lasts.
func (n *Node) verifyPeer(state tls.ConnectionState) error {
	return n.Current().Revokes(state.PeerCertificates[0])
}
