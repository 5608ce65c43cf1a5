package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Grade is how a Finding bears on Kestrel's work.
type Grade string

// The grades.
const (
	Works    Grade = "ok"
	Costs    Grade = "warn"
	Prevents Grade = "FAIL"
)

// Finding is what one trial has shown.
type Finding struct {
	Grade         Grade
	Trial, Detail string
}

// Survey is what Kestrel can do with a chain's endpoints.
type Survey struct {
	// Endpoints has the findings of each that is used, by its place in the list, and Together those of all.
	Endpoints map[int][]Finding
	Together  []Finding
	// GasLimit is what the newest block holds, or zero if there is none. BlockTime is as the chain shows it, or else as configured.
	GasLimit  uint64
	BlockTime time.Duration
}

// Try asks each endpoint the kinds of thing that an executor does, but sends no transaction. addresses must have code.
func Try(ctx context.Context, profile chain.Profile, urls []string, addresses []common.Address) Survey {
	ctx, cancel := context.WithTimeout(ctx, 3*chain.SilenceLimit)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	c, s := New(profile, urls, slog.New(slog.DiscardHandler), nil, nil), Survey{Endpoints: map[int][]Finding{}}
	remotes := c.remotes
	running.Go(func() { c.Run(ctx) })

	var trials sync.WaitGroup
	for _, e := range remotes {
		trials.Go(func() {
			findings := c.try(ctx, e)
			c.locked(func(time.Time) { s.Endpoints[e.Place] = findings })
		})
	}
	trials.Wait()
	head, current := c.Current()
	for waited := time.Now(); !current && time.Since(waited) < 3*time.Second && sleep(ctx, 50*time.Millisecond, nil); {
		head, current = c.Current()
	}
	limited, stop := context.WithTimeout(ctx, chain.SilenceLimit/2)
	defer stop()
	switch {
	case !current:
		s.Together = []Finding{{Prevents, "agreement", "no endpoint has a current head"}}
	case len(remotes) == 1:
		s.Together = []Finding{{Costs, "agreement", "there is one endpoint, so a plausible wrong answer is believed; list three"}}
	default:
		a := c.Confirm(limited, head.BlockRef, []chain.Query{*nonceCanary.query(head.BlockRef)})[0]
		s.Together = []Finding{graded("agreement", a.Status == chain.Answered && !a.Alone, Prevents, "two give the same state", "no two give the same state")}
	}
	if current {
		blockTime, findings := c.tryPace(limited, remotes, head)
		s.GasLimit, s.BlockTime = uint64(profile.FeeRule().Capacity(head.GasLimit).Limit), blockTime
		s.Together = append(s.Together, findings...)
		s.Together = append(s.Together, c.tryContracts(limited, head.BlockRef, addresses)...)
	}
	if len(remotes) == 2 {
		s.Together = append(s.Together, Finding{Costs, "spare", noSpare(&profile)})
	}
	c.locked(func(now time.Time) {
		for _, w := range slices.Concat(c.listing, c.set.Warnings(now)) {
			s.Together = append(s.Together, Finding{Costs, string(w.Kind), w.Detail})
		}
	})
	return s
}

// tryContracts names each contract that the chain does not have.
func (c *Client) tryContracts(ctx context.Context, at order.BlockRef, addresses []common.Address) (found []Finding) {
	queries := make([]chain.Query, len(addresses))
	for i, contract := range addresses {
		queries[i] = chain.Query{Kind: chain.Codeless, Call: order.Call{To: contract}}
	}
	for i, a := range c.Confirm(ctx, at, queries) {
		if a.Status == chain.Answered && !a.Number.IsZero() {
			found = append(found, Finding{Costs, "contracts", chain.NoCodeAt(addresses[i])})
		}
	}
	return found
}

func (c *Client) tryLens(ctx context.Context, e *remote, at order.BlockRef) error {
	view := &chain.Query{Kind: chain.Call, Call: order.Call{To: sha256Precompile}, Words: 1, ViewGas: order.MinViewGas}
	answers, _ := c.queryWithLens(ctx, e, at, []*chain.Query{view}, nil) // The answer says what failed.
	if answers[0].Status != chain.Answered {
		return errors.New(cmp.Or(answers[0].Detail, "no answer"))
	}
	return nil
}

// tryRevert returns an error unless the endpoint's words for a revert can be told from a trouble of its own.
func (c *Client) tryRevert(ctx context.Context, e *remote, at order.BlockRef) error {
	call := &chain.Query{Kind: chain.Call, Call: order.Call{To: contracts.LensAddress}, Words: 1, Code: revertingCode}
	answers, err := c.query(ctx, e, at, []*chain.Query{call}, nil)
	if answers[0].Status == chain.Reverted {
		return nil
	}
	return cmp.Or(err, errors.New("a call that must revert did not"))
}

// noSpare says what it costs that a chain has only two endpoints.
func noSpare(profile *chain.Profile) string {
	if profile.MinEndpoints == 1 {
		return "with min_endpoints = 1, one endpoint is believed alone while the other is late or down; list a third, and remove that setting"
	}
	return "while either of the two endpoints is down, no stop fires, no new call is signed and no order ends; list a third"
}

func graded(trial string, works bool, otherwise Grade, yes, no string) Finding {
	if works {
		return Finding{Works, trial, yes}
	}
	return Finding{otherwise, trial, no}
}

func (c *Client) try(ctx context.Context, e *remote) (found []Finding) {
	note := func(trial string, err error, otherwise Grade, yes, cost string) {
		found = append(found, graded(trial, err == nil, otherwise, yes, fmt.Sprintf("%v; %s", err, cost)))
	}
	header, err := c.askHead(ctx, e, true)
	if err == nil && header.Legacy {
		err = errors.New("its blocks have no base fee")
	}
	note("head", err, Prevents, fmt.Sprint("block ", header.Number), "it cannot be used")
	if err != nil {
		return found
	}
	at, began := header.BlockRef, time.Now()
	_, err = c.query(ctx, e, at, nil, everyCanary)
	note("state", err, Prevents, fmt.Sprint("right answers in ", time.Since(began).Round(time.Millisecond)), "it cannot check orders")
	_, err = c.query(ctx, e, at, nil, []canary{overridesCanary})
	note("overrides", err, Prevents, "eth_call obeys state overrides", "it gives no trigger or precondition a value")
	note("lens", c.tryLens(ctx, e, at), Costs, "one call reads many views", "views have no value, and each resting trigger costs a call a block")
	note("reverts", c.tryRevert(ctx, e, at), Prevents, "a revert is called one", "an order whose call reverts would wait, and not fail")

	blocks, err := c.outlines(ctx, e, at.Number, 1)
	if err == nil {
		_, err = scanner{Client: c, e: e}.receiptsOfBlock(ctx, blocks[0])
	}
	note("receipts", err, Costs, "one call for a block", "each transaction in a block costs a call")
	if !c.profile().FinalByDepth {
		final, err := fetchFrom(ctx, c, e, false, func(r *request) { r.method("eth_getBlockByNumber").text(`"finalized",false`) }, (*decoder).ref)
		note("finality", err, Prevents, fmt.Sprint(at.Number-min(final.Number, at.Number), " blocks behind the head"), "set confirmations")
	}
	call := chain.Query{Kind: chain.Call, From: keyless, Call: order.Call{To: sha256Precompile}, Gas: 100_000}
	series := chain.Query{Kind: chain.Simulate, Series: &chain.Series{Calls: []chain.Query{call}, Start: c.profile().NextTime(header.Time)}}
	runs, err := c.query(ctx, e, at, []*chain.Query{&series}, nil)
	if err == nil && runs[0].Status != chain.Answered {
		err = errors.New(runs[0].Detail)
	}
	note("eth_simulateV1", err, Costs, "gas limits are tried before they are signed", "unless two endpoints serve it, a call without gas_limit is given all of max_gas")

	most := c.profile().MaxBatch
	brief, stop := context.WithTimeout(ctx, chain.SilenceLimit/4)
	defer stop()
	if c.postArray(brief, e); !e.answersArrays() {
		most = 1
	}
	err = c.exchange(ctx, e, soundingOf(most, 0))
	c.locked(func(now time.Time) { most = e.Budget.Batch(most, now) })
	note("batches", err, Costs, fmt.Sprint(most, " calls in a request"), "a burst of orders will meet this too")
	conn, err := e.dial(ctx)
	if err == nil {
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		_, err = e.ask(conn, new(scratch), `"eth_subscribe","params":["newHeads"]`)
		_ = conn.Close()
	}
	note("new heads", err, Costs, "pushed over WebSocket", "every executor polls it")
	return found
}
