package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const aaveBorrow = "event Borrow(address indexed reserve, address user, address indexed onBehalfOf, uint256 amount,\n uint8 mode, uint256 rate, uint16 indexed code);"

func loans() client.WatchDefinition {
	return client.WatchDefinition{
		Name: "loans", ChainID: 9001, Contract: common.Address{1}, Resolver: common.Address{2}, Events: []string{aaveBorrow}, Subject: []string{"onBehalfOf"},
		ResolverGas: order.DefaultResolverGas, MaxRuns: order.DefaultMaxRuns, RoundMS: 300_000,
	}
}

func loan(n int) order.Subject { return must.Get(order.ParseSubject(fmt.Sprint(n))) }

func TestADeclarationGivesItsTopicAndItsSubjectsPlaces(t *testing.T) {
	names := []string{"onBehalfOf", "amount", "user"}
	event := must.Get(watchedEvent(aaveBorrow, names))
	if event.Topic.Hex() != "0xb3d084820fb1a9decffb176436bd02558d15fac9b0ddfed8c465bc7359d7dce0" ||
		!slices.Equal(event.Subject, []order.LogWord{{Topic: 2}, {Word: 1}, {}}) || !slices.Equal(subjectNames(&event), names) {
		t.Errorf("got %+v", event)
	}
	if event := must.Get(watchedEvent("E(string note, (address, uint8)[] legs, (uint8,bool) indexed, uint256 id)", []string{"id"})); event.Subject[0].Word != 2 {
		t.Errorf("got %+v", event)
	}
	for declaration, want := range map[string]struct {
		signature string
		at        order.LogWord
		topics    uint8
	}{
		"\ufeffevent\u00a0E(address payable indexed t, uint indexed id); // Its (last) one":           {"E(address,uint256)", order.LogWord{Topic: 2}, 3},
		"E(\n(uint a, /* b, */ int8[3] b)[2] legs, // these\n uint [2][] c, (bytes, bool) d, int id)": {"E((uint256,int8[3])[2],uint256[2][],(bytes,bool),int256)", order.LogWord{Word: 10}, 1},
		"E(address payableTo, uint8 indexedAt, string indexed id)":                                    {"E(address,uint8,string)", order.LogWord{Topic: 1}, 2},
	} {
		event, err := watchedEvent(declaration, []string{" id"})
		if err != nil || event.Topic != crypto.Keccak256Hash([]byte(want.signature)) || event.Subject[0] != want.at || event.Topics != want.topics {
			t.Errorf("%q: got %+v, %v", declaration, event, err)
		}
	}
	if _, err := watchedEvent("E(uint256 id)", []string{"id", "id"}); err == nil {
		t.Error("a subject may name one parameter twice")
	}
	for declaration, cause := range map[string]string{
		"E(Side side, uint256 id)": "enum", "E": "as in Solidity", "E(uint256 id) anonymous": "is anonymous", "E(uint256 id indexed)": "is not a type",
		"E(uint256 other)": "no parameter named", "E(bytes id)": "not one word", "E(bool id, uint256 id)": "two parameters named",
		"E(bool indexed, bool indexed, bool indexed, uint256 indexed id)": "more than 3 indexed", "E(bool[99999999999][9], uint256 id)": "words of data",
	} {
		if _, err := watchedEvent(declaration, []string{"id"}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", declaration, err, cause)
		}
	}
}

func TestAnAnswerMeetsTheRulesOfAClientsOrder(t *testing.T) {
	cluster, defined := newRig(t, 1).deps.Node.Current(), &order.Watch{Name: "loans", ChainID: 9001}
	venue := order.Call{To: common.HexToAddress(contract)}
	for cause, spec := range map[string]order.Spec{
		"":                {Call: venue, Trigger: &order.Condition{Probe: order.Probe{To: venue.To}, Op: order.Lte}, Signer: &common.Address{9}},
		"allow":           {Call: order.Call{To: common.Address{9}}},
		"expires_at":      {Call: venue, NotBefore: 1e15},
		"op":              {Call: venue, Trigger: &order.Condition{Op: 77}},
		"preconditions":   {Call: venue, Preconditions: slices.Repeat([]order.Condition{{Op: order.Eq}}, 65)},
		"no source is na": {Call: order.Call{To: venue.To, Data: []byte("fill")}, Append: &order.Feed{Source: "prices", ID: "ETH"}},
	} {
		answers := []wire.Answer{{Subject: loan(1), Kind: wire.OwesOrder, Version: common.Hash{31: 5}, Spec: &spec}}
		VetAnswers(cluster, defined, answers)
		a := answers[0]
		if valid := cause == ""; valid != (a.Kind == wire.OwesOrder) || !strings.Contains(a.Detail, cause) ||
			valid && (!defined.IsRunSpec(a.Subject, a.Version, a.Spec) || a.Spec.OCO != "9001:0x5" || a.Spec.Retries() != 0) {
			t.Errorf("%q: got %+v", cause, a)
		}
		if isWellFormed := cause == "" || cause == "allow" || cause == "no source is na"; isWellFormed != (a.Spec != nil) {
			t.Errorf("%q: its order is %+v", cause, a.Spec)
		}
	}
}

// watchRig has two shards at a version, which answer what concerns watches by a script.
func watchRig(t *testing.T, version uint8, answer script, preview ...wire.Answer) *rig {
	r := newRig(t, 2, func(r *rig) {
		r.deps.Preview = func(_ context.Context, w *order.Watch, _ []order.Subject, _ int) (watch.Sample, error) {
			if w.Resolver == (common.Address{0xba, 0xd}) {
				return watch.Sample{}, fmt.Errorf("%w: the resolver has no code", ErrUnfitWatch)
			}
			return watch.Sample{At: order.BlockRef{Number: 7}, Answers: slices.Clone(preview), Unseen: w.Events[:1]}, nil
		}
	})
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if request.Overview {
			return &wire.Reply{Overview: &wire.Overview{Versions: wire.Versions{Cluster: version}}}
		}
		return answer(shard, request)
	})
	return r
}

func savedWatch(shard int, request *wire.Request) *wire.Reply {
	view := wire.WatchView{Watch: request.Watch.To, Subjects: make([]int, order.SubjectStates), ReadTo: uint64(10 - shard), Lag: uint64(shard)}
	view.Subjects[order.Armed] = 2
	return &wire.Reply{Overview: &wire.Overview{Watches: []wire.WatchView{view}}}
}

func bodyOf(value any) string { return string(must.Get(json.Marshal(value))) }

func TestAWatchIsAddedToEveryShardOrItsOutcomeIsUnknown(t *testing.T) {
	var busy atomic.Bool
	r := watchRig(t, 8, func(shard int, request *wire.Request) *wire.Reply {
		if shard == 1 && busy.Load() {
			return &wire.Reply{Problem: wire.Busy}
		}
		return savedWatch(shard, request)
	})
	got := as[client.Watch](t, r.expect("POST /v1/watches/add?position=0", bodyOf(loans()), http.StatusOK, ""))
	if !reflect.DeepEqual(got.Definition, loans()) || got.Subjects.Armed != 4 || got.ReadToBlock != 9 || got.LagBlocks != 1 || got.Trouble != "" {
		t.Errorf("got %+v", got)
	}
	busy.Store(true)
	r.expect("POST /v1/watches/add?position=0", bodyOf(loans()), http.StatusGatewayTimeout, client.CodeOutcomeUnknown)
}

func TestABadWatchIsRefusedBeforeAnyShardHearsOfIt(t *testing.T) {
	unheard := func(int, *wire.Request) *wire.Reply {
		t.Error("a shard has heard of it")
		return &wire.Reply{Problem: wire.Busy}
	}
	r := watchRig(t, 8, unheard)
	for cause, spoil := range map[string]func(*client.WatchDefinition){
		"lower-case":     func(d *client.WatchDefinition) { d.Name = "My:loans}" },
		"not configured": func(d *client.WatchDefinition) { d.ChainID++ },
		"events[1]":      func(d *client.WatchDefinition) { d.Events = append(d.Events, "Repay(address user)") },
		"1 to 3 words":   func(d *client.WatchDefinition) { d.Subject = nil },
		"only block 7":   func(d *client.WatchDefinition) { d.FromBlock = 1000 },
		"no code":        func(d *client.WatchDefinition) { d.Resolver = common.Address{0xba, 0xd} },
	} {
		d := loans()
		spoil(&d)
		if _, err := r.client().AddWatch(t.Context(), d); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	watchRig(t, 7, unheard).expect("POST /v1/watches/add?position=0", bodyOf(loans()), http.StatusUnprocessableEntity, client.CodeNeedsUpgrade)
}

func TestARemovalIsDoneOnceNoShardHasTheWatch(t *testing.T) {
	var holder atomic.Int64
	r := watchRig(t, 8, func(shard int, _ *wire.Request) *wire.Reply {
		if holder.CompareAndSwap(int64(shard), -1) {
			return &wire.Reply{Overview: &wire.Overview{}}
		}
		return &wire.Reply{Problem: wire.NotFound}
	})
	r.expect("POST /v1/watches/remove?position=0", `{"name":"loans"}`, http.StatusOK, "")
	r.expect("POST /v1/watches/remove?position=0", `{"name":"loans"}`, http.StatusNotFound, client.CodeNotFound)
}

func TestPagesOfSubjectsMissNoneThoughAShardsPageIsShort(t *testing.T) {
	r := watchRig(t, 8, func(shard int, request *wire.Request) *wire.Reply {
		reply, steps := &wire.Reply{}, []int{2, 9}[shard]
		for n := shard; n < 30 && !reply.More; n += 2 {
			if loan(n) <= request.Subjects.After {
				continue
			}
			if reply.More = steps == 0; !reply.More {
				reply.Subjects, reply.Last, steps = append(reply.Subjects, wire.SubjectView{Subject: loan(n), State: order.Armed}), string(loan(n)), steps-1
			}
		}
		return reply
	})
	count := 0
	for query := "?limit=3"; ; {
		page := as[client.SubjectPage](t, r.expect("GET /v1/watches/loans/subjects"+query, "", http.StatusOK, ""))
		for _, s := range page.Subjects {
			if count++; s.Subject != loan(count-1).String() {
				t.Fatalf("number %d is %s", count, s.Subject)
			}
		}
		if query = "?limit=3&after=" + page.Next; page.Next == "" {
			break
		}
	}
	if count != 30 {
		t.Errorf("%d subjects are listed", count)
	}
}

func TestAPreviewShowsWhatWouldTradeAgain(t *testing.T) {
	owes := func(n int, to common.Address) wire.Answer {
		return wire.Answer{Subject: loan(n), Kind: wire.OwesOrder, Spec: &order.Spec{Call: order.Call{To: to}}}
	}
	r := watchRig(t, 8, func(_ int, request *wire.Request) *wire.Reply {
		reply := &wire.Reply{}
		for _, a := range request.Subjects.Suppose {
			state := map[wire.AnswerKind]order.SubjectState{wire.OwesOrder: order.Armed, wire.OwesInvalid: order.Invalid}[a.Kind]
			reply.Subjects = append(reply.Subjects, wire.SubjectView{Subject: a.Subject, State: state, Detail: a.Detail, TradesAgain: state == order.Armed})
		}
		return reply
	}, owes(1, common.HexToAddress(contract)), owes(2, common.Address{9}))
	got := as[client.Preview](t, r.expect("POST /v1/watches/preview", bodyOf(client.PreviewInput{Definition: loans(), Change: true}), http.StatusOK, ""))
	if !slices.Equal(got.UnseenEvents, loans().Events[:1]) {
		t.Errorf("it shows %q as unseen", got.UnseenEvents)
	}
	if again, bad := got.Subjects[0], got.Subjects[1]; !again.TradesAgain || again.Order.To != common.HexToAddress(contract) || bad.TradesAgain || bad.Subject.State != "invalid" {
		t.Errorf("got %+v", got)
	}
}

func TestAClientIsToldThatARunsKeyIsNotItsOwn(t *testing.T) {
	r := newRig(t, 1)
	r.always(wire.Reply{Results: []wire.Result{{Status: wire.Forbidden}}})
	key := order.RunKey("loans", loan(1), 1)
	r.expect("POST /v1/orders", bodyOf(client.Request{Key: key, ChainID: 9001, To: common.HexToAddress(contract)}), http.StatusForbidden, client.CodeForbidden)
	r.expect("POST /v1/orders/"+key+"/cancel", "", http.StatusForbidden, client.CodeForbidden)
}

func TestEachShardIsGivenItsPartOfAPosition(t *testing.T) {
	r := watchRig(t, 8, func(shard int, request *wire.Request) *wire.Reply {
		if at := request.Watch.At; at == nil || *at != uint64(5+shard) {
			return &wire.Reply{Problem: wire.Denied, Detail: "moved on"}
		}
		return savedWatch(shard, request)
	})
	r.expect("POST /v1/watches/add?position=5.6", bodyOf(loans()), http.StatusOK, "")
	r.expect("POST /v1/watches/add?position=5.", bodyOf(loans()), http.StatusGatewayTimeout, client.CodeOutcomeUnknown)
	r.expect("POST /v1/watches/remove", `{"name":"loans"}`, http.StatusBadRequest, client.CodeMissingField) // Bug 764.
	r.expect("POST /v1/watches/add?position=5", bodyOf(loans()), http.StatusBadRequest, client.CodeInvalidField)
	if _, err := r.client().AddWatch(t.Context(), loans()); !errors.Is(err, client.ErrConflict) { // It reads 0.0.
		t.Errorf("got %v", err)
	}
}

func TestNoWatchIsSaidToBeGoneWhileAShardIsDown(t *testing.T) {
	r := watchRig(t, 8, func(int, *wire.Request) *wire.Reply { return &wire.Reply{Problem: wire.NotFound} })
	r.stopShard[1]()
	r.expect("POST /v1/watches/remove?position=0", `{"name":"loans"}`, http.StatusServiceUnavailable, client.CodeUnavailable)
	r.expect("GET /v1/watches/loans", "", http.StatusServiceUnavailable, client.CodeUnavailable)
	if list := as[client.WatchList](t, r.expect("GET /v1/watches", "", http.StatusOK, "")); !slices.Equal(list.Silent, []int{1}) {
		t.Errorf("got %+v", list)
	}
}

func TestAWatchThatOnlySomeShardsHaveIsATrouble(t *testing.T) {
	watch, _ := (&server{Deps: newRig(t, 1).deps}).watchOf(new(loans()))
	overviews := []*wire.Overview{{}, savedWatch(1, &wire.Request{Watch: &wire.WatchChange{To: watch}}).Overview}
	if troubles := troublesOf(&client.Status{Watches: watchesOf(overviews)}, overviews); len(troubles) != 1 || troubles[0].Kind != "watch_uneven" {
		t.Errorf("got %+v", troubles)
	}
}
