package api

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The resolvers of riskRig, besides the saved one. It owes a version of its only subject that has traded, and is armed with the next.
var (
	redeployed, recounting, renumbering = common.Address{3}, common.Address{4}, common.Address{5}
	otherFunction, unreadable           = common.Address{6}, common.Address{7}
	outOfGas                            = common.Address{8}
)

func riskRig(t *testing.T, saves *atomic.Int64) *rig {
	const traded, owed, renumbered = 0, 1, 9
	r := newRig(t, 1, func(r *rig) {
		r.deps.Preview = func(_ context.Context, w *order.Watch, _ []order.Subject, _ int) (watch.Sample, error) {
			a := wire.Answer{Subject: loan(1), Kind: wire.OwesOrder, Version: common.Hash{31: owed}, Spec: &order.Spec{Call: order.Call{To: common.HexToAddress(contract), Data: []byte("sell 1")}}}
			switch w.Resolver {
			case recounting:
				a.Version[31] = traded
			case renumbering:
				a.Version[31] = renumbered
			case otherFunction:
				a.Spec.Call.Data = []byte("fund 1")
			case outOfGas:
				a = wire.Answer{Subject: a.Subject, Kind: wire.OwesUnknown, Detail: "out of gas"}
			case unreadable:
				return watch.Sample{}, errors.New("no RPC endpoint has a recent block")
			}
			return watch.Sample{At: order.BlockRef{Number: 700}, Answers: []wire.Answer{a}}, nil
		}
	})
	saved := must.Get(watchOf(r, loans()))
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		reply := &wire.Reply{}
		switch {
		case request.Overview:
			reply.Overview = &wire.Overview{Versions: wire.Versions{Cluster: 8}, Watches: []wire.WatchView{{Watch: saved, Next: 500, Subjects: make([]int, order.SubjectStates)}}}
		case request.Watch != nil:
			saves.Add(1)
			return savedWatch(shard, request)
		case request.Subjects != nil:
			for _, a := range request.Subjects.Suppose {
				view := wire.SubjectView{Subject: a.Subject, State: order.Armed, Runs: 2, TradesAgain: a.Version[31] == renumbered}
				if a.Kind == wire.OwesOrder && a.Version[31] == traded {
					view.State = order.Traded
				}
				reply.Subjects = append(reply.Subjects, view)
			}
		}
		return reply
	})
	return r
}

func watchOf(r *rig, d client.WatchDefinition) (*order.Watch, error) {
	w, refusal := (&server{Deps: r.deps}).watchOf(&d)
	if refusal != nil {
		return nil, errors.New(refusal.Detail)
	}
	return w, nil
}

// Bugs 848, 858, 859 and 901.
func TestADefinitionThatWouldRepeatOrSkipTradesIsSavedOnlyWithThatRiskNamed(t *testing.T) {
	const repay = "Repay(address indexed onBehalfOf)"
	for name, c := range map[string]struct {
		edit        func(*client.WatchDefinition)
		risk, shown string
	}{
		"another round":          {edit: func(d *client.WatchDefinition) { d.RoundMS = 9000 }},
		"one more event":         {edit: func(d *client.WatchDefinition) { d.Events = append(d.Events, repay) }},
		"the same resolver anew": {edit: func(d *client.WatchDefinition) { d.Resolver = redeployed }},
		"a block that is read":   {edit: func(d *client.WatchDefinition) { d.FromBlock = 500 }},
		"a watch of other calls": {edit: func(d *client.WatchDefinition) { d.Name, d.Resolver = "funding", otherFunction }},
		"another subject":        {func(d *client.WatchDefinition) { d.Subject = []string{"user"} }, client.RiskRepeat, "0x1"},
		"other versions":         {func(d *client.WatchDefinition) { d.Resolver = renumbering }, client.RiskRepeat, "0x1"},
		"a twin":                 {func(d *client.WatchDefinition) { d.Name, d.Resolver = "twin", redeployed }, client.RiskRepeat, "the watch loans"},
		"a twin by another word": {func(d *client.WatchDefinition) { d.Name, d.Resolver, d.Subject = "twin", redeployed, []string{"user"} }, client.RiskRepeat, "the watch loans"},
		"an unresolved twin":     {func(d *client.WatchDefinition) { d.Name, d.Resolver = "twin", outOfGas }, client.RiskRepeat, "the watch loans"},
		"a dropped event":        {func(d *client.WatchDefinition) { d.Events = []string{repay} }, client.RiskSkip, "Borrow("},
		"another venue":          {func(d *client.WatchDefinition) { d.Contract[1]++ }, client.RiskSkip, "another name"},
		"versions from zero":     {func(d *client.WatchDefinition) { d.Resolver = recounting }, client.RiskSkip, "0x1"},
		"an unread block":        {func(d *client.WatchDefinition) { d.FromBlock = 600 }, client.RiskSkip, "500 to 599"},
	} {
		t.Run(name, func(t *testing.T) {
			var saves atomic.Int64
			api, d := riskRig(t, &saves).client(), loans()
			c.edit(&d)
			save, isChange := api.AddWatch, d.Name == loans().Name
			if isChange {
				save = api.ChangeWatch
			}
			preview := must.Get(api.PreviewWatch(t.Context(), client.PreviewInput{Definition: d, Change: isChange}))
			if shown := convertEach(preview.Risks, func(r *client.WatchRisk) string { return r.Risk }); strings.Join(shown, ",") != c.risk {
				t.Fatalf("the preview shows %+v", preview.Risks)
			}
			var named []string
			if c.risk != "" {
				named = []string{c.risk}
				other := slices.DeleteFunc([]string{client.RiskRepeat, client.RiskSkip}, func(risk string) bool { return risk == c.risk })
				if _, err := save(t.Context(), d, other...); !errors.Is(err, client.ErrConflict) || !strings.Contains(err.Error(), c.shown) || saves.Load() != 0 {
					t.Fatalf("got %v, and %d saves", err, saves.Load())
				}
			}
			must.Get(save(t.Context(), d, named...))
		})
	}
}

func TestAChangeThatCannotBeExaminedNeedsBothRisksNamed(t *testing.T) {
	var saves atomic.Int64
	r, d := riskRig(t, &saves), loans()
	d.Resolver = unreadable
	r.expect("POST /v1/watches/change?position=0&accept_risk=skip", bodyOf(d), 503, client.CodeUnavailable)
	r.expect("POST /v1/watches/change?position=0&accept_risk=yes", bodyOf(d), 400, client.CodeInvalidField)
	r.expect("POST /v1/watches/change?position=0&accept_risk=skip,repeat", bodyOf(d), 200, "")
}

func TestANewResolverThatLeavesASubjectWithRunsUnresolvedNeedsBothRisksNamed(t *testing.T) {
	var saves atomic.Int64
	r, d := riskRig(t, &saves), loans()
	d.Resolver = outOfGas
	r.expect("POST /v1/watches/change?position=0&accept_risk=skip", bodyOf(d), 409, client.CodeConflict)
	r.expect("POST /v1/watches/change?position=0&accept_risk=repeat", bodyOf(d), 409, client.CodeConflict)
	r.expect("POST /v1/watches/change?position=0&accept_risk=skip,repeat", bodyOf(d), 200, "")
}
