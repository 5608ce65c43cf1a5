package pool

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

var errSequencerBusy = errors.New("sequencer temporarily not available")

// Fate is what a fault does to a transaction that the pool would have kept.
type Fate int

// The fates.
const (
	Keep      Fate = iota
	Drop           // acknowledge it and forget it
	DropKnown      // and call it "already known" from then on
)

// Result is what became of a transaction, and what its sender is told.
type Result struct {
	Verdict history.Verdict
	Err     error
	// Wait, if set, brings the answer later: a sequencer has parked the transaction behind a gap.
	Wait <-chan error
}

// Add offers the pool a transaction that has passed Decode. endpoint is the bit of the endpoint that it came by.
func (p *Pool) Add(tx *Tx, endpoint uint64, fate Fate, now int64) Result {
	if pooled := p.find(tx); pooled != nil {
		pooled.seenBy |= endpoint
		return p.again(pooled)
	}
	if p.ghosts.Contains(tx.Hash) {
		return Result{Verdict: history.Dropped, Err: txpool.ErrAlreadyKnown}
	}
	p.arrivals++
	tx.arrival, tx.seenBy, tx.notBefore = p.arrivals, endpoint, p.terms.Number+p.rand.Uint64N(p.rules.InclusionBlocks)

	s := p.sender(tx.From)
	if err := p.check(s, tx); err != nil {
		p.rememberRival(tx)
		return Result{Verdict: history.Refused, Err: err}
	}
	// geth gives a delegated sender one transaction in flight, and by default acknowledges the rest all the same.
	if s.delegated && !p.rules.Sequencer && tx.Nonce != s.nonce && tx.Nonce >= s.nextNonce() {
		fate = max(fate, Drop)
	}
	if fate = max(fate, p.aimedFate(tx)); fate != Keep {
		if fate == DropKnown {
			p.ghosts.Add(tx.Hash, struct{}{})
		}
		p.rememberRival(tx)
		return Result{Verdict: history.Dropped}
	}

	tx.enteredAt = now
	p.insert(s, tx)
	p.advance(s, now)
	p.trimGapped(s, p.rules.GappedPerSender)
	p.settle(now, s)
	switch {
	case !tx.pooled && p.rules.Sequencer:
		return Result{Verdict: history.Refused, Err: p.outOfOrder(tx)}
	case !tx.pooled:
		return Result{Verdict: history.Dropped}
	case p.rules.Sequencer && tx.Nonce >= s.nextNonce():
		return Result{Verdict: history.Pooled, Wait: tx.wait()}
	}
	return Result{Verdict: history.Pooled}
}

// again answers a repeat of bytes that the pool holds.
func (p *Pool) again(tx *Tx) Result {
	result := Result{Verdict: history.Known}
	switch s := p.bySender[tx.From]; {
	case !p.rules.Sequencer:
		result.Err = txpool.ErrAlreadyKnown
	case tx.Nonce >= s.nextNonce():
		result.Wait = tx.wait()
	case p.rules.Auction:
		result.Err = txpool.ErrAlreadyKnown
	case tx.Nonce < s.sequenced():
		result.Err = p.outOfOrder(tx)
	}
	return result
}

// sequenced is the first nonce that a sequencer has not committed to.
func (s *sender) sequenced() uint64 { return s.nonce + uint64(s.includable) }

// outOfOrder is a sequencer's refusal of a nonce that is not the next.
func (p *Pool) outOfOrder(tx *Tx) error {
	next, reason := p.bySender[tx.From].sequenced(), errSequencerBusy
	switch {
	case tx.Nonce < next:
		reason = core.ErrNonceTooLow
	case tx.Nonce > next:
		reason = core.ErrNonceTooHigh
	}
	return fmt.Errorf("%w: address %v, tx: %d state: %d", reason, tx.From, tx.Nonce, next)
}

func (p *Pool) check(s *sender, tx *Tx) error {
	if p.rules.Sequencer {
		if err := p.checkSequenced(s, tx); err != nil {
			return err
		}
	}
	if tx.Nonce < s.nonce {
		return fmt.Errorf("%w: next nonce %d, tx nonce %d", core.ErrNonceTooLow, s.nonce, tx.Nonce)
	}
	var pending *Tx
	old := s.at(tx.Nonce)
	if tx.Nonce < s.nextNonce() {
		pending = old
	}
	if err := s.checkFunds(tx, pending); err != nil {
		return err
	}
	if old != nil && !p.rules.firstCome() && !tx.outbids(old, replacementPercent) {
		return txpool.ErrReplaceUnderpriced
	}
	return nil
}

func (p *Pool) checkSequenced(s *sender, tx *Tx) error {
	switch {
	case tx.FeeCap < p.terms.BaseFee:
		return fmt.Errorf("%w: address %v, maxFeePerGas: %d baseFee: %d", core.ErrFeeCapTooLow, tx.From, tx.FeeCap, p.terms.BaseFee)
	case tx.Nonce < s.nonce, tx.Nonce < s.sequenced() && !p.rules.Auction:
		return p.outOfOrder(tx)
	case !tx.Pays(p.terms):
		return fmt.Errorf("%w: gas tip cap %d, minimum needed %d", txpool.ErrTxGasPriceTooLow, tx.EffectiveTip(p.terms.BaseFee), p.terms.TipFloor)
	case p.pending >= p.rules.Size:
		return errSequencerBusy
	}
	return nil
}

// checkFunds requires the balance to cover tx and all that is pending, less the pending transaction that it replaces.
func (s *sender) checkFunds(tx, replaced *Tx) error {
	over := func(need *uint256.Int) string { return new(uint256.Int).Sub(need, &s.balance).Dec() }
	if tx.cost.Gt(&s.balance) {
		return fmt.Errorf("%w: balance %v, tx cost %v, overshot %v", core.ErrInsufficientFunds, &s.balance, &tx.cost, over(&tx.cost))
	}
	added, label := tx.cost, "tx cost"
	if replaced != nil {
		added.Sub(&added, &replaced.cost)
		label = "tx bumped"
	}
	if need := new(uint256.Int).Add(&s.cost, &added); need.Gt(&s.balance) {
		return fmt.Errorf("%w: balance %v, queued cost %v, %s %v, overshot %v", core.ErrInsufficientFunds, &s.balance, &s.cost, label, added.Dec(), over(need))
	}
	return nil
}

func (p *Pool) insert(s *sender, tx *Tx) {
	p.enter(tx)
	s.misfit = s.misfit || !tx.fits(p.terms)
	if tx.Nonce < s.nextNonce() {
		i := int(tx.Nonce - s.nonce)
		old := s.pending[i]
		p.evict(old)
		s.cost.Add(s.cost.Sub(&s.cost, &old.cost), &tx.cost)
		s.pending[i] = tx
		s.recheckFrom(i)
	} else if i, found := s.findGapped(tx.Nonce); found {
		p.evict(s.gapped[i])
		s.gapped[i] = tx
	} else {
		s.gapped = slices.Insert(s.gapped, i, tx)
	}
}

// Expire refuses a transaction that is still parked behind a gap, and so answers every Wait for it.
func (p *Pool) Expire(tx *Tx) {
	parked := p.find(tx)
	if parked == nil || len(parked.waiters) == 0 {
		return
	}
	s := p.bySender[tx.From]
	s.gapped = p.filter(s.gapped, func(other *Tx) bool { return other != parked })
}

// Abandon forgets a transaction that has waited too long, and so leaves a gap ahead of its sender's later ones.
func (p *Pool) Abandon(tx *Tx, now int64) {
	if own := p.find(tx); own != nil {
		own.abandoned, p.bySender[tx.From].misfit = true, true
		p.Reset(p.state, p.terms, nil, nil, now)
	}
}

// Withdraw has an endpoint forget what it holds at a nonce. That leaves the pool, unless another endpoint has seen it.
func (p *Pool) Withdraw(from common.Address, nonce, endpoint uint64, now int64) {
	s := p.bySender[from]
	if s == nil || s.at(nonce) == nil {
		return
	}
	held := s.at(nonce)
	held.seenBy &^= endpoint
	if held.seenBy == 0 {
		p.Abandon(held, now)
	}
}

func (t *Tx) wait() <-chan error {
	answer := make(chan error, 1)
	t.waiters = append(t.waiters, answer)
	return answer
}

func (t *Tx) answer(err error) {
	for _, waiter := range t.waiters {
		waiter <- err
	}
	t.waiters = nil
}
