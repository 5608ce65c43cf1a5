package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	lifetime = 10 * 365 * 24 * time.Hour
	// backdate lets a node whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour
)

// Pair is a certificate and its private key, both PEM encoded.
type Pair struct{ Cert, Key []byte }

// NewAuthority makes the certificate authority of a new cluster.
func NewAuthority(cluster string) (Pair, error) { return newAuthority("kestrel "+cluster, nodeKey()) }

func newAuthority(name string, private crypto.Signer) (Pair, error) {
	return issue(&x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, nil, private)
}

// Issue makes a node's certificate.
func Issue(authority Pair, id Identity) (Pair, error) {
	parent, err := tls.X509KeyPair(authority.Cert, authority.Key)
	if err != nil {
		return Pair{}, fmt.Errorf("certificate authority: %w", err)
	}
	return issue(&x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{string(id.Role)}},
		DNSNames:    []string{id.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, &parent, nodeKey())
}

// NewAPIAuthority makes the authority of a cluster's public API, as one PEM file with its key. It has no part in the trust between nodes.
func NewAPIAuthority(cluster string) ([]byte, error) {
	pair, err := newAuthority("kestrel API of "+cluster, apiKey())
	return slices.Concat(pair.Cert, pair.Key), err
}

// IssueAPI makes a certificate with which the public API can serve TLS on hosts. The authority's own comes after it.
func IssueAPI(authority []byte, hosts []string) (Pair, error) {
	parent, err := tls.X509KeyPair(authority, authority)
	if err != nil {
		return Pair{}, fmt.Errorf("the API's certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "kestrel API"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := issue(template, &parent, apiKey())
	pair.Cert = append(pair.Cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: parent.Leaf.Raw})...)
	return pair, err
}

// apiKey is P-256, since browsers do not accept Ed25519.
func apiKey() crypto.Signer {
	private, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // The system's random source never fails.
	return private
}

func nodeKey() crypto.Signer {
	_, private, _ := ed25519.GenerateKey(rand.Reader) // The system's random source never fails.
	return private
}

// issue signs template with parent, or with its own key if parent is nil.
func issue(template *x509.Certificate, parent *tls.Certificate, private crypto.Signer) (Pair, error) {
	if parent == nil {
		parent = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(lifetime)
	cert, err := x509.CreateCertificate(rand.Reader, template, parent.Leaf, private.Public(), parent.PrivateKey)
	if err != nil {
		return Pair{}, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return Pair{}, err
	}
	return Pair{
		Cert: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		Key:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	}, nil
}

// TLS returns the configuration with which node both serves and dials other nodes.
func TLS(authorityCert []byte, node Pair) (*tls.Config, error) {
	cert, err := tls.X509KeyPair(node.Cert, node.Key)
	if err != nil {
		return nil, fmt.Errorf("node certificate: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorityCert) {
		return nil, errors.New("the certificate authority's file holds no PEM certificate")
	}
	return &tls.Config{
		Certificates:                []tls.Certificate{cert},
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// Verify checks that peers will take a configuration from TLS for id. A node with the wrong
// certificate would otherwise start, and only ever fail its handshakes.
func Verify(creds *tls.Config, id Identity) error {
	cert := creds.Certificates[0].Leaf
	if found := IdentityOf(cert); found != id {
		return fmt.Errorf("the certificate is for the %s %s, not the %s %s", found.Role, found.Name, id.Role, id.Name)
	}
	_, err := cert.Verify(x509.VerifyOptions{Roots: creds.RootCAs})
	return err
}
