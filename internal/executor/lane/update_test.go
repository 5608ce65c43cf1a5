package lane

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const publisher = "the-publishers-signature"

var verifier = common.Address{0x0a}

// oracleRig is a rig with a source, and contracts that take a signed price from the last 30 blocks.
type oracleRig struct {
	*rig
	// age is that of the source's price in blocks. own is the order's own revert, if it has one.
	age       int64
	signature string
	own       string
	// undeployed means that there is no code at the verifier.
	undeployed bool
	findings   []wire.Verdict
	// chainID is simulatedID if zero. ahead, if set, answers each call at a later time.
	chainID uint64
	ahead   func(timestamp uint64) chain.Answer
}

func (r *oracleRig) Ready(ready *wire.Ready) {
	r.findings = append(r.findings, ready.Findings...)
	r.rig.Ready(ready)
}

func (r *oracleRig) answer(q *chain.Query) chain.Answer {
	a := chain.Answer{Status: chain.Answered, Agreed: true, Data: make([]byte, 32)}
	revert := func(why string) chain.Answer { return chain.Answer{Status: chain.Reverted, Agreed: true, Detail: why} }
	switch {
	case q.Time != 0 && r.ahead != nil:
		return r.ahead(q.Time)
	case q.Call.To == verifier && r.undeployed:
		a.Number.SetOne()
	case !bytes.Contains(q.Call.Data, []byte("signature")):
	case r.signature != publisher:
		return revert("not signed")
	case r.age < 0 || r.age > 30:
		return revert("out of date")
	case r.own != "" && q.Call.To != verifier:
		return revert(r.own)
	}
	return a
}

func (r *oracleRig) Read(id uint64, _ order.BlockRef, queries []chain.Query) {
	fetched := map[order.Feed]chain.Fetched{}
	for _, feed := range chain.Feeds(queries) {
		fetched[feed] = chain.Fetched{Data: fmt.Append(nil, r.head.Number, " ", r.signature)}
	}
	whole, merge := chain.Complete(queries, fetched)
	answers := make([]chain.Answer, len(whole))
	for i := range whole {
		answers[i] = r.answer(&whole[i])
	}
	r.replies = append(r.replies, func() { r.Answered(id, merge(answers), r.clock) })
}

func (r *oracleRig) Confirm(id uint64, _ quota.Kind, at order.BlockRef, queries []chain.Query) {
	r.Read(id, at, queries)
}

func (r *oracleRig) start(withUpdate bool) {
	r.rig = newRig(cmp.Or(r.chainID, simulatedID))
	r.world = r
	r.run(r.cfg.Profile.BlockTime)
	if withUpdate {
		r.cfg.Policy.Updates = []policy.Update{{Feed: order.Feed{Source: "prices"}, Call: order.Call{To: verifier}}}
	}
}

// check returns the verdict on an order that is not signed.
func (r *oracleRig) check(t *testing.T, spec order.Spec) wire.Verdict {
	t.Helper()
	batch := r.ready.Batch + 1
	r.Work(&wire.Work{Batch: batch, Aside: true, Items: []wire.Item{{Order: 1, Spec: &spec}}}, r.clock)
	for r.ready.Batch != batch {
		r.run(tick)
	}
	if len(r.ready.Verdicts) != 1 {
		t.Fatalf("the verdicts are %+v", r.ready.Verdicts)
	}
	return r.ready.Verdicts[0]
}

func (r *oracleRig) crossCheck(spec order.Spec) []wire.Verdict {
	r.Work(&wire.Work{CrossCheck: true, Items: []wire.Item{{Order: 1, Spec: &spec}}}, r.clock)
	r.run(10 * tick)
	return r.findings
}

var (
	pulledCall      = order.Spec{GasLimit: callGas, Append: &order.Feed{Source: "prices", ID: "ETH"}}
	pulledCondition = order.Spec{GasLimit: callGas, SkipSimulate: true, Preconditions: []order.Condition{{Op: order.Eq, Probe: order.Probe{Append: pulledCall.Append}}}}
)

// Bug 38.
func TestASourcesFaultNeverCountsAgainstAnOrder(t *testing.T) {
	for name, faulty := range map[string]oracleRig{
		"too old": {age: 35, signature: publisher}, "far ahead": {age: -40, signature: publisher}, "never good": {signature: "a-strangers-signature"},
	} {
		for _, spec := range []order.Spec{pulledCall, pulledCondition} {
			r := faulty
			r.start(true)
			if got := r.check(t, spec); !got.Unfed || got.Failure.Reason != order.Undecided || !strings.Contains(got.Failure.Detail, `source "prices"`) {
				t.Errorf("%s: the verdict is %+v", name, got)
			}
			if findings := r.crossCheck(spec); len(findings) > 0 {
				t.Errorf("%s: the findings are %+v", name, findings)
			}
			r.start(false)
			for _, got := range append(r.crossCheck(spec), r.check(t, spec)) {
				if !evidence.MayBeTheSources(&got) {
					t.Errorf("%s, with no update call: the verdict is %+v", name, got)
				}
			}
		}
	}
}

func TestAnOrdersOwnRevertIsConfirmedAtOnceBesideAnUpdateCallThatPasses(t *testing.T) {
	for _, spec := range []order.Spec{pulledCall, pulledCondition} {
		r := oracleRig{signature: publisher, own: "past its limit"}
		r.start(true)
		got := r.crossCheck(spec)
		if len(got) != 1 || got[0].Support != wire.Confirmed || evidence.MayBeTheSources(&got[0]) || !strings.HasSuffix(got[0].Failure.Detail, r.own) {
			t.Errorf("the findings are %+v", got)
		}
	}
}

func TestAnUpdateCallToAnAddressWithoutCodeVerifiesNothing(t *testing.T) {
	r := oracleRig{age: 35, signature: publisher, undeployed: true}
	r.start(true)
	if got := r.check(t, pulledCondition); got.Failure.Reason != order.Undecided || got.Failure.Detail != chain.NoCodeAt(verifier) {
		t.Errorf("the verdict is %+v", got)
	}
}
