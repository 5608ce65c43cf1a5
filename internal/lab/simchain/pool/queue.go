package pool

import (
	"container/heap"
	"slices"
)

// Queue is a snapshot of what may be mined, in a miner's order: each sender's by nonce, and between senders the
// highest tip first, then the first to arrive. A sequencer without an auction ignores tips. It is independent of the pool.
type Queue struct {
	senders [][]*Tx
	baseFee uint64
	byTip   bool
}

// Queue returns what the next block may include. pick may swap each transaction for another of the same nonce.
func (p *Pool) Queue(pick func(*Tx) *Tx) *Queue {
	q := &Queue{baseFee: p.terms.BaseFee, byTip: !p.rules.firstCome()}
	for _, s := range p.senders {
		due := s.pending[:s.includable]
		if i := slices.IndexFunc(due, func(tx *Tx) bool { return tx.notBefore > p.terms.Number }); i >= 0 {
			due = due[:i]
		}
		if len(due) == 0 {
			continue
		}
		picked := make([]*Tx, len(due))
		for i, tx := range due {
			picked[i] = pick(tx)
		}
		q.senders = append(q.senders, picked)
	}
	heap.Init((*senderHeap)(q))
	return q
}

// Len counts the transactions that have yet to be offered.
func (q *Queue) Len() (count int) {
	for _, txs := range q.senders {
		count += len(txs)
	}
	return count
}

// Drain offers each transaction in turn. Once one is not taken, the rest from its sender are skipped.
func (q *Queue) Drain(take func(*Tx) bool) {
	for h := (*senderHeap)(q); h.Len() > 0; {
		if txs := h.senders[0]; take(txs[0]) && len(txs) > 1 {
			h.senders[0] = txs[1:]
			heap.Fix(h, 0)
		} else {
			heap.Pop(h)
		}
	}
}

type senderHeap Queue

func (h *senderHeap) Len() int      { return len(h.senders) }
func (h *senderHeap) Swap(i, j int) { h.senders[i], h.senders[j] = h.senders[j], h.senders[i] }
func (h *senderHeap) Push(txs any)  { h.senders = append(h.senders, txs.([]*Tx)) }

func (h *senderHeap) Pop() any {
	last := h.senders[len(h.senders)-1]
	h.senders = h.senders[:len(h.senders)-1]
	return last
}

func (h *senderHeap) Less(i, j int) bool {
	a, b := h.senders[i][0], h.senders[j][0]
	if tipA, tipB := a.EffectiveTip(h.baseFee), b.EffectiveTip(h.baseFee); h.byTip && tipA != tipB {
		return tipA > tipB
	}
	return a.arrival < b.arrival
}
