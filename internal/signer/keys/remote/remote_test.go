package remote

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/time/rate"

	"github.com/kestrel-perps/kestrel/internal/lab/fakekms"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

func digests(count int) (all []common.Hash) {
	for i := range count {
		all = append(all, common.Hash{1, byte(i), byte(i >> 8)})
	}
	return all
}

func expectSigned(t *testing.T, address common.Address, digests []common.Hash, signatures []keys.Signature) {
	t.Helper()
	for i, signature := range signatures {
		r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64])
		if signer := crypto.PubkeyToAddress(*must.Get(crypto.SigToPub(digests[i][:], signature[:]))); signer != address || !crypto.ValidateSignatureValues(signature[64], r, s, true) {
			t.Fatalf("signature %d is %x, by %s", i, signature, signer)
		}
	}
}

func startKMS(t *testing.T) (*fakekms.KMS, *Stores) {
	fakekms.UseTestCredentials(t)
	return fakekms.Start(t), &Stores{MaxCheckAge: time.Minute}
}

func TestKMSGivesSignaturesThatAChainTakesHoweverItThrottles(t *testing.T) {
	kms, stores := startKMS(t)
	uri, address := kms.NewKey("lane")
	key := must.Get(stores.Open(t.Context(), uri))
	kms.Quota.SetLimit(200)
	signatures, err := key.Sign(t.Context(), digests(64))
	if err != nil || key.Address != address || len(signatures) != 64 || kms.Signed.Load() != 64 {
		t.Fatalf("got %d signatures for %d calls, and %v", len(signatures), kms.Signed.Load(), err)
	}
	expectSigned(t, address, digests(64), signatures)
}

func TestAnotherKeysSignatureIsRefused(t *testing.T) {
	kms, stores := startKMS(t)
	uri, address := kms.NewKey("lane")
	key := must.Get(stores.Open(t.Context(), uri))
	kms.NewKey("lane")
	if signatures, err := key.Sign(t.Context(), digests(3)); len(signatures) > 0 || err == nil || !strings.Contains(err.Error(), "not "+address.Hex()) {
		t.Errorf("got %d signatures, and %v", len(signatures), err)
	}
	huge := new(big.Int).Lsh(big.NewInt(1), 300)
	for _, pair := range [][2]*big.Int{{huge, huge}, {new(big.Int), new(big.Int)}, {big.NewInt(-1), big.NewInt(1)}} {
		if _, err := complete(common.Hash{1}, pair[0], pair[1], address); err == nil {
			t.Errorf("%v passes", pair)
		}
	}
}

func TestAURIsMistakeIsNamed(t *testing.T) {
	kms, stores := startKMS(t)
	uri, _ := kms.NewKey("lane")
	for uri, want := range map[string]string{
		"gcpkms:key": "starts with awskms: or pkcs11:",
		strings.Replace(uri, "region", "regoin", 1):   `"regoin"`,
		strings.Replace(uri, "region=test&", "", 1):   "add ?region=",
		strings.Replace(uri, "alias/lane", "", 1):     "where KEY is",
		strings.Replace(uri, "lane", "no-such", 1):    "NotFoundException",
		strings.Replace(uri, "alias/", "//alias/", 1): "where KEY is",
	} {
		if _, err := stores.Open(t.Context(), uri); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", uri, err, want)
		}
	}
}

// scripted is a device on the test's clock.
type scripted struct {
	delay  time.Duration
	quota  *rate.Limiter
	broken common.Hash
	asked  func(common.Hash)
}

var scriptedKey = must.Get(crypto.GenerateKey())

func (scripted) public(context.Context) ([]byte, error) { return nil, errors.ErrUnsupported }

func (d scripted) sign(_ context.Context, digest common.Hash) (r, s *big.Int, err error) {
	if d.asked != nil {
		d.asked(digest)
	}
	switch time.Sleep(d.delay); {
	case digest == d.broken:
		return nil, nil, errors.New("it is broken")
	case d.quota != nil && !d.quota.Allow():
		return nil, nil, keys.ErrThrottled
	}
	raw := must.Get(crypto.Sign(digest[:], scriptedKey))
	return new(big.Int).SetBytes(raw[:32]), new(big.Int).SetBytes(raw[32:64]), nil
}

const checkAge = 500 * time.Millisecond

func (d scripted) key(limit float64) *Key {
	return &Key{Address: crypto.PubkeyToAddress(scriptedKey.PublicKey), device: d, queue: &queue{limit: limit, most: limit}, useful: checkAge}
}

func TestABatchGetsWhatCanBeSignedWhileItsCheckIsFresh(t *testing.T) {
	all := digests(100)
	for name, c := range map[string]struct {
		device      scripted
		least, most int
		failure     string
	}{
		"a quick store":       {device: scripted{delay: time.Millisecond}, least: 100, most: 100},
		"two rounds in time":  {device: scripted{delay: 100 * time.Millisecond}, least: 32, most: 32},
		"one round in time":   {device: scripted{delay: 300 * time.Millisecond}, least: 16, most: 16},
		"a store that hangs":  {device: scripted{delay: time.Minute}, failure: "did not sign within"},
		"a small quota":       {device: scripted{delay: time.Millisecond, quota: rate.NewLimiter(100, 1)}, least: 5, most: 16},
		"no quota left":       {device: scripted{delay: time.Millisecond, quota: rate.NewLimiter(0, 0)}, failure: "throttling"},
		"one call that fails": {device: scripted{delay: time.Millisecond, broken: all[40]}, least: 40, most: 40},
		"the first fails":     {device: scripted{delay: time.Millisecond, broken: all[0]}, failure: "broken"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				var tried sync.Map
				c.device.asked = func(digest common.Hash) {
					// Later calls only fill gaps, of which the first round of 16 may leave many.
					if _, again := tried.LoadOrStore(digest, true); !again && time.Since(began) > checkAge/4 {
						t.Errorf("a digest was begun after %s", time.Since(began))
					}
				}
				key := c.device.key(16)
				signatures, err := key.Sign(t.Context(), all)
				if n := len(signatures); n < c.least || n > c.most || (err != nil) != (c.failure != "") || err != nil && !strings.Contains(err.Error(), c.failure) || time.Since(began) >= checkAge {
					t.Errorf("got %d signatures and %v, after %s", n, err, time.Since(began))
				}
				expectSigned(t, key.Address, all, signatures)
				time.Sleep(time.Hour) // Calls that were given up end.
			})
		})
	}
}

func TestAQuotaGoesByPriorityAndThenEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := scripted{delay: 10 * time.Millisecond}.key(1)
		requests := []struct {
			priority order.Priority
			count    int
		}{{order.Low, 50}, {order.Normal, 50}, {order.Normal, 50}, {order.Urgent, 4}}
		got := make([]int, len(requests))
		var running sync.WaitGroup
		for i, r := range requests {
			running.Go(func() {
				signatures, _ := key.Sign(keys.WithPriority(t.Context(), r.priority), digests(r.count))
				got[i] = len(signatures)
			})
			synctest.Wait()
		}
		// There is time for 13 calls, and the first had begun before the others came.
		if running.Wait(); !slices.Equal(got, []int{1, 4, 4, 4}) {
			t.Errorf("they got %v", got)
		}
	})
}

// pointless is a key whose store fails at once, or hangs.
type pointless struct {
	device
	hangs bool
}

func (p pointless) public(ctx context.Context) ([]byte, error) {
	if p.hangs {
		<-ctx.Done()
	}
	return nil, errors.New("no point")
}

func TestAKeyThatHangsHoldsUpNoOtherOfItsStore(t *testing.T) {
	store := new(queue)
	hung, other := &Key{device: pointless{hangs: true}, queue: store}, &Key{device: pointless{}, queue: store}
	if first := <-ReadAddresses(t.Context(), []*Key{hung, other}); first.Key != other {
		t.Error("it waited until the hanging read timed out")
	}
}
