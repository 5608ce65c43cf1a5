package dst

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	followPoll    = 100 * time.Millisecond
	followTimeout = time.Second
)

var errNoAnswer = errors.New("no answer")

// ballast is of no lane. It gives a small part the weight of a full one, which ends its log entry.
var ballast = wire.Receipt{Revert: strings.Repeat("x", 32<<10)}

// follower runs a production follower as a coroutine, so that the world moves on during each of
// its blocking reads. It is that follower's follow.Source.
type follower struct {
	*rpcClient
	executor *executor
	epoch    order.Epoch
	told     *wire.ChainState
	nudged   bool
	alarm    alarm
	resume   func() (struct{}, bool)
	yield    func(struct{}) bool
	ended    bool
	// owner is set in one that does work for it in the background.
	owner *follower
}

func (e *executor) chainState(m *wire.ChainState) {
	index := e.w.chain(m.Chain.ID).index
	f := e.followers[index]
	if f == nil || f.epoch != m.Chain.Epoch {
		if e.followers[index] = nil; m.Chain.Follower != e.Name {
			return
		}
		f = &follower{rpcClient: e.chains[index], executor: e, epoch: m.Chain.Epoch}
		f.alarm = alarm{owner: e.process, ring: f.nudge}
		var stop func()
		f.resume, stop = iter.Pull(f.follow)
		e.followers[index], e.w.coroutines = f, append(e.w.coroutines, stop)
	}
	f.told = m
	f.wake()
}

func (f *follower) wake() {
	if f.executor.followers[f.chain.index] == cmp.Or(f.owner, f) {
		f.resume()
	}
}

func (f *follower) nudge() {
	f.nudged = true
	f.wake()
}

// await returns false if the run ends first.
func (f *follower) await(done func() bool) bool {
	for !f.ended && !done() {
		f.ended = !f.yield(struct{}{})
	}
	return !f.ended
}

func (f *follower) rest() {
	f.alarm.set(followPoll)
	f.await(func() bool { return f.nudged })
	f.nudged = false
}

func (f *follower) follow(yield func(struct{}) bool) {
	f.yield = yield
	core, last := follow.New(f.chain.Profile, f, f.w.partSizes[int(f.epoch)%len(f.w.partSizes)]), &wire.ChainState{}
	for f.await(func() bool { return f.told != last }) {
		state := f.told
		if core.Tell(state); state.Chain.Cursor == last.Chain.Cursor && state.Next == last.Next {
			f.rest()
		}
		for last = state; !f.ended && !f.report(core); {
			f.rest()
		}
	}
}

func (f *follower) report(core *follow.Follower) bool {
	head, current := f.Head()
	if !current || !core.Due(head, f.monotonic()) {
		return false
	}
	seen, err := core.Observe(context.Background(), head, f.monotonic())
	if err == nil && !f.ended {
		for i := range seen.Blocks {
			if b := &seen.Blocks[i]; b.More {
				b.Receipts = append(slices.Clip(b.Receipts), ballast)
			}
		}
		f.executor.store.send(&wire.Message{Observation: seen})
	}
	return err == nil
}

// fetch makes one call, which serve answers on the chain's side.
func fetch[T any](f *follower, serve func() (T, bool)) (result T, err error) {
	var served T
	var found, done bool
	err = errNoAnswer
	f.call(followTimeout, f.w.rates.hungRead, func() { served, found = serve() }, func(answered bool) {
		if done = true; answered && found {
			result, err = served, nil
		}
		f.wake()
	})
	f.await(func() bool { return done })
	return result, err
}

func (f *follower) Sole() bool { return len(f.chain.nodes) == 1 }

func (f *follower) Go(work func(context.Context, follow.Source)) {
	aside := &follower{rpcClient: f.rpcClient, executor: f.executor, owner: f}
	var stop func()
	aside.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
		aside.yield = yield
		work(context.Background(), aside)
	})
	f.w.coroutines = append(f.w.coroutines, stop)
	aside.resume()
}

func (f *follower) BlocksSoFar(_ context.Context, from uint64, count int, signers map[common.Address]bool) (blocks []wire.Block, agreed int, err error) {
	blocks, err = fetch(f, func() (blocks []wire.Block, ok bool) {
		blocks, agreed, ok = f.serveBlocksSoFar(from, count, signers)
		return blocks, ok
	})
	return blocks, agreed, err
}

func (f *follower) ConfirmBlocks(_ context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, error) {
	return fetch(f, func() ([]wire.Block, bool) { return f.serveConfirmBlocks(from, count, signers) })
}

func (f *follower) Read(_ context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	return f.read(at, queries, f.serveRead)
}

func (f *follower) Confirm(_ context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	return f.read(at, queries, f.serveConfirm)
}

// read may answer for nonces from a later block, as anvil does.
func (f *follower) read(at order.BlockRef, queries []chain.Query, serve func(order.BlockRef, []chain.Query) []chain.Answer) []chain.Answer {
	answers, err := fetch(f, func() ([]chain.Answer, bool) {
		if c := f.chain; queries[0].Kind == chain.Nonce && f.w.chance(f.w.rates.earlyNonce) && c.head.descendsFrom(c.blocks[at.Hash]) {
			at = c.head.BlockRef
		}
		return serve(at, queries), true
	})
	if err != nil {
		return make([]chain.Answer, len(queries))
	}
	return answers
}

func (f *follower) Try(at order.BlockRef, queries []chain.Query) <-chan []chain.Answer {
	var served []chain.Answer
	answers := make(chan []chain.Answer, 1)
	f.call(follow.ProbesTimeout, f.w.rates.hungRead, func() { served = f.serveRead(at, queries) }, func(answered bool) {
		if answered {
			answers <- served
		} else {
			answers <- make([]chain.Answer, len(queries))
		}
	})
	return answers
}

func (f *follower) Finalized(context.Context) (order.BlockRef, error) {
	return fetch(f, f.serveFinalized)
}

func (f *follower) Nonces(_ context.Context, signers []common.Address) ([]chain.Nonces, error) {
	return fetch(f, func() ([]chain.Nonces, bool) { return f.serveNonces(signers) })
}

func (f *follower) OutsideTxs(_ context.Context, block order.BlockRef, hashes []common.Hash) ([]wire.OutsideTx, error) {
	return fetch(f, func() ([]wire.OutsideTx, bool) { return f.serveOutsideTxs(block, hashes) })
}
