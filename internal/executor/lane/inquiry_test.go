package lane

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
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
	refuses int
	fetches int
	// undated leaves the time out of the bytes. lostDated is how many runs at another time get no answer.
	undated   bool
	lostDated int
	// from and until, unless zero, are the blocks between which the order's own terms let it run.
	from, until uint64
	findings    []wire.Verdict
}

func (r *oracleRig) Ready(ready *wire.Ready) { r.findings = append(r.findings, ready.Findings...) }

// Each block is stamped a second after its parent.
const genesisTime = 1_800_000_000

func (r *oracleRig) Head() (chain.Head, bool) {
	head, current := r.rig.Head()
	head.Time = genesisTime + head.Number
	return head, current
}

func (r *oracleRig) price(made uint64, signature string) []byte {
	stamp := uint32(genesisTime + made)
	if r.undated {
		stamp = 0
	}
	return fmt.Append(binary.BigEndian.AppendUint32(nil, stamp), made, " ", signature)
}

func (r *oracleRig) revert(query *chain.Query) string {
	var made uint64
	var signature string
	now := cmp.Or(query.Time, genesisTime+r.head.Number) - genesisTime
	switch _, _ = fmt.Sscan(string(query.Call.Data[min(4, len(query.Call.Data)):]), &made, &signature); {
	case r.before != "":
		return r.before
	case now < r.from, r.until != 0 && now > r.until:
		return "own"
	case signature != publisher:
		return "not signed"
	case made > now:
		return "too new"
	case made+30 < now:
		return "too old"
	}
	return r.after
}

func (r *oracleRig) Confirm(id uint64, _ order.BlockRef, queries []chain.Query) {
	fetched := map[order.Feed]chain.Fetched{}
	for _, feed := range chain.Feeds(queries) {
		r.fetches++
		made, signature := r.source(r.fetches, r.head.Number)
		fetched[feed] = chain.Fetched{Data: r.price(made, signature)}
		if r.refuses != 0 && r.fetches%r.refuses == 0 {
			fetched[feed] = chain.Fetched{Err: errors.New("too many requests")}
		}
	}
	whole, merge := chain.Complete(queries, fetched)
	answers := make([]chain.Answer, len(whole))
	for i, query := range whole {
		switch revert := r.revert(&query); {
		case query.Time != 0 && r.lostDated > 0:
			r.lostDated--
		case revert == "":
			answers[i] = chain.Answer{Status: chain.Answered, Data: make([]byte, 32)}
		case query.Time != 0:
			answers[i] = chain.Answer{Limit: chain.FailsThen}
		default:
			answers[i] = chain.Answer{Status: chain.Reverted, Detail: revert}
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
		item.Accepted = r.price(1, publisher)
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
		"before the price is looked at":      {source: sound, before: "own"},
		"after that":                         {source: sound, after: "own"},
		"beside two adapters":                {source: func(fetch int, head uint64) (uint64, string) { return head - uint64(fetch%2), publisher }, after: "own"},
		"beside two slow adapters":           {source: func(fetch int, _ uint64) (uint64, string) { return 40 - uint64(fetch%2), publisher }, after: "own"},
		"beside stray errors":                {source: sound, after: "own", refuses: 3},
		"past its own deadline":              {source: sound, until: 30},
		"before its own time":                {source: sound, from: 1000},
		"beside a source that lags":          {source: func(_ int, head uint64) (uint64, string) { return head - 20, publisher }, after: "own"},
		"where nodes cannot change the time": {source: func(_ int, head uint64) (uint64, string) { return head - 20, publisher }, after: "own", lostDated: 1000},
		"beside a slow source":               {source: func(int, uint64) (uint64, string) { return 40, publisher }, after: "own"},
	} {
		if got := r.inquire(t, simulatedID, pulledCall); got.Support != wire.Confirmed || got.Failure.Detail != "own" {
			t.Errorf("%s: the finding is %+v", name, got)
		}
	}
}

func TestASourceIsBlamedIfTheCallPassesAtTheTimeThatItsBytesName(t *testing.T) {
	for name, source := range map[string]func(int, uint64) (uint64, string){
		"moving, and always too old":     func(_ int, head uint64) (uint64, string) { return head - 35, publisher },
		"far ahead":                      func(_ int, head uint64) (uint64, string) { return head + 40, publisher },
		"frozen adapters behind one URL": func(fetch int, _ uint64) (uint64, string) { return uint64(fetch % 3), publisher },
		"behind a sticky balancer":       func(fetch int, _ uint64) (uint64, string) { return uint64(min(fetch, 2)), publisher },
	} {
		for _, chainID := range []uint64{simulatedID, ethereumID} {
			for _, spec := range []order.Spec{pulledCall, pulledCondition} {
				for lost := range 3 {
					r := &oracleRig{source: source, lostDated: lost}
					if got := r.inquire(t, chainID, spec); !got.Unfed || !strings.Contains(got.Failure.Detail, "source prices") {
						t.Errorf("%s, on chain %d, with %d answers lost: the finding is %+v", name, chainID, lost, got)
					}
				}
			}
		}
	}
}
