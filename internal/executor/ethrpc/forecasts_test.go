package ethrpc

import (
	"fmt"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

var nonceMethod = regexp.MustCompile("eth_getTransactionCount")

// forecastsFor plans those of prices that last for so many seconds, for a block 12 s after the head.
func (n *witnessNode) forecastsFor(t *testing.T, lasts ...uint64) (plan check.Plan, tests []*check.CarriedTest) {
	head := n.headAt(t, n.head.Number)
	terms := &check.Carriage{Gas: check.Gas{Head: &head}, Manifest: order.Manifest{Guard: common.Address{7, 7}}}
	for _, seconds := range lasts {
		feed, update := order.Feed{ID: fmt.Sprint(seconds)}, &order.Update{Call: order.Call{To: witness(expiring), Value: uint256.Int{7}}, Gas: 100_000}
		terms.Manifest.Supplies = append(terms.Manifest.Supplies, order.Supply{Feed: feed, Update: update, Data: uint256.NewInt(head.Time + seconds).PaddedBytes(32)})
		tests = append(tests, plan.TestCarried(terms, testSigner, &order.Spec{Append: &feed}, head.Time+12))
	}
	return plan, tests
}

// Bug 996.
func TestEveryClientRunsTheGuardsUpdatesAtALaterTime(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		plan, _ := n.forecastsFor(t, 13, 12)
		if told := n.forecast(t.Context(), n.remotes[0], n.head, plan.Queries); len(told) != 2 || told[0].UpdateFailed || !told[1].UpdateFailed {
			t.Errorf("a price that lasts, and one that does not, give %+v", told)
		}
		if chain.Feeds(plan.Queries) != nil {
			t.Error("their bytes would be fetched again")
		}
	})
}

func TestFeedsPastANodesCapOnGasHaveTheirForecasts(t *testing.T) {
	n, _ := gethTreated(t)
	var forecasts []chain.Query
	for feed := range 24 { // Together they need over twice that cap.
		q := behindFeed(invalid, feed, 0, 5_000_000)
		q.From, q.Time = testSigner, n.headAt(t, n.head.Number).Time+12
		forecasts = append(forecasts, q)
	}
	if told := n.forecast(t.Context(), n.remotes[0], n.head, forecasts); len(told) == 0 || !told[len(told)-1].UpdateFailed {
		t.Errorf("they give %+v", told)
	}
}

func TestACheckTakesTheForecastsThatComeInItsTime(t *testing.T) {
	n, _ := gethTreated(t)
	plan, tests := n.forecastsFor(t, 13, 12)
	nonce := plan.Nonce(testSigner)
	for held, tries := false, 0; !held; tries++ {
		if tries == 100 { // On a busy host some come too late.
			t.Fatal("a price that does not last holds no order")
		}
		answers := n.Check(t.Context(), n.head, plan.Queries, time.Minute)
		if !tests[0].Amend(check.Result{Passed: true}, answers).Passed || answers[nonce].Status != chain.Answered {
			t.Fatalf("they give %+v", answers)
		}
		held = tests[1].Amend(check.Result{Passed: true}, answers).Unfed
	}
}

func TestOneEndpointsForecastHoldsNoOrder(t *testing.T) {
	fails, passes := []chain.Answer{{Status: chain.Reverted, UpdateFailed: true}}, []chain.Answer{{}}
	for _, told := range [][][]chain.Answer{nil, {fails}, {passes, fails}, {fails, passes, fails}} {
		if got := agreedFailure(told, 0, 2); got.UpdateFailed != (len(told) == 3) {
			t.Errorf("%v gives %+v", told, got)
		}
	}
}

func TestAForecastThatAnEndpointCannotMakeCostsACheckNothing(t *testing.T) {
	cuts := func(_ http.ResponseWriter, _ *http.Request, body []byte) []byte {
		if timeOverride.Match(body) {
			panic(http.ErrAbortHandler)
		}
		return body
	}
	for name, treat := range map[string]treatment{
		"it is ignored":            rewrites(timeOverride, "]"),
		"it is refused":            rewrites(timeOverride, ",{},{}]"),
		"it fails a whole request": stops(timeOverride, http.StatusBadRequest),
		"it hangs a whole request": stops(timeOverride, 0),
		"it cuts the connection":   cuts,
	} {
		var shared atomic.Bool
		n, _ := gethTreated(t, func(_ http.ResponseWriter, _ *http.Request, body []byte) []byte {
			if timeOverride.Match(body) && nonceMethod.Match(body) {
				shared.Store(true)
			}
			return body
		}, treat)
		plan, tests := n.forecastsFor(t, 12)
		nonce := plan.Nonce(testSigner)
		answers := n.Check(t.Context(), n.head, plan.Queries, time.Minute)
		if !tests[0].Amend(check.Result{Passed: true}, answers).Passed || answers[nonce].Status != chain.Answered || shared.Load() {
			t.Errorf("%s: they give %+v, and have shared a request: %t", name, answers, shared.Load())
		}
	}
}
