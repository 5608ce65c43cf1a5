package ethrpc

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var (
	testKey, _ = crypto.ToECDSA(crypto.Keccak256([]byte("chain test")))
	testSigner = crypto.PubkeyToAddress(testKey.PublicKey)
)

// running is a started client with what it has logged and announced.
type running struct {
	*Client
	registry *prometheus.Registry
	logged   lockedBuffer
	onHeads  atomic.Int64
	raised   *warning.Board
}

type lockedBuffer struct {
	mu  sync.Mutex
	buf bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buf.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buf.String()
}

func start(t testing.TB, profile chain.Profile, urls ...string) *running {
	r := &running{registry: prometheus.NewRegistry(), raised: warning.NewBoard(nil)}
	log := slog.New(slog.NewTextHandler(&r.logged, &slog.HandlerOptions{Level: slog.LevelDebug}))
	r.Client = New(profile, urls, log, r.registry, func() { r.onHeads.Add(1) })
	r.WarnOn(r.raised)
	var done sync.WaitGroup
	done.Go(func() { r.Run(t.Context()) })
	t.Cleanup(done.Wait)
	return r
}

func profileOf(chainID uint64) chain.Profile {
	profile, _, _ := chain.DefaultProfile(chainID)
	if chainID == scriptedID {
		profile.Idling = chain.Idles
	}
	return profile
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never true: %s", what)
		}
	}
}

// headAt waits until the client's head has a number.
func (r *running) headAt(t testing.TB, number uint64) (head chain.Head) {
	t.Helper()
	eventually(t, "the head arrives", func() (ok bool) {
		head, ok = r.Current()
		return ok && head.Number == number
	})
	return head
}

// Blocks takes agreed and tentative blocks alike.
func (r *running) Blocks(ctx context.Context, from uint64, count int, signers map[common.Address]bool, shards *Shards) ([]wire.Block, error) {
	blocks, _, err := r.BlocksSoFar(ctx, from, count, signers, shards)
	return blocks, err
}

// holds evaluates a condition on endpoint i under the client's lock.
func (r *running) holds(i int, condition func(*remote) bool) func() bool {
	return func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return condition(r.remotes[i])
	}
}

func (r *running) isWell(i int) func() bool {
	return r.holds(i, func(e *remote) bool { return r.set.Well(e.Endpoint, time.Now()) })
}
