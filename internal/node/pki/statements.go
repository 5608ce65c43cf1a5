package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// Sign signs a statement with a node's key.
func Sign(own *tls.Certificate, statement []byte) []byte {
	key, hash := own.PrivateKey.(crypto.Signer), crypto.SHA256
	if _, signsWhole := key.Public().(ed25519.PublicKey); signsWhole {
		hash = 0
	}
	signature, _ := crypto.SignMessage(key, rand.Reader, statement, hash) // The key is in memory.
	return signature
}

// VerifySigned returns the certificate, if it is one of a role and has signed the statement.
func VerifySigned(roots *x509.CertPool, role Role, certificate, statement, signature []byte) (*x509.Certificate, error) {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil {
		return nil, err
	}
	// What was signed stays true after the certificate expires, and whatever this clock says.
	if _, err := cert.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: cert.NotBefore}); err != nil {
		return nil, err
	}
	if IdentityOf(cert).Role != role {
		return nil, fmt.Errorf("its certificate is not a %s's", role)
	}
	return cert, cert.CheckSignature(algorithms[cert.PublicKeyAlgorithm], statement, signature)
}

// algorithms has the keys that TLS allows. `kestrel cert` issues only the first.
var algorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.Ed25519: x509.PureEd25519, x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA,
}
