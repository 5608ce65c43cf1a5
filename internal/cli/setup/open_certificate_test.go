package setup_test

import (
	"crypto/tls"
	"os"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug894AnAddedExecutorsCertificateIsValidForItsHost(t *testing.T) {
	knownbug.Expect(t, 894, `certificate is valid for .*, not added`)
	const table = "\n[[executor]]\nname = 'executor-3'\naddress = 'added:7420'\nlisten = '0.0.0.0:7420'\ntls_cert = 'executor/api.crt'\ntls_key = 'executor/api.key'\n"
	paths, cluster := create(t)
	must.Do(t, os.WriteFile(paths.Config(), append(must.Get(os.ReadFile(paths.Config())), table...), 0o600))
	must.Get(setup.IssueCertificate(paths.Config(), "executor-3"))
	must.Do(t, must.Get(tls.LoadX509KeyPair(cluster.Executors[0].TLSCert, cluster.Executors[0].TLSKey)).Leaf.VerifyHostname("added"))
}
