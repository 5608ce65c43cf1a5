package dst

import (
	"cmp"
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// sifter is a follower as one sift reads it. A quota charges it for each query, though ethrpc folds hundreds into one call.
type sifter struct {
	*follower
	ask *wire.Sift
}

func (e *executor) sift(ask *wire.Sift) {
	c := e.w.chain(ask.ChainID)
	f := e.followers[c.index]
	if f == nil {
		return
	}
	e.w.counts["sifts"]++
	e.w.counts["stops sifted"] += len(ask.Orders)
	var at order.BlockRef
	if head, current := f.Head(); current {
		at = head.BlockRef
	}
	f.Go(func(ctx context.Context, source follow.Source) {
		aside := source.(*follower)
		if answer := follow.Sift(ctx, sifter{aside, ask}, &c.Profile, &e.w.policy, at, ask); !aside.ended {
			e.store.send(&wire.Message{Sifted: answer})
		}
	})
}

func (s sifter) Read(_ context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	follow.AddUpdates(queries, &s.w.policy)
	whole, merge := s.chain.source.fetch(s.w, s.executor.host, queries)
	if whole == nil {
		return merge(nil)
	}
	answers, done := make([]chain.Answer, len(whole)), false
	if s.kind = quota.Sweep; s.ask.OfQueue {
		s.kind = quota.Check
	}
	s.read(endpoint.Watch, at, whole, wire.SiftTimeout, func(told []chain.Answer) {
		answers, done = told, true
		s.wake()
	})
	s.await(func() bool { return done })
	if !s.rehearsesInTime(whole) {
		return merge(make([]chain.Answer, len(whole)))
	}
	for i, q := range whole {
		switch {
		case q.From == common.Address{} || q.ViewGas == 0 || answers[i].Status == chain.Unknown:
		case s.chain.unreadable:
			answers[i] = chain.Answer{Detail: "contract not allowed"}
		case s.chain.blocks[at.Hash].denies(cmp.Or(q.Guard, q.From)):
			answers[i] = chain.Answer{Status: chain.Reverted, Detail: "not a keeper", RevertData: "role"}
		case s.chain.refusesCode:
			answers[i] = chain.Answer{Status: chain.Reverted, Detail: "reverted"}
		}
	}
	return merge(answers)
}

// rehearsesInTime waits for as long as a node runs the trades among some queries, or until the sift gives up.
func (s sifter) rehearsesInTime(queries []chain.Query) bool {
	takes, over := time.Duration(count(queries, func(q chain.Query) bool { return q.Simulates() && q.ViewGas != 0 }))*s.chain.rehearsalTime, false
	if takes > 0 {
		s.after(min(takes, wire.SiftTimeout), func() {
			over = true
			s.wake()
		})
		s.await(func() bool { return over })
	}
	return takes < wire.SiftTimeout
}
