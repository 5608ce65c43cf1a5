package simchain

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/core"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

// Answer is when a sequencer answers a send.
type Answer string

// The answers.
const (
	// AnswerQueued answers once the transaction is queued with no gap ahead.
	AnswerQueued Answer = ""
	// AnswerMined answers once it is in a block. The sends of a batch run one after another, so each takes a block.
	AnswerMined Answer = "mined"
	// AnswerAtOnce answers with the hash at once, and says nothing when it drops one for a gap, a low fee cap or its age.
	AnswerAtOnce Answer = "at-once"
)

// queueTimeout is how long Arbitrum's sequencer keeps a transaction that it has no room for.
const queueTimeout = 12 * time.Second

var errQueueTimeout = errors.New("context deadline exceeded")

// await gives a send its answer, once the sequencer has one. It refuses a send that is still behind a gap at gapEnds.
func (x *exchange) await(s *sendResult, gapEnds time.Time) {
	chain, tx := x.Chain, s.tx
	if x.cfg.Pool.Answer == AnswerAtOnce && s.Verdict == history.Pooled {
		time.AfterFunc(queueTimeout, func() { chain.abandon(tx) })
	}
	if s.Wait != nil && x.cfg.Pool.Answer == AnswerAtOnce {
		time.AfterFunc(time.Until(gapEnds), func() { chain.expire(tx) })
	} else if s.Wait != nil {
		s.Err = x.awaitGap(s, gapEnds)
	}
	if x.cfg.Pool.Answer == AnswerMined && (s.Verdict == history.Known || s.Verdict == history.Pooled && s.Err == nil) && s.tx != nil {
		if err := x.awaitBlock(s.tx); err != nil {
			s.Err = err
		}
	}
}

func (c *Chain) expire(tx *pool.Tx) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pool.Expire(tx)
}

// abandon drops a transaction that is still queued.
func (c *Chain) abandon(tx *pool.Tx) {
	c.mu.Lock()
	queued := c.pool.Seen(tx, pool.Everywhere)
	c.mu.Unlock()
	if queued {
		_ = c.miner.tamper(func(now int64) { c.pool.Abandon(tx, now) }) // An error has stopped the chain.
	}
}

// awaitGap returns a sequencer's answer to a send that it parked behind a gap.
func (x *exchange) awaitGap(s *sendResult, deadline time.Time) error {
	select {
	case err := <-s.Wait:
		return err
	case <-time.After(time.Until(deadline)):
	case <-x.ctx.Done():
	}
	x.expire(s.tx)
	return <-s.Wait
}

// awaitBlock waits until a transaction has left the queue, and says why if it is not in a block.
func (x *exchange) awaitBlock(tx *pool.Tx) error {
	for timeout := time.After(queueTimeout); ; {
		changed := x.blocks.Changed()
		x.mu.Lock()
		queued := x.pool.Seen(tx, pool.Everywhere)
		x.mu.Unlock()
		if !queued {
			return x.whyGone(tx)
		}
		select {
		case <-changed:
		case <-x.ctx.Done():
			return errQueueTimeout
		case <-timeout:
			x.abandon(tx)
			return errQueueTimeout
		}
	}
}

func (x *exchange) whyGone(tx *pool.Tx) error {
	if block, _, err := x.blocks.FindTx(tx.Hash); block != nil || err != nil {
		return err
	}
	if baseFee := x.terms.Load().BaseFee; tx.FeeCap < baseFee {
		return fmt.Errorf("%w: address %v, maxFeePerGas: %d baseFee: %d", core.ErrFeeCapTooLow, tx.From, tx.FeeCap, baseFee)
	}
	if next := x.blocks.Head(0).State().Nonce(tx.From); tx.Nonce > next {
		return fmt.Errorf("%w: address %v, tx: %d state: %d", core.ErrNonceTooHigh, tx.From, tx.Nonce, next)
	}
	return errQueueTimeout
}

// keepSilent takes back the refusals that a sequencer makes only after it has answered.
func (x *exchange) keepSilent(s *sendResult) {
	unmined := x.blocks.Head(0).State().Nonce(s.tx.From) <= s.tx.Nonce
	if errors.Is(s.Err, core.ErrFeeCapTooLow) || errors.Is(s.Err, core.ErrNonceTooHigh) || errors.Is(s.Err, core.ErrNonceTooLow) && unmined {
		if s.Err = nil; s.Verdict == history.Refused {
			s.Verdict = history.Dropped
		}
	}
}
