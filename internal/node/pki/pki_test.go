package pki

import (
	"crypto/x509"
	"encoding/pem"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestVerify(t *testing.T) {
	ours, theirs := must.Get(NewAuthority("ours")), must.Get(NewAuthority("theirs"))
	id := Identity{Name: "signer-1", Role: Signer}
	node := must.Get(Issue(ours, id))
	if err := Verify(must.Get(TLS(ours.Cert, node)), id); err != nil {
		t.Fatal(err)
	}
	if Verify(must.Get(TLS(ours.Cert, node)), Identity{Name: id.Name, Role: Executor}) == nil {
		t.Error("a certificate passes for another role")
	}
	if Verify(must.Get(TLS(theirs.Cert, node)), id) == nil {
		t.Error("a certificate passes in another cluster")
	}
	if Verify(must.Get(TLS(ours.Cert, must.Get(Issue(node, id)))), id) == nil {
		t.Error("a node's key issued a certificate that passes")
	}
	if _, err := TLS([]byte("not PEM"), node); err == nil {
		t.Error("an authority that is no certificate passes")
	}
}

func TestTheAPIsCertificateNamesItsHosts(t *testing.T) {
	block, authority := pem.Decode(must.Get(IssueAPI(must.Get(NewAPIAuthority("c")), []string{"api.example", "192.0.2.7"})).Cert)
	cert := must.Get(x509.ParseCertificate(block.Bytes))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	for host, want := range map[string]bool{"api.example": true, "192.0.2.7": true, "other.example": false} {
		if _, err := cert.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); (err == nil) != want {
			t.Errorf("%s: %v", host, err)
		}
	}
}
