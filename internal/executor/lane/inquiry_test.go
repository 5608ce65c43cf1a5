package lane

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const publisher = "the-publishers-signature"

// oracleRig is a rig with a source, and a contract that takes a signed price from the last 30 blocks.
type oracleRig struct {
	*rig
	// source gives the block of a price, and its signature.
	source func(fetch int, head uint64) (uint64, string)
	// before and after are the order's own reverts, on either side of the contract's look at the price.
	before, after string
	// neverGood means that no call has been signed with its bytes.
	neverGood bool
	// refuses, unless zero, has the source fail every so many fetches.
	refuses  int
	fetches  int
	findings []wire.Verdict
}

func (r *oracleRig) Ready(ready *wire.Ready) { r.findings = append(r.findings, ready.Findings...) }

func (r *oracleRig) revert(data []byte) string {
	var made uint64
	var signature string
	switch _, _ = fmt.Sscan(string(data), &made, &signature); {
	case r.before != "":
		return r.before
	case signature != publisher:
		return "not signed"
	case made > r.head.Number:
		return "too new"
	case made+30 < r.head.Number:
		return "too old"
	}
	return r.after
}

func (r *oracleRig) Confirm(id uint64, _ order.BlockRef, queries []chain.Query) {
	fetched := map[order.Feed]chain.Fetched{}
	for _, feed := range chain.Feeds(queries) {
		r.fetches++
		made, signature := r.source(r.fetches, r.head.Number)
		fetched[feed] = chain.Fetched{Data: fmt.Append(nil, made, " ", signature)}
		if r.refuses != 0 && r.fetches%r.refuses == 0 {
			fetched[feed] = chain.Fetched{Err: errors.New("too many requests")}
		}
	}
	whole, merge := chain.Complete(queries, fetched)
	answers := make([]chain.Answer, len(whole))
	for i, query := range whole {
		if answers[i] = (chain.Answer{Status: chain.Answered, Data: make([]byte, 32)}); r.revert(query.Call.Data) != "" {
			answers[i] = chain.Answer{Status: chain.Reverted, Detail: r.revert(query.Call.Data)}
		}
	}
	r.replies = append(r.replies, func() { r.Answered(id, merge(answers), r.clock) })
}

// inquire returns the finding on a failed order, whose feed was last signed with a price of the first block.
func (r *oracleRig) inquire(t *testing.T, chainID uint64, spec order.Spec) wire.Verdict {
	t.Helper()
	r.rig = newRig(chainID)
	r.world = r
	r.run(40 * r.cfg.Profile.BlockTime)
	item := wire.Item{Order: 1, Spec: &spec}
	if spec.Append != nil && !r.neverGood {
		item.Accepted = []byte("1 " + publisher)
	}
	r.Work(&wire.Work{CrossCheck: true, Items: []wire.Item{item}}, r.clock)
	if r.run(4*time.Second + 2*r.cfg.Profile.BlockTime); len(r.findings) != 1 {
		t.Fatalf("the findings are %+v", r.findings)
	}
	return r.findings[0]
}

var (
	pulledCall      = order.Spec{Append: &order.Feed{Source: "prices"}}
	pulledCondition = order.Spec{GasLimit: callGas, SkipSimulate: true, Preconditions: []order.Condition{{Op: order.Eq, Probe: order.Probe{Append: pulledCall.Append}}}}
)

func TestARevertIsBlamedOnASourceThatCausesIt(t *testing.T) {
	ahead := func(_ int, head uint64) (uint64, string) { return head + 2, publisher }
	for name, c := range map[string]struct {
		spec   order.Spec
		source func(int, uint64) (uint64, string)
	}{
		"newer than the head":          {pulledCall, ahead},
		"newer, for a condition":       {pulledCondition, ahead},
		"ever new, and wrongly signed": {pulledCall, func(_ int, head uint64) (uint64, string) { return head, "a-strangers-signature" }},
	} {
		for _, chainID := range []uint64{simulatedID, ethereumID} {
			r := &oracleRig{source: c.source}
			if got := r.inquire(t, chainID, c.spec); !got.Unfed || got.Failure.Reason != order.Undecided || !strings.Contains(got.Failure.Detail, "source prices") {
				t.Errorf("%s, on chain %d: the finding is %+v", name, chainID, got)
			}
		}
	}
}

func TestAnOrdersOwnRevertIsConfirmedBesideASoundSource(t *testing.T) {
	sound := func(_ int, head uint64) (uint64, string) { return head, publisher }
	for name, r := range map[string]*oracleRig{
		"before the price is looked at": {source: sound, before: "own"},
		"after that":                    {source: sound, after: "own"},
		"beside two adapters":           {source: func(fetch int, head uint64) (uint64, string) { return head - uint64(fetch%2), publisher }, after: "own"},
		"beside two slow adapters":      {source: func(fetch int, _ uint64) (uint64, string) { return 40 - uint64(fetch%2), publisher }, after: "own"},
		"beside stray errors":           {source: sound, after: "own", refuses: 3},
		"beside a slow source":          {source: func(int, uint64) (uint64, string) { return 40, publisher }, after: "own"},
	} {
		if got := r.inquire(t, simulatedID, pulledCall); got.Support != wire.Confirmed || got.Failure.Detail != "own" {
			t.Errorf("%s: the finding is %+v", name, got)
		}
	}
}

func TestOpenBug38FrozenAdaptersBehindOneURLFailNoOrder(t *testing.T) {
	knownbug.Expect(t, 38)
	r := &oracleRig{source: func(fetch int, _ uint64) (uint64, string) { return uint64(fetch % 3), publisher }}
	if got := r.inquire(t, simulatedID, pulledCall); !got.Unfed {
		t.Errorf("the finding is %+v", got)
	}
}
