package api

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 687.
func TestASuspensionThatNothingBearsOutIsRefused(t *testing.T) {
	t.Parallel()
	const open, stranger = `"contract":"` + contract + `"`, `"contract":"0x00000000000000000000000000000000000000aa"`
	const listed, unnamed = `"function":"0x01020304"`, `"function":"0x04030201"`
	// The second shard may have an order that it covers, have it already, not answer, or take long to count its book.
	for _, c := range []struct{ fields, second, refusedField string }{
		{fields: open}, {fields: listed}, {fields: `"ahead":true,` + stranger}, {fields: `"ahead":false`},
		{stranger, "", "contract"}, {unnamed, "", "function"}, {open + "," + listed, "", "function"}, {listed + `,"prefix":"liq-*"`, "", "prefix"},
		{`"function":"liquidate(address who)"`, "order", "function"}, {`"function":" liquidate( address )"`, "order", ""},
		{stranger, "order", ""}, {unnamed, "set", ""}, {unnamed, "silent", ""}, {unnamed, "large", "function"},
	} {
		r := newRig(t, 2, func(r *rig) {
			rules := &r.deps.Node.Cluster.Chains[0].Policy
			rules.Allow = append(rules.Allow, policy.Allow{To: common.Address{1}, Selectors: [][4]byte{{1, 2, 3, 4}}})
		})
		r.play(func(shard int, request *wire.Request) *wire.Reply {
			o := overviewOf(shard)
			if o.Versions.Cluster = order.SuspensionsFrom; request.Proposed == nil {
				return &wire.Reply{Overview: o}
			}
			switch o.Suspensions = []wire.SuspensionView{{Suspension: request.Proposed}}; {
			case shard == 0:
			case c.second == "order":
				o.Suspensions[0].Covered = 1
			case c.second == "set":
				o.Suspensions = append(o.Suspensions, wire.SuspensionView{Suspension: &order.Suspension{Name: "s", SetIn: 7}})
			case c.second == "silent":
				return nil
			case c.second == "large": // Bug 832.
				time.Sleep(1200 * time.Millisecond)
			}
			return &wire.Reply{Overview: o}
		})
		got := r.send(r.request("POST /v1/suspensions/add", `{"name":"s","chain_id":9001,`+c.fields+`}`))
		if got.problem.Field != c.refusedField || (got.status == http.StatusOK) != (c.refusedField == "") {
			t.Errorf("%+v: got %d %s", c, got.status, got.body)
		}
	}
}

// Bug 750.
func TestAClientLearnsEachShardsPositionAndASilentShardHoldsUpNoOther(t *testing.T) {
	var back atomic.Bool
	var granted [2]atomic.Bool
	r := newRig(t, 2)
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		o := overviewOf(shard)
		switch o.Versions.Cluster = order.SuspensionsFrom; {
		case request.Suspend == nil:
		case shard == 1 && !back.Load():
			return nil
		case request.Suspend.At == nil || *request.Suspend.At != uint64(5+shard):
			return &wire.Reply{Problem: wire.Gone, Cursor: uint64(5 + shard)}
		default:
			granted[shard].Store(true)
			back.Store(true)
		}
		return &wire.Reply{Overview: o}
	})
	const body = `{"name":"s","chain_id":9001}`
	if got := r.expect("POST /v1/suspensions/add?position=0", body, http.StatusConflict, client.CodeStalePosition); got.problem.Position != "5.0" {
		t.Errorf("got %s", got.body)
	}
	r.expect("POST /v1/suspensions/add?position=5.", body, http.StatusBadRequest, client.CodeInvalidField)
	if _, err := r.client().Suspend(t.Context(), client.SuspendInput{Name: "s", ChainID: 9001}); err != nil || !granted[0].Load() || !granted[1].Load() {
		t.Errorf("got %v", err)
	}
}

// Bug 885.
func TestTheShardsThatAnswerListTheirSuspensionsAndAnEmptyListIsEveryShardsWord(t *testing.T) {
	var standing atomic.Bool
	r := newRig(t, 2)
	r.play(func(shard int, _ *wire.Request) *wire.Reply {
		o := overviewOf(shard)
		if o.Versions.Cluster = order.SuspensionsFrom; shard == 1 {
			return &wire.Reply{Problem: wire.Denied}
		} else if standing.Load() {
			o.Suspensions = []wire.SuspensionView{{Suspension: &order.Suspension{Name: "s", SetIn: 7}, Stopped: 2, Failing: 1}}
		}
		return &wire.Reply{Overview: o}
	})
	r.expect("GET /v1/suspensions", "", http.StatusServiceUnavailable, client.CodeUnavailable)
	standing.Store(true)
	list := as[client.SuspensionList](t, r.expect("GET /v1/suspensions", "", http.StatusOK, ""))
	if s := list.Suspensions[0]; !slices.Equal(list.Silent, []int{1}) || !slices.Equal(s.SetIn, []uint64{7, 0}) || s.Stopped.Due != 3 {
		t.Errorf("got %+v", list)
	}
}

func TestALiftThatCancelsReachesNoLeaderOfVersion8(t *testing.T) {
	r := newRig(t, 1)
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		o := overviewOf(shard)
		if o.Versions.Cluster = order.SuspensionsFrom; request.Lift != nil && request.Lift.Cancel {
			t.Error("it is asked to cancel")
		}
		return &wire.Reply{Overview: o}
	})
	if got := r.send(r.request("POST /v1/suspensions/lift", `{"name":"s","set_in":[7],"orders":"cancel"}`)); got.problem.Code != client.CodeNeedsUpgrade {
		t.Errorf("got %s", got.body)
	}
	r.expect("POST /v1/suspensions/lift", `{"name":"s","set_in":[7],"orders":"release"}`, http.StatusOK, "")
}

// Bug 883.
func TestAReportHasNoPassFromAnEarlierSuspension(t *testing.T) {
	saved := func(key string, state order.State, passedIn uint64) order.Redacted {
		return order.Redact(&order.Order{Spec: &order.Spec{Key: key, ChainID: 9001}, State: state, Rehearsal: &order.Rehearsal{PassedIn: passedIn, PassedAt: 1}})
	}
	r := newRig(t, 1)
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if request.List != nil {
			return &wire.Reply{Orders: []order.Redacted{saved("due again", order.Queued, 3), saved("passed", order.Waiting, 8), saved("resting", order.Waiting, 3)}}
		}
		o := overviewOf(shard)
		o.Suspensions = []wire.SuspensionView{{Suspension: &order.Suspension{Name: "s", ChainID: 9001, SetIn: 9, Since: 7}}}
		return &wire.Reply{Overview: o}
	})
	r.expect("GET /v1/orders?suspension=other", "", http.StatusBadRequest, client.CodeInvalidField)
	got := as[client.OrderPage](t, r.expect("GET /v1/orders?suspension=s", "", http.StatusOK, "")).Orders
	if len(got) != 2 || got[0].WouldHaveGone != nil || got[1].WouldHaveGone == nil {
		t.Errorf("got %+v", got)
	}
}

func TestALiftThatOneShardRefusesSaysSoAndThatTheOthersHaveIt(t *testing.T) {
	var thirdFails atomic.Bool
	r := newRig(t, 3)
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		o := overviewOf(shard)
		switch o.Versions.Cluster = order.MarksDueFrom; {
		case shard == 1 && request.Lift != nil:
			return &wire.Reply{Problem: wire.Denied, Detail: "the shard is recovering"}
		case shard == 2 && request.Lift != nil && thirdFails.Load():
			return nil
		}
		return &wire.Reply{Overview: o}
	})
	const body = `{"name":"s","set_in":[7,7,7],"orders":"cancel"}`
	got := r.expect("POST /v1/suspensions/lift", body, http.StatusConflict, client.CodeConflict)
	if want := "shards [0 2] have the change, but shard 1 refuses it: the shard is recovering"; got.problem.Detail != want {
		t.Errorf("got %s", got.body)
	}
	thirdFails.Store(true)
	r.expect("POST /v1/suspensions/lift", body, http.StatusGatewayTimeout, client.CodeOutcomeUnknown)
}
