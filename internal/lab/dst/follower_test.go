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
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const followTimeout = time.Second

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
	// announced means that the leader has announced triggers since it last told.
	announced bool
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
	f.told, f.announced = m, false
	f.wake()
}

func (e *executor) look(ask *wire.Look) {
	client := e.chains[e.w.chain(ask.ChainID).index]
	if head, current := client.Head(); current {
		head = head.ToFollow()
		client.kind = quota.Sweep
		client.read(endpoint.Watch, head.BlockRef, follow.LookQueries(ask), 2*followTimeout, func(answers []chain.Answer) {
			if answer := follow.Looked(ask, head, answers); answer != nil {
				e.store.send(&wire.Message{Look: answer})
			}
		})
	}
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

func (f *follower) rest(core *follow.Follower) {
	f.alarm.set(core.Pause())
	f.await(func() bool { return f.nudged })
	if f.announced {
		core.Announce()
	}
	f.nudged, f.announced = false, false
}

func (f *follower) follow(yield func(struct{}) bool) {
	f.yield = yield
	core, last := follow.New(f.chain.Profile, f, f.w.partSizes[int(f.epoch)%len(f.w.partSizes)]), &wire.ChainState{}
	for f.await(func() bool { return f.told != last }) {
		state := f.told
		if core.Tell(state) {
			f.rest(core)
		}
		for last = state; !f.ended && !f.report(core); {
			f.rest(core)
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
		if n := len(seen.Blocks); n > 0 {
			f.w.logf("%s reports blocks %d to %d of chain %d", f.Name, seen.Blocks[0].Ref.Number, seen.Blocks[n-1].Ref.Number, seen.ChainID)
		}
		f.executor.store.send(&wire.Message{Observation: seen})
	}
	return err == nil
}

// fetch holds a ballot, and waits for its result.
func fetch[T, R any](f *follower, ballot *endpoint.Ballot[T, R], serve func(*node, *endpoint.Try) func() (T, bool)) (R, error) {
	return fetchDear(f, ballot, 1, serve)
}

// fetchDear is fetch for a question that weighs as much as several calls.
func fetchDear[T, R any](f *follower, ballot *endpoint.Ballot[T, R], calls int, serve func(*node, *endpoint.Try) func() (T, bool)) (result R, err error) {
	var done bool
	err, f.kind = errNoAnswer, quota.Follow
	hold(f.rpcClient, ballot, calls, f.chain.AgreementTimeout(), serve, func(decided R, ok bool) {
		if done = true; ok {
			result, err = decided, nil
		}
		f.wake()
	})
	f.await(func() bool { return done })
	return result, err
}

func (f *follower) Sole() bool { return len(f.chain.nodes) == 1 }

func (f *follower) Headers(from uint64, last order.BlockRef) []chain.Head {
	if len(f.w.shards) > 1 {
		return nil
	}
	headers := f.set.Headers(from, last)
	f.w.counts["offers of blocks to skip"] += min(len(headers), 1)
	return headers
}

func (f *follower) Go(work func(context.Context, follow.Source)) {
	aside := &follower{rpcClient: f.rpcClient, executor: f.executor, owner: cmp.Or(f.owner, f)}
	var stop func()
	aside.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
		aside.yield = yield
		work(context.Background(), aside)
	})
	f.w.coroutines = append(f.w.coroutines, stop)
	aside.resume()
}

func (f *follower) Together(reads ...func(follow.Source)) {
	left := len(reads) - 1
	for _, read := range reads[1:] {
		f.Go(func(_ context.Context, aside follow.Source) {
			read(aside)
			if left--; !aside.(*follower).ended {
				f.after(0, f.wake)
			}
		})
	}
	reads[0](f)
	f.await(func() bool { return left == 0 })
}

func (f *follower) BlocksSoFar(_ context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, int, error) {
	counted, err := f.blocks(from, count, signers, false)
	f.w.counts["tentative blocks"] += len(counted.Blocks) - counted.Agreed
	return counted.Blocks, counted.Agreed, err
}

func (f *follower) ConfirmBlocks(_ context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, error) {
	counted, err := f.blocks(from, count, signers, true)
	return counted.Blocks, err
}

func (f *follower) blocks(from uint64, count int, signers map[common.Address]bool, strict bool) (endpoint.Counted, error) {
	head, expires := f.set.Newest()
	if expires.IsZero() || from > head.Number {
		return endpoint.Counted{}, errNoAnswer
	}
	last := min(from+uint64(min(count, f.set.MostBlocks(head.Number-from)))-1, head.Number)
	others := f.w.othersKeys()
	for signer := range signers {
		if _, another := others[signer]; another {
			others = nil
		}
	}
	ballot := f.set.Blocks(from, last, strict, f.clock())
	return fetchDear(f, ballot, f.callsFor(from, last), func(n *node, _ *endpoint.Try) func() ([]endpoint.Block, bool) {
		var list []endpoint.Block
		for _, b := range n.blocks(from, last, signers, others) {
			b.Load = n.falseLoad(b.Load)
			list = append(list, endpoint.Block{Block: b})
		}
		return func() ([]endpoint.Block, bool) {
			return list, len(list) > 0 && !f.failsBlocks && !f.w.chance(f.w.rates.failedBlocks)
		}
	})
}

// callsFor returns what some blocks cost. Behind a quota ethrpc picks our receipts. This does so only where whole blocks would take a third of it.
func (f *follower) callsFor(from, last uint64) (calls int) {
	starved := func(span time.Duration) bool {
		return slices.ContainsFunc(f.links, func(l *rpcLink) bool { return l.Budget.Starved(span) })
	}
	if !starved(f.chain.BlockTime / 3) {
		return receiptsCalls * int(last+1-from)
	}
	for b := f.chain.head.ancestor(last); b != nil && b.Number >= from; b = b.parent {
		picks := false
		for _, l := range f.links {
			l.Budget.Followed(len(b.receipts))
			picks = l.Budget.ChoosePicking(f.chain.BlockTime) || picks
		}
		if setsPrice := b.Number == last && !starved(f.chain.BlockTime); picks && !setsPrice {
			calls += 1 + len(b.receipts)
		} else {
			calls += receiptsCalls
		}
	}
	return max(calls, 1)
}

func (f *follower) Read(_ context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	follow.AddUpdates(queries, &f.w.policy)
	whole, merge := f.chain.source.fetch(f.w, f.executor.host, queries)
	if whole == nil {
		return merge(nil)
	}
	timeout := followTimeout
	if len(queries) > 0 && queries[0].Kind == chain.Nonce && f.chain.nodes[0].quota != nil { // An executor gives accounts that long, and a quota may need it.
		timeout = f.chain.AgreementTimeout()
	}
	return merge(f.awaitRead(endpoint.Watch, at, whole, timeout))
}

func (f *follower) Confirm(_ context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	return f.awaitRead(endpoint.Confirm, at, queries, f.chain.AgreementTimeout())
}

func (f *follower) awaitRead(purpose endpoint.Purpose, at order.BlockRef, queries []chain.Query, timeout time.Duration) []chain.Answer {
	result, done := make([]chain.Answer, len(queries)), false
	f.kind = quota.Follow
	f.read(purpose, at, queries, timeout, func(answers []chain.Answer) {
		result, done = answers, true
		f.wake()
	})
	f.await(func() bool { return done })
	return result
}

func (f *follower) Try(at order.BlockRef, queries []chain.Query) <-chan []chain.Answer {
	result := make(chan []chain.Answer, 1)
	follow.AddUpdates(queries, &f.w.policy)
	if whole, merge := f.chain.source.fetch(f.w, f.executor.host, queries); whole == nil {
		result <- merge(nil)
	} else {
		f.kind = quota.Sweep
		f.read(endpoint.Watch, at, whole, follow.ProbesTimeout, func(answers []chain.Answer) { result <- merge(answers) })
	}
	return result
}

func (f *follower) Finalized(context.Context) (order.BlockRef, error) {
	return fetch(f, f.set.Final(f.clock()), func(n *node, try *endpoint.Try) func() (struct{}, bool) {
		final := n.final
		if n.lie == earlyFinality {
			final = n.head
		}
		return func() (struct{}, bool) {
			for _, number := range f.set.Finalizes(try.Endpoint, final.BlockRef) {
				try.HoldsFinal(final.ancestor(number).BlockRef)
			}
			return struct{}{}, true
		}
	})
}

func (f *follower) Nonces(_ context.Context, signers []common.Address, thorough bool) (chain.Pools, error) {
	f.w.counts[poolReads]++
	return fetch(f, f.set.Nonces(thorough, f.clock()), func(n *node, try *endpoint.Try) func() ([]order.Nonce, bool) {
		var list []order.Nonce
		for _, signer := range signers {
			list = append(list, n.reportedPending(keyOf(signer)))
		}
		lied := n.lie == everyNonce
		return func() ([]order.Nonce, bool) {
			if lied {
				try.Refute(failedCanary, f.clock())
			}
			return list, !lied
		}
	})
}

func (f *follower) OutsideTxs(_ context.Context, block order.BlockRef, hashes []common.Hash) ([]wire.OutsideTx, error) {
	return fetch(f, f.set.OutsideTxs(block, f.clock()), func(n *node, _ *endpoint.Try) func() ([]wire.OutsideTx, bool) {
		var outsideTxs []wire.OutsideTx
		for _, hash := range hashes {
			tx := f.chain.transactions[hash]
			outsideTxs = append(outsideTxs, wire.OutsideTx{Hash: hash, Nonce: tx.nonce, Call: tx.call, Mark: tx.mark()})
		}
		has := n.has(block)
		return func() ([]wire.OutsideTx, bool) { return outsideTxs, has }
	})
}
