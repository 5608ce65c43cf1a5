// Package fakekms serves the two calls of AWS KMS that a signer makes, on loopback, with a delay and a quota.
// It checks no credentials.
package fakekms

import (
	"crypto/ecdsa"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/time/rate"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// KMS is one account in one region.
type KMS struct {
	// Quota limits signatures.
	Quota *rate.Limiter
	// Delay is how many nanoseconds each answer takes.
	Delay atomic.Int64
	// Signed and Throttled count the answers to Sign.
	Signed, Throttled atomic.Int64

	url  string
	keys sync.Map
}

// UseTestCredentials keeps this process, and those that it starts, from any real account's settings and from the
// host's metadata service. It lasts beyond the test, so that parallel ones may call it.
func UseTestCredentials(t testing.TB) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_PROFILE": "", "AWS_REGION": "", "AWS_DEFAULT_REGION": "",
	} {
		must.Do(t, os.Setenv(name, value))
	}
}

// Start serves until the test ends, without a quota.
func Start(t testing.TB) *KMS {
	k := &KMS{Quota: rate.NewLimiter(rate.Inf, 1)}
	server := httptest.NewServer(k)
	t.Cleanup(server.Close)
	k.url = server.URL
	return k
}

// NewKey makes a key under an alias, in place of any that had it.
func (k *KMS) NewKey(alias string) (uri string, address common.Address) {
	private := must.Get(crypto.GenerateKey())
	k.keys.Store("alias/"+alias, private)
	return "awskms:alias/" + alias + "?region=test&endpoint=" + k.url, crypto.PubkeyToAddress(private.PublicKey)
}

// Disable has every call for a key refused, until the function that it returns is called.
func (k *KMS) Disable(alias string) (enable func()) {
	private, _ := k.keys.LoadAndDelete("alias/" + alias)
	return func() { k.keys.Store("alias/"+alias, private) }
}

func (k *KMS) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request struct {
		KeyID                         string `json:"KeyId"`
		Message                       []byte
		MessageType, SigningAlgorithm string
	}
	err := json.NewDecoder(r.Body).Decode(&request)
	time.Sleep(time.Duration(k.Delay.Load()))
	w.Header().Set("Content-Type", "application/x-amz-json-1.1")
	refuse := func(kind string) map[string]any {
		w.WriteHeader(http.StatusBadRequest)
		return map[string]any{"__type": kind, "message": "refused by the emulator"}
	}
	var answer map[string]any
	switch stored, known := k.keys.Load(request.KeyID); {
	case err != nil || !known:
		answer = refuse("NotFoundException")
	case r.Header.Get("X-Amz-Target") == "TrentService.GetPublicKey":
		answer = map[string]any{"KeySpec": "ECC_SECG_P256K1", "KeyUsage": "SIGN_VERIFY", "PublicKey": publicInfo(stored.(*ecdsa.PrivateKey))}
	case r.Header.Get("X-Amz-Target") != "TrentService.Sign" || request.MessageType != "DIGEST" || request.SigningAlgorithm != "ECDSA_SHA_256" || len(request.Message) != common.HashLength:
		answer = refuse("ValidationException")
	case !k.Quota.Allow():
		k.Throttled.Add(1)
		answer = refuse("ThrottlingException")
	default:
		k.Signed.Add(1)
		answer = map[string]any{"Signature": sign(request.Message, stored.(*ecdsa.PrivateKey))}
	}
	_ = json.NewEncoder(w).Encode(answer) // The caller may have given up.
}

func publicInfo(private *ecdsa.PrivateKey) []byte {
	curve, point := must.Get(asn1.Marshal(asn1.ObjectIdentifier{1, 3, 132, 0, 10})), crypto.FromECDSAPub(&private.PublicKey)
	return must.Get(asn1.Marshal(struct {
		Algorithm pkix.AlgorithmIdentifier
		Point     asn1.BitString
	}{
		pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 10045, 2, 1}, Parameters: asn1.RawValue{FullBytes: curve}},
		asn1.BitString{Bytes: point, BitLength: 8 * len(point)},
	}))
}

// sign gives a high s half the time, since KMS promises no low one.
func sign(digest []byte, private *ecdsa.PrivateKey) []byte {
	raw := must.Get(crypto.Sign(digest, private))
	r, s := new(big.Int).SetBytes(raw[:32]), new(big.Int).SetBytes(raw[32:64])
	if rand.IntN(2) == 0 {
		s.Sub(crypto.S256().Params().N, s)
	}
	return must.Get(asn1.Marshal(struct{ R, S *big.Int }{r, s}))
}
