//go:build cgo

package test_test

import (
	"encoding/asn1"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/miekg/pkcs11"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const softHSM, userPIN = "/usr/lib/softhsm/libsofthsm2.so", "4711-pin"

// newToken makes a SoftHSM token in dir, with keys that cannot be taken out. Only one test may call it.
func newToken(t *testing.T, dir string, labels ...string) (addresses []config.Address) {
	if _, err := os.Stat(softHSM); err != nil {
		t.Skip("needs Debian's softhsm2")
	}
	settings := filepath.Join(dir, "softhsm2.conf")
	must.Do(t, os.WriteFile(settings, []byte("directories.tokendir = "+t.TempDir()+"\n"), 0o600))
	must.Do(t, os.Setenv("SOFTHSM2_CONF", settings)) //nolint:usetesting // No other test reads it, and t.Setenv forbids running beside them.
	must.Get(exec.Command("softhsm2-util", "--init-token", "--free", "--label", "the exchange", "--pin", userPIN, "--so-pin", "unused").CombinedOutput())
	module := pkcs11.New(softHSM)
	must.Do(t, module.Initialize())
	defer func() { must.Do(t, module.Finalize()) }()
	session := must.Get(module.OpenSession(must.Get(module.GetSlotList(true))[0], pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION))
	must.Do(t, module.Login(session, pkcs11.CKU_USER, userPIN))
	for _, label := range labels {
		both := func(more ...*pkcs11.Attribute) []*pkcs11.Attribute {
			return append(more, pkcs11.NewAttribute(pkcs11.CKA_TOKEN, true), pkcs11.NewAttribute(pkcs11.CKA_LABEL, label))
		}
		public, _, err := module.GenerateKeyPair(session, []*pkcs11.Mechanism{pkcs11.NewMechanism(pkcs11.CKM_EC_KEY_PAIR_GEN, nil)},
			both(pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, must.Get(asn1.Marshal(asn1.ObjectIdentifier{1, 3, 132, 0, 10})))),
			both(pkcs11.NewAttribute(pkcs11.CKA_SIGN, true), pkcs11.NewAttribute(pkcs11.CKA_SENSITIVE, true), pkcs11.NewAttribute(pkcs11.CKA_EXTRACTABLE, false)))
		must.Do(t, err)
		var point []byte
		must.Get(asn1.Unmarshal(must.Get(module.GetAttributeValue(session, public, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)}))[0].Value, &point))
		addresses = append(addresses, config.Address(crypto.PubkeyToAddress(*must.Get(crypto.UnmarshalPubkey(point)))))
	}
	return addresses
}

// SoftHSM signs one digest differently each time, so a request that is repeated on the other signer gives other bytes.
func TestKeysInAnHSMSignEachOrderOnceWhileASignerIsKilled(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	addresses := newToken(t, dir, "lane-0", "lane-1", "twice", "twice")
	for name, pin := range map[string]string{"pin": userPIN + "\r\n", "wrong": "1234-pin"} {
		must.Do(t, os.WriteFile(filepath.Join(dir, name), []byte(pin), 0o600))
	}
	uri := func(label string) string {
		return fmt.Sprintf("pkcs11:token=the%%20exchange;object=%s?module-path=%s&pin-source=%s/pin", label, softHSM, dir)
	}
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Signers: 2, Keys: 2}, Configure: func(f *config.File) {
		for i := range f.Keys {
			f.Keys[i].URI, f.Keys[i].Address = uri(fmt.Sprint("lane-", i)), addresses[i]
		}
	}})
	c.submit(c.trades("before", 300)...)
	c.reach(client.Sent, c.keys[0])
	must.Do(t, c.Kill("signer-1"))
	c.submit(c.trades("during", 100)...)
	must.Do(t, c.Restart("signer-1"))
	c.awaitReady("signer-1")
	must.Do(t, c.Kill("signer-2"))
	c.submit(c.trades("after", 100)...)
	c.finish()

	for uri, want := range map[string]string{
		uri("lane-0"): "already one of the cluster's keys",
		uri("absent"): "no such private key",
		uri("twice"):  "several such private keys",
		strings.Replace(uri("lane-0"), "exchange", "bank", 1):            `no token named "the bank"`,
		strings.Replace(uri("lane-0"), "libsofthsm2", "absent", 1):       "cannot be loaded",
		strings.TrimSuffix(uri("lane-0"), "pin") + "wrong":               "CKR_PIN_INCORRECT",
		strings.Replace(uri("lane-0"), "pin-source=", "pin-value=47", 1): `"pin-value"`,
	} {
		output, err := exec.CommandContext(c.ctx(), c.info.Nodes[0].Argv[0], "key", "add", "--shared", "--uri", uri, "--config", c.Paths().Config()).CombinedOutput()
		if err == nil || !strings.Contains(string(output), want) || strings.Contains(string(output), "-pin") {
			t.Errorf("%s: want %q, got %v: %s", uri, want, err, output)
		}
	}
}
