package follow

import (
	"context"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// accountsPeriod is how often the signers' accounts are looked at. The ledger counts nonces and fees in between.
	accountsPeriod = 2 * time.Second
	// explainedPeriod is how often they are read although our fees explain their fingerprint. It does not
	// show a nonce that was used by an authorization which left the account's code as it was.
	explainedPeriod = 20 * time.Second
)

// accounts is what is known of the signers' accounts. It changes only with an observation that is reported.
type accounts struct {
	// They were last looked at at lookedAt, in the block of, and all read at readAt.
	lookedAt, readAt time.Duration
	of               order.BlockRef
	// expected is their fingerprint of then, less the fees that have been reported since. It is zero if it is not known.
	expected uint256.Int
	// unexplained means that the last look found another.
	unexplained bool
}

// look is one look at the accounts. whole means that it reads them, and not only their fingerprint.
type look struct {
	whole       bool
	fingerprint uint256.Int
}

func (a *accounts) debit(blocks []wire.Block) {
	for i := 0; i < len(blocks) && !a.expected.IsZero(); i++ {
		for k := range blocks[i].Receipts {
			a.expected.Sub(&a.expected, &blocks[i].Receipts[k].Fee)
		}
	}
}

// take notes a look at the state after the blocks that have been debited.
func (a *accounts) take(l *look, seen *wire.Observation, signers int, now time.Duration) {
	switch a.lookedAt, a.of, a.unexplained = now, seen.At, false; {
	case !l.whole:
		a.unexplained = l.fingerprint != a.expected
	case len(seen.Accounts) == signers:
		a.expected, a.readAt = l.fingerprint, now
	default:
		*a = accounts{lookedAt: now}
	}
}

// wantsPools reports whether the leader asks for pending nonces, and whether it waits for them.
func (f *Follower) wantsPools() (wanted, urgent bool) {
	urgent = f.state.Compare || len(f.state.Unstarted) > 0
	return urgent || f.state.Pools, urgent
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
	return &look{whole: pools || a.unexplained || a.expected.IsZero() || now-a.readAt >= explainedPeriod}
}

// readAccounts leaves out whatever it cannot read.
func (f *Follower) readAccounts(ctx context.Context, source Source, l *look, seen *wire.Observation) {
	signers := f.state.Signers
	var queries []chain.Query
	for i := 0; l.whole && i < len(signers); i++ {
		queries = append(queries, chain.Query{Kind: chain.Nonce, From: signers[i]}, chain.Query{Kind: chain.Balance, From: signers[i]})
	}
	answers := source.Read(ctx, seen.At, append(queries, chain.Query{Kind: chain.Fingerprint, Accounts: signers}))
	if l.fingerprint = answers[len(queries)].Number; !l.whole {
		return
	}
	var everywhere []chain.Nonces
	if pools, _ := f.wantsPools(); pools {
		everywhere, _ = source.Nonces(ctx, signers) // Without them, nothing is compared or started this time.
	}
	for i, signer := range signers {
		nonce, balance := &answers[2*i], &answers[2*i+1]
		if nonce.Status != chain.Answered || balance.Status != chain.Answered {
			continue
		}
		account := wire.Account{Signer: signer, Nonce: order.Nonce(nonce.Number.Uint64()), Balance: balance.Number}
		if everywhere != nil {
			account.Pending = everywhere[i].Highest
			account.Quiet = everywhere[i] == chain.Nonces{Lowest: account.Nonce, Highest: account.Nonce}
		}
		seen.Accounts = append(seen.Accounts, account)
	}
	seen.Pools = everywhere != nil
	seen.Compared = f.state.Compare && seen.Pools && len(seen.Accounts) == len(signers)
}
