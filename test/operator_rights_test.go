package test_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// Bug 239.
func TestGuardCommandsBelieveNoEndpointAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Guard: true, Keys: 2}})
	stolen, deploy, sound := c.info.Addresses[0].Hex(), "guard deploy --owner "+c.info.GuardOwner.Hex(), c.info.Chains[0].RPC
	chain := must.Get(ethclient.Dial(sound[0]))
	defer chain.Close()
	before := must.Get(chain.BlockNumber(c.ctx()))
	c.operate("guard keeper --remove "+stolen+c.asOwner(), true)

	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(sound[0])))
	behind := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The chain refuses a broken request.
		body = bytes.ReplaceAll(body, []byte(`"latest"`), fmt.Appendf(nil, `"%#x"`, before))
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		forward.ServeHTTP(w, r)
	}))
	use := func(urls ...string) { editTOML(t, c.info.Config, func(f *config.File) { f.Chains[0].RPC = urls }) }
	use(behind.URL, sound[1])
	c.operate(deploy, true, stolen+" is left out")

	behind.Close()
	c.operate(deploy, false, "two endpoints must show it")
	c.operate("guard keeper --timeout 8s "+stolen+c.asOwner(), false, "outcome is unknown")

	hung := httptest.NewUnstartedServer(nil)
	defer hung.Close()
	use(sound[0], sound[1], "http://"+hung.Listener.Addr().String())
	c.operate("guard keeper --timeout 19s --remove "+stolen+c.asOwner(), true)
	use(sound...)
}

// Bugs 248 and 274.
func TestAnOperatorGrantsNoRightByAccident(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	key, file := must.Get(crypto.GenerateKey()), filepath.Join(t.TempDir(), "owner.key")
	must.Do(t, crypto.SaveECDSA(file, key))
	c.operate("key import --shared --named-only "+file, false, "can't be used together")
	c.operate("key import "+file, true, "only the orders that name it")
	c.operate("key list", true, crypto.PubkeyToAddress(key.PublicKey).Hex()+"  shard 0  named_only")

	c.operate("token add desks --scope submit --prefix {a: --prefix {b:", false, "--prefix takes one value")
	if list := c.operate("token list", true); strings.Contains(list, "desks") {
		t.Errorf("the tokens are:\n%s", list)
	}
}
