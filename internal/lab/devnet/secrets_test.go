package devnet_test

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

const (
	pathSecret     = "pathsecret7f3a9c2e51d8"
	querySecret    = "querysecret0b6e4d17aa"
	passwordSecret = "passwordsecret93c1f0"
)

// provider stands before a chain. When it fails, it repeats the request's credentials, as real ones do.
type provider struct {
	url      string
	failure  atomic.Pointer[http.HandlerFunc]
	failures atomic.Int64
}

func newProvider(t *testing.T, chain string) *provider {
	p := &provider{}
	target := must.Get(url.Parse(chain))
	proxy := &httputil.ReverseProxy{
		Rewrite:      func(r *httputil.ProxyRequest) { r.Out.URL = target },
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch fail := p.failure.Load(); {
		case r.Header.Get("Upgrade") != "": // So that every call meets the failure.
			http.Error(w, credentialsOf(r), http.StatusForbidden)
		case fail != nil:
			p.failures.Add(1)
			(*fail)(w, r)
		default:
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	p.url = strings.Replace(server.URL, "//", "//user:"+passwordSecret+"@", 1) + "/v2/" + pathSecret + "?key=" + querySecret
	return p
}

func credentialsOf(r *http.Request) string {
	_, password, _ := r.BasicAuth()
	return fmt.Sprintf("bad key %s for %s with %s", r.URL.Query().Get("key"), r.URL, password)
}

var providerFailures = []http.HandlerFunc{
	func(w http.ResponseWriter, r *http.Request) { http.Error(w, credentialsOf(r), http.StatusUnauthorized) },
	func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, credentialsOf(r)) },
	func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprintf(w, `{"jsonrpc":"2.0","id":null,"error":{"code":-32000,"message":%q}}`, credentialsOf(r))
	},
	func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
}

// fetch returns a reply's headers and body, whatever its status.
func fetch(t *testing.T, url, token string) string {
	request := must.Get(http.NewRequestWithContext(patient(t), http.MethodGet, url, nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	must.Do(t, err)
	defer func() { _ = response.Body.Close() }()
	return string(must.Get(httputil.DumpResponse(response, true)))
}

// everythingServed returns what the cluster shows over HTTP.
func everythingServed(t *testing.T, info devnet.Info) (all string) {
	journal := fmt.Sprintf("/v1/lanes/%d/%s/journal", chainID, info.Addresses[0])
	for _, path := range []string{"/v1/status", "/v1/lanes", "/v1/orders?prefix=", "/v1/orders/first", "/v1/orders/delayed", journal, "/ui/"} {
		all += fetch(t, info.API[0]+path, info.Token) + fetch(t, info.API[0]+path, info.Token+"x")
	}
	for _, node := range info.Nodes {
		all += fetch(t, node.Ops+"/metrics", "") + fetch(t, node.Ops+"/readyz", "")
	}
	return all
}

func secretsOf(t *testing.T, info devnet.Info) map[string]string {
	paths := config.PathsOf(info.Config)
	secrets := map[string]string{
		"the URL's path": pathSecret, "the URL's query": querySecret, "the URL's password": passwordSecret,
		"the URL's password as a header": base64.StdEncoding.EncodeToString([]byte("user:" + passwordSecret)),
		"the token":                      info.Token,
		"the passphrase":                 keys.Passphrase(must.Get(os.ReadFile(paths.Passphrase()))),
	}
	private := must.Get(must.Get(keys.Open(paths.Keystore(), paths.Passphrase())).Load(info.Addresses))[0]
	secrets["the key"], secrets["the key in decimal"] = hex.EncodeToString(crypto.FromECDSA(private)), new(big.Int).SetBytes(crypto.FromECDSA(private)).String()
	marks := must.Get(paths.ReadMarkSecret())
	secrets["the secret of the marks"], secrets["that secret in base64"] = hex.EncodeToString(marks[:]), base64.StdEncoding.EncodeToString(marks[:30])
	for _, id := range must.Get(config.Load(info.Config)).Identities() {
		_, rest := pem.Decode(must.Get(os.ReadFile(paths.Credential(id))))
		block, _ := pem.Decode(rest)
		if block == nil {
			t.Fatal("no private key for", id.Name)
		}
		secrets["the private key of "+id.Name] = base64.StdEncoding.EncodeToString(block.Bytes)
	}
	return secrets
}

func TestNoSecretIsShown(t *testing.T) {
	t.Parallel()
	chain := must.Get(simchain.Start(simchain.Default(chainID), t.TempDir()))
	t.Cleanup(func() { must.Do(t, chain.Close()) })
	rpc := newProvider(t, chain.URLs()[0])
	binary, dir := devnettest.Binary(t), t.TempDir()
	dev, info := startDev(t, []string{"RPC=" + rpc.url, "KESTREL_LOG_LEVEL=debug"}, binary, dir,
		"--rpc", "env:RPC", "--allow", perps.Address.Hex(), "--stores", "1", "--signers", "1", "--executors", "1", "--keys", "1")
	must.Get(chain.Control().SetBalance(t.Context(), info.Addresses[0], big.NewInt(params.Ether)))
	api := connect(t, info)
	confirm(t, api, trade("first"))

	shown := map[string]string{"argv": fmt.Sprint(info.Nodes), "the configuration": string(must.Get(os.ReadFile(info.Config)))}
	for i := range providerFailures {
		before := rpc.failures.Load()
		rpc.failure.Store(&providerFailures[i])
		must.Get(api.Submit(patient(t), trade("delayed")))
		eventually(t, "the executor has met the failure", func() bool { return rpc.failures.Load() >= before+3 })
		shown["HTTP replies"] += everythingServed(t, info)
		shown["errors"] += refused(t, "chain ID", binary, "dev", "--dir", t.TempDir(), "--rpc", rpc.url)
	}
	eventually(t, "the lane is unhealthy", func() bool { return must.Get(api.Lanes(patient(t)))[0].Health != client.Healthy })
	shown["HTTP replies"] += everythingServed(t, info)
	rpc.failure.Store(nil)
	confirmed(t, api, "delayed")
	must.Do(t, dev.stop())

	secrets := secretsOf(t, info)
	shown["errors"] += refused(t, "no such file", binary, "key", "import", secrets["the key"], "--config", info.Config) +
		refused(t, "no token", binary, "token", "remove", info.Token, "--config", info.Config) +
		refused(t, "--chain number 1", binary, "init", "--dir", t.TempDir(), "--chain", rpc.url) +
		refused(t, "endpoint 1", binary, "dev", "--dir", t.TempDir(), "--rpc", "x"+rpc.url)
	shown["the output of dev"] = string(must.Get(os.ReadFile(dev.log)))
	for _, tree := range []string{filepath.Join(dir, "logs"), config.PathsOf(info.Config).Data("")} {
		must.Do(t, filepath.WalkDir(tree, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				shown[path] = string(must.Get(os.ReadFile(path)))
			}
			return err
		}))
	}
	for place, text := range shown {
		for name, secret := range secrets {
			if at := strings.Index(text, secret); at >= 0 {
				t.Errorf("%s shows %s: %q", place, name, text[max(0, at-200):at+len(secret)])
			}
		}
	}
}
