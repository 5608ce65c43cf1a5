package ethrpc

import (
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestNoFormOfACredentialIsRepeated(t *testing.T) {
	const key = "K9a8b7c6d5e4f3a2b1c0d9e8"
	for url, echoes := range map[string][]string{
		"https://rpc.example/v2/key_" + key:        {key, strings.ToLower(key), key[:12], key[len(key)-8:]},
		"https://rpc.example/?apikey=a%2Fb" + key:  {"a/b" + key},
		"https://rpc.example/?k=s3cr3t":            {"s3cr3t"},
		"https://" + key + ".rpc.example/":         {key},
		"https://kestrel:" + key + "@rpc.example/": {key, base64.StdEncoding.EncodeToString([]byte("kestrel:" + key))},
		"https://me:hunter2@rpc.example/":          {"hunter2", base64.StdEncoding.EncodeToString([]byte("me:hunter2"))},
	} {
		transport := must.Get(newTransport(url))
		for _, echo := range echoes {
			said := "key " + echo + " is not valid"
			for _, err := range []error{transport.hide(errors.New(said)), newRefusal(fastjson.MustParse(fmt.Sprintf(`{"message":%q}`, said)), transport.redact)} {
				if err.Error() != "key [redacted] is not valid" {
					t.Errorf("%s: %v", url, err)
				}
			}
		}
	}
}

func TestNoEncodingOfACredentialIsRepeated(t *testing.T) {
	const key = "K9a8b7c6d5e4f3a2?1c0~9e8"
	address := "https://rpc.example/v2/" + url.PathEscape(key)
	transport := must.Get(newTransport(address))
	for name, encode := range map[string]func([]byte) string{
		"hex": hex.EncodeToString, "base64": base64.StdEncoding.EncodeToString, "base64url": base64.URLEncoding.EncodeToString,
		"base32": base32.StdEncoding.EncodeToString, "decimal": func(b []byte) string { return fmt.Sprintf("%d", b) },
		"a number": func(b []byte) string { return new(big.Int).SetBytes(b).String() },
		"spelt":    func(b []byte) string { return strings.Join(strings.Split(string(b), ""), "-") },
		"reversed": func(b []byte) string { slices.Reverse(b); return string(b) },
		"escapes":  func(b []byte) string { return strings.ReplaceAll(fmt.Sprintf(" % x", b), " ", `\u00`) },
		"percent":  func(b []byte) string { return "%" + strings.ReplaceAll(fmt.Sprintf("% X", b), " ", "%") },
	} {
		for _, before := range []string{"", "/", "v2/", "k="} {
			encoded := encode([]byte(before + key))
			if shown := transport.redact.Replace(encoded); len(regexp.MustCompile(`\[redacted\]|\W`).ReplaceAllString(shown, "")) > 9 {
				t.Errorf("in %s after %q, it shows %s", name, before, shown)
			}
		}
	}
}

func TestWordsInAURLDoNotChangeWhatARefusalMeans(t *testing.T) {
	transport := must.Get(newTransport("https://reverted.example/execution/insufficient"))
	if r := newRefusal(fastjson.MustParse(`{"code":-32000,"message":"execution reverted"}`), transport.redact); !r.reverted() {
		t.Errorf("%v is not taken for a revert", r)
	}
}

func TestUsualErrorsStayReadableBesideAKey(t *testing.T) {
	keyed, bare := must.Get(newTransport("https://rpc.example/v2/K9a8b7c6d5e4f3a2b1c0")), must.Get(newTransport("http://10.0.0.1:8545"))
	for _, said := range []string{
		"execution reverted", "Monthly capacity limit exceeded.", "the method eth_simulateV1 does not exist/is not available",
		"gas required exceeds allowance (30000000)", "execution aborted (timeout = 5s)", "connect: connection refused",
		"tls: failed to verify certificate: x509: certificate signed by unknown authority",
	} {
		if shown := keyed.redact.Replace(said); shown != said {
			t.Errorf("%q is shown as %q", said, shown)
		}
	}
	if said := "the flux capacitor 0xabc is cold"; bare.redact.Replace(said) != said {
		t.Error("words are blanked though the URL has no key")
	}
}
