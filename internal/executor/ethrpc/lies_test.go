package ethrpc

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var (
	priceQuery = chain.Query{Kind: chain.Call, Call: order.Call{To: perps.Address, Data: perps.Price(0)}}
	tradeData  = perps.Execute(perps.KeyHash("key"), testSigner, 0, 1, 0)
	tradeQuery = chain.Query{Kind: chain.Estimate, From: testSigner, Call: order.Call{To: perps.Address, Data: perps.Execute(perps.KeyHash("other"), echo, 1, 1, 0)}}
)

// warns reports whether a warning of a kind stands, with some words in it.
func (r *running) warns(kind wire.WarningKind, words string) bool {
	return slices.ContainsFunc(r.raised.List(), func(w wire.Warning) bool { return w.Kind == kind && strings.Contains(w.Detail, words) })
}

// trader keeps a chain busy with trades, and holds whatever a client calls agreed against the truth.
type trader struct {
	*testing.T
	*running
	control *simchain.Control
	// sent are its transactions. The first found of them are in the blocks before next.
	sent  []common.Hash
	found int
	next  uint64
}

// step reports whether every kind of read was agreed.
func (t *trader) step() bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if t.found == len(t.sent) {
		tx := priced(uint64(len(t.sent)), perps.Address, tradeData)
		tx.Gas = perps.OrderGas
		raw := signed(9001, tx)
		must.Get(t.control.MineOutside(t.Context(), simchain.Outside{Raw: raw}))
		t.sent = append(t.sent, crypto.Keccak256Hash(raw))
	}
	blocks, blocksErr := t.ConfirmBlocks(ctx, t.next, chain.MaxBlocks, ours, nil)
	for _, block := range blocks {
		for _, r := range block.Receipts {
			if t.found++; r.Hash != t.sent[t.found-1] || r.Reverted {
				t.Fatalf("receipt %d was agreed to be %+v", t.found-1, r)
			}
		}
		t.next++
	}
	final, finalErr := t.Finalized(ctx)
	if truth := must.Get(t.control.Status(t.Context())).Finalized; final.Number > truth {
		t.Fatalf("block %d was agreed to be final, but only %d is", final.Number, truth)
	}
	head, current := t.Current()
	if !current {
		return false
	}
	queries := []chain.Query{priceQuery, tradeQuery, {Kind: chain.Nonce, From: testSigner}}
	if len(blocks) > 0 {
		head.BlockRef = blocks[len(blocks)-1].Ref
	}
	t.Read(ctx, head.BlockRef, queries)
	answers := t.Confirm(ctx, head.BlockRef, queries)
	truths := []bool{
		new(common.Hash(common.LeftPadBytes(answers[0].Data, 32))).Big().Uint64() == perps.InitialPrice(0),
		answers[1].Number.GtUint64(30_000),
		len(blocks) == 0 || answers[2].Number.Uint64() == uint64(t.found),
	}
	for i, a := range answers {
		if a.Status != chain.Unknown && (a.Status != chain.Answered || !a.Agreed || !truths[i]) {
			t.Fatalf("query %d was agreed to be %+v", i, a)
		}
	}
	return blocksErr == nil && finalErr == nil && t.found == len(t.sent) && !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown })
}

func TestNoLieIsAgreedAndTheLiarIsNamed(t *testing.T) {
	type verdict struct {
		kind  wire.WarningKind
		words string
		// stops means that nothing shows which of two endpoints is wrong, so reads wait.
		stops bool
	}
	wrong := func(evidence string) verdict {
		return verdict{kind: wire.EndpointWrong, words: "endpoint 0 is not used, because it" + evidence}
	}
	unsettled := verdict{wire.EndpointsDisagree, "endpoints [0 1] disagree", true}
	for lie, want := range map[simchain.Lie]verdict{
		simchain.LieZero: wrong(" gave a wrong answer"), simchain.LieDouble: wrong(" gave a wrong answer"), simchain.LieRevert: wrong(" gave a wrong"),
		simchain.LieEstimate: wrong(" estimated gas"), simchain.LieNextNonce: wrong(" gave a nonce"), simchain.LieHugeNonce: wrong(" gave a nonce"),
		simchain.LieAhead: wrong(" reports a head"), simchain.LieStatus: wrong(" gave a failed receipt"), simchain.LieOmit: wrong("s receipts do not add up"),
		simchain.LieBaseFee: wrong(" gave a header"), simchain.LieFork: wrong(" gave a header"),
		simchain.LieContracts: unsettled, simchain.LieUsedNonce: unsettled,
		simchain.LieFinal:  {kind: wire.EndpointsDisagree, words: "endpoint 0 calls blocks final sooner"},
		simchain.LieFrozen: {kind: wire.Degraded, words: "endpoint 0 has given no recent head"},
	} {
		for _, endpoints := range []int{2, 3} {
			t.Run(string(lie)+strings.Repeat(" outvoted", endpoints-2), func(t *testing.T) {
				t.Parallel()
				want := want
				switch {
				case endpoints == 2:
				case lie == simchain.LieFinal:
					want.kind = wire.Degraded
				case lie != simchain.LieFrozen:
					want = verdict{kind: wire.EndpointWrong, words: "endpoint 0 is not used, because"}
				}
				c, control := startEndpoints(t, 9001, endpoints)
				trader := &trader{T: t, running: c, control: control}
				eventually(t, "all is agreed", trader.step)
				must.Do(t, control.SetEndpointFaults(t.Context(), 0, simchain.EndpointFaults{Lie: lie}))
				eventually(t, "the liar is named, and reads go on if they can", func() bool {
					if endpoints == 2 && want.kind != wire.EndpointsDisagree {
						return !trader.step() && c.warns(want.kind, want.words) && c.warns(wire.EndpointsTooFew, want.words)
					}
					return (trader.step() || want.stops) && c.warns(want.kind, want.words)
				})
				must.Do(t, control.Heal(t.Context()))
				eventually(t, "it is used again", func() bool { return trader.step() && len(c.raised.List()) == 0 && c.isWell(0)() })
			})
		}
	}
}

// Two simulators with one chain ID are forks from the start, with nothing to show which is the chain.
func TestEndpointsOnTwoForksDecideNothingUntilAThirdComes(t *testing.T) {
	t.Parallel()
	var urls []string
	for range 2 {
		config := simchain.Default(9001)
		config.NoEmptyBlocks = true
		sim := must.Get(simchain.Start(config, t.TempDir()))
		t.Cleanup(func() { _ = sim.Close() })
		must.Get(sim.Control().Mine(t.Context(), 20))
		urls = append(urls, sim.URLs()...)
	}
	profile := profileOf(9001)
	profile.EmptyBlocks, profile.Idling = false, chain.Idles
	c := start(t, profile, urls[0], urls[2])
	eventually(t, "the fork is named", func() bool { return c.warns(wire.EndpointsDisagree, "[0 1] disagree") })
	decided := func() []bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, finalErr := c.Finalized(ctx)
		_, blocksErr := c.Blocks(ctx, 15, 1, ours, nil)
		return []bool{finalErr == nil, blocksErr == nil, c.Read(ctx, c.headAt(t, 20).BlockRef, []chain.Query{priceQuery})[0].Status != chain.Unknown}
	}
	if got := decided(); slices.Contains(got, true) {
		t.Errorf("finality, blocks and a price were decided: %v", got)
	}
	c.Reconfigure(profile, []string{urls[0], urls[2], urls[3]})
	eventually(t, "the odd one is outvoted", func() bool {
		return !slices.Contains(decided(), false) && c.warns(wire.EndpointWrong, "endpoint 0 is not used")
	})
}

// A simulator that has run for longer is another network with the same chain ID, as a hosted fork is.
func TestAnEndpointFarAheadOnAForkOfItsOwnDecidesNothing(t *testing.T) {
	t.Parallel()
	var urls []string
	for _, lead := range []int{300, 1} {
		sim := must.Get(simchain.Start(simchain.Default(9001), t.TempDir()))
		t.Cleanup(func() { _ = sim.Close() })
		must.Get(sim.Control().Mine(t.Context(), lead))
		urls = append(urls, sim.URLs()...)
	}
	c := start(t, profileOf(9001), urls[0], urls[2])
	decides := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		head, current := c.Current()
		return current && c.Read(ctx, head.BlockRef, []chain.Query{priceQuery})[0].Status != chain.Unknown
	}
	eventually(t, "the fork is named, and no price is read", func() bool {
		return c.warns(wire.EndpointsDisagree, "[0 1] disagree") && !decides()
	})
	c.Reconfigure(profileOf(9001), []string{urls[0], urls[2], urls[3]})
	eventually(t, "it is outvoted", func() bool { return c.warns(wire.EndpointWrong, "endpoint 0 is not used") && decides() })
}

func TestASoleEndpointMustPassItsCanary(t *testing.T) {
	for lie, query := range map[simchain.Lie]chain.Query{
		simchain.LieZero: priceQuery, simchain.LieDouble: priceQuery, simchain.LieRevert: tradeQuery,
		simchain.LieEstimate: tradeQuery, simchain.LieNextNonce: {Kind: chain.Nonce},
	} {
		t.Run(string(lie), func(t *testing.T) {
			t.Parallel()
			c, control := startEndpoints(t, 9001, 1)
			head, _ := c.Current()
			must.Do(t, control.SetEndpointFaults(t.Context(), 0, simchain.EndpointFaults{Lie: lie}))
			if a := c.Read(t.Context(), head.BlockRef, []chain.Query{query})[0]; a.Agreed || a.Status == chain.Answered {
				t.Errorf("read %+v", a)
			}
			if a := c.Confirm(t.Context(), head.BlockRef, []chain.Query{query})[0]; a.Status != chain.Unknown {
				t.Errorf("confirmed %+v", a)
			}
			must.Do(t, control.Heal(t.Context()))
			eventually(t, "its word is enough again", func() bool {
				head, _ := c.Current()
				return c.Confirm(t.Context(), head.BlockRef, []chain.Query{query})[0].Agreed
			})
		})
	}
}

func TestWhereOneOpinionIsEnoughASilentEndpointIsGivenUpOnButNotASlowOne(t *testing.T) {
	for name, silent := range map[string]bool{"down": true, "paused": true, "behind": true, "slow": false, "rate-limited": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, control := startSimulator(t, 9001)
			profile := profileOf(9001)
			profile.MinEndpoints = 1
			c.Reconfigure(profile, []string{c.remotes[0].url, c.remotes[1].url})
			must.Do(t, control.SetEndpointFaults(t.Context(), 1, endpointFault(name)))
			began := time.Now()
			must.Do(t, control.SetEndpointFaults(t.Context(), 0, simchain.EndpointFaults{Lie: simchain.LieContracts}))
			eventually(t, "the other's word is enough, or would be by now", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
				defer cancel()
				head, _ := c.Current()
				a := c.Confirm(ctx, head.BlockRef, []chain.Query{priceQuery})[0]
				if a.Agreed && (!silent || time.Since(began) < 9*time.Second) {
					t.Fatalf("one endpoint's word was enough after %s", time.Since(began))
				}
				return a.Agreed && c.warns(wire.Degraded, "endpoint 1 has given no") && c.warns(wire.Degraded, "one opinion") || !silent && time.Since(began) > 14*time.Second
			})
		})
	}
}

func TestRealNodesPassEveryCanary(t *testing.T) {
	onRealNodes(t, func(t *testing.T, node realNode, c *running) {
		_, err := c.query(t.Context(), c.remotes[0], c.headAt(t, 1).BlockRef, nil, everyCanary)
		must.Do(t, err)
		if !must.Get(c.askHead(t.Context(), c.remotes[0], true)).Hashes.Passed {
			t.Error("its header does not give its hash")
		}
		if _, got := c.askName(t.Context(), c.remotes[0]); got != (node.chainID == 31337) {
			t.Errorf("it is taken for a development node: %t", got)
		}
	})
}

func TestAWrongEndpointCanBeReplacedWhileTheClientRuns(t *testing.T) {
	t.Parallel()
	c, control := startEndpoints(t, 9001, 3)
	urls := []string{c.remotes[0].url, c.remotes[1].url, c.remotes[2].url}
	c.Reconfigure(profileOf(9001), urls[:2])
	must.Do(t, control.SetEndpointFaults(t.Context(), 0, simchain.EndpointFaults{Lie: simchain.LieContracts}))
	trader := &trader{T: t, running: c, control: control}
	eventually(t, "they disagree", func() bool { return !trader.step() && c.warns(wire.EndpointsDisagree, "") })
	c.Reconfigure(profileOf(9001), []string{urls[2], urls[1]})
	eventually(t, "all is agreed", func() bool { return trader.step() && len(c.raised.List()) == 0 })
}

// The nonce is truly zero, so only the simulation shows the lie.
func TestAnEndpointThatBeginsToAnswerZeroPassesNoSimulation(t *testing.T) {
	t.Parallel()
	c, control := startEndpoints(t, 9001, 2)
	queries := []chain.Query{{Kind: chain.Nonce, From: testSigner}, {Kind: chain.Call, From: testSigner, Call: priceQuery.Call, Gas: 100_000}}
	answered := func() bool {
		head, _ := c.Current()
		a := c.Check(t.Context(), head.BlockRef, queries, time.Minute)[1]
		if a.Status == chain.Answered && common.BytesToHash(a.Data) == (common.Hash{}) {
			t.Fatal("the lie was believed")
		}
		return a.Status == chain.Answered
	}
	must.Do(t, control.SetEndpointFaults(t.Context(), 1, simchain.EndpointFaults{Delay: simchain.Duration(20 * time.Millisecond)}))
	for range 10 {
		eventually(t, "the truth is read", answered)
	}
	must.Do(t, control.SetEndpointFaults(t.Context(), 0, simchain.EndpointFaults{Lie: simchain.LieZero}))
	eventually(t, "the other endpoint answers", answered)
}
