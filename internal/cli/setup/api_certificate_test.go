package setup_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func addExecutor(t *testing.T, paths config.Paths) {
	t.Helper()
	const table = "\n[[executor]]\nname = 'executor-3'\naddress = 'added:7420'\nlisten = '0.0.0.0:7420'\ntls_cert = 'executor/api.crt'\ntls_key = 'executor/api.key'\n"
	must.Do(t, os.WriteFile(paths.Config(), append(must.Get(os.ReadFile(paths.Config())), table...), 0o600))
}

func issueFor(t *testing.T, paths config.Paths, name string, want setup.APIChange) {
	t.Helper()
	if got := must.Get(setup.IssueCertificate(paths.Config(), name)).API; got != want {
		t.Fatalf("%s: the API's certificate met case %d, want %d", name, got, want)
	}
}

func hostOf(executor config.Executor) string {
	host, _, _ := net.SplitHostPort(executor.Address)
	return host
}

// trusts reports whether a client that was given a file accepts what an executor now serves.
func trusts(given []byte, executor config.Executor, host string) bool {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(given)
	_, err := must.Get(tls.LoadX509KeyPair(executor.TLSCert, executor.TLSKey)).Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
	return err == nil
}

// Bug 894.
func TestClientsAcceptAnAddedExecutorByTheFileThatTheyHave(t *testing.T) {
	paths, cluster := create(t)
	first := cluster.Executors[0]
	given := must.Get(os.ReadFile(first.TLSCert))
	addExecutor(t, paths)
	issueFor(t, paths, first.Name, setup.APIKept)
	issueFor(t, paths, cluster.Stores[0].Name, setup.APIKept)
	issueFor(t, paths, "executor-3", setup.APIRenewed)
	issueFor(t, paths, "executor-3", setup.APIKept)
	for host, want := range map[string]bool{"added": true, hostOf(first): true, "other": false} {
		if trusts(given, first, host) != want {
			t.Errorf("%s: trusted is not %t", host, want)
		}
	}
	if bytes.Contains(given, []byte("PRIVATE")) {
		t.Error("clients are given a key")
	}
}

func TestACertificateFromElsewhereIsReplacedOnlyOnceItIsRemoved(t *testing.T) {
	for _, hasAuthority := range []bool{true, false} {
		paths, cluster := create(t)
		_, other := create(t)
		first, foreign := cluster.Executors[0], must.Get(os.ReadFile(other.Executors[0].TLSCert))
		must.Do(t, os.WriteFile(first.TLSCert, foreign, 0o600))
		if !hasAuthority {
			must.Do(t, os.Remove(paths.Resolve("operator/api-ca.pem")))
		}
		addExecutor(t, paths)
		if issueFor(t, paths, "executor-3", setup.APIForeign); !bytes.Equal(must.Get(os.ReadFile(first.TLSCert)), foreign) {
			t.Fatal("it was overwritten")
		}
		must.Do(t, os.Remove(first.TLSCert))
		issueFor(t, paths, "executor-3", setup.APIRenewed)
		if given := must.Get(os.ReadFile(first.TLSCert)); !trusts(given, first, "added") || !trusts(given, first, hostOf(first)) {
			t.Error("the new one lacks a host")
		}
	}
}
