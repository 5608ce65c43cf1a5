package follow

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// accountsPeriod is how often the signers' accounts are looked at. The ledger counts nonces and fees in between.
	accountsPeriod = 2 * time.Second
	// spotPeriod is how often endpoints are compared on their fingerprint, and on one account in turn.
	spotPeriod = 20 * time.Second
)

// accounts is the last look at the signers' accounts, which was at lookedAt, in the block of.
type accounts struct {
	lookedAt time.Duration
	of       order.BlockRef
	// found is their fingerprint, until it has been held against the ledger's. It is nil if they were read instead.
	found *wire.Fingerprint
	// unexplained means that the two differ, so each account must be read.
	unexplained bool
	// There have been so many spot checks, the last at spottedAt.
	spots     int
	spottedAt time.Duration
}

func (a *accounts) tell(state *wire.ChainState) {
	if a.found != nil && state.Chain.Cursor == a.of {
		a.unexplained = *a.found != state.Accounts
	}
	a.found = nil
}

// look is one look at the accounts. It reads some, which are all if whole is set, and otherwise their fingerprint too.
type look struct {
	some        []common.Address
	whole       bool
	fingerprint wire.Fingerprint
}

// needsRead reports whether there is a look, and one that the fingerprint of skipped blocks does not answer.
func (l *look) needsRead(skipping bool) bool { return l != nil && (len(l.some) > 0 || !skipping) }

func (a *accounts) take(l *look, at order.BlockRef, now time.Duration) {
	a.lookedAt, a.of, a.unexplained = now, at, false
	if l.whole {
		return
	}
	a.found = &l.fingerprint
	if len(l.some) > 0 {
		a.spots, a.spottedAt = a.spots+1, now
	}
}

// wantsPools reports whether the leader asks for pending nonces, and whether it waits for them.
func (f *Follower) wantsPools() (wanted, urgent bool) {
	urgent = f.state.Compare || len(f.state.Unstarted) > 0
	return urgent || f.state.Pools, urgent
}

// needsEveryPool reports whether transactions may be pending that the journal does not hold. An address's
// all go to one endpoint, so no other need show them.
func (f *Follower) needsEveryPool() bool {
	return !f.state.Intact || f.state.Pools || len(f.state.Unstarted) > 0
}

// nextLook returns nil unless a look at the accounts is due. On a chain that may be idle, such as a
// developer's, a balance can change without a block.
func (f *Follower) nextLook(head chain.Head, now time.Duration) *look {
	a := &f.accounts
	pools, urgent := f.wantsPools()
	mayDiffer := head.BlockRef != a.of || !f.profile.EmptyBlocks || pools
	if len(f.state.Signers) == 0 || !urgent && !a.unexplained && (!mayDiffer || now-a.lookedAt < accountsPeriod) {
		return nil
	}
	switch signers := f.state.Signers; {
	case pools || a.unexplained || f.state.Accounts.Nonces.IsZero():
		return &look{some: signers, whole: true}
	case now-a.spottedAt >= spotPeriod:
		return &look{some: signers[a.spots%len(signers):][:1]}
	}
	return &look{}
}

// readAccounts leaves out whatever it cannot read.
func (f *Follower) readAccounts(ctx context.Context, source Source, l *look, seen *wire.Observation) {
	signers, spot := l.some, !l.whole && len(l.some) > 0
	var queries []chain.Query
	for _, signer := range signers {
		queries = append(queries, chain.Query{Kind: chain.Nonce, From: signer, Decisive: spot}, chain.Query{Kind: chain.Balance, From: signer, Decisive: true})
	}
	if !l.whole {
		queries = append(queries, chain.Query{Kind: chain.Fingerprint, Accounts: f.state.Signers, Decisive: spot})
	}
	var answers []chain.Answer
	var everywhere chain.Pools
	reads := []func(Source){func(source Source) { answers = source.Read(ctx, seen.At, queries) }}
	if pools, _ := f.wantsPools(); pools {
		reads = append(reads, func(source Source) {
			everywhere, _ = source.Nonces(ctx, signers, f.needsEveryPool()) // Without them, nothing is compared or started this time.
		})
	}
	source.Together(reads...)
	l.fingerprint = answers[len(answers)-1].Fingerprint()
	for i, signer := range signers {
		nonce, balance := &answers[2*i], &answers[2*i+1]
		if nonce.Status != chain.Answered || balance.Status != chain.Answered {
			continue
		}
		account := wire.Account{Signer: signer, Nonce: order.Nonce(nonce.Number.Uint64()), Balance: balance.Number, Lone: balance.Short}
		if everywhere.Highest != nil {
			account.Pending = everywhere.Highest[i]
			account.Unseconded = account.Pending - everywhere.Seconded[i]
			account.Quiet = everywhere.Seconded[i] == account.Nonce
		}
		seen.Accounts = append(seen.Accounts, account)
	}
	seen.Pools, seen.Unheard = everywhere.Highest != nil, everywhere.Unheard
	seen.Compared = f.state.Compare && seen.Pools && len(seen.Accounts) == len(signers)
}

func nonceQueries(signers []common.Address) []chain.Query {
	queries := make([]chain.Query, len(signers))
	for i, signer := range signers {
		queries[i] = chain.Query{Kind: chain.Nonce, From: signer}
	}
	return queries
}

func slotsOf(chainID uint64, signers []common.Address, nonces []chain.Answer) (slots []order.Slot) {
	for i, answer := range nonces {
		if answer.Status == chain.Answered {
			slots = append(slots, order.Slot{Lane: order.LaneID{ChainID: chainID, Signer: signers[i]}, Nonce: order.Nonce(answer.Number.Uint64())})
		}
	}
	return slots
}
