package api

import (
	"context"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// verdicts are what a resolver says of the loans 1 and 2: a function that it owes, "-" for nothing, or "?" for no answer.
type verdicts [2]string

// risksAmong previews loans with the last verdicts. The others are the saved one's and a rival's, unless they are empty.
func risksAmong(t *testing.T, saved, rival, proposed verdicts, rivalReads string, hadRuns bool) string {
	said := []verdicts{saved, rival, proposed}
	r := newRig(t, 1, func(r *rig) {
		r.deps.Preview = func(_ context.Context, w *order.Watch, _ []order.Subject, _ int) (sample watch.Sample, _ error) {
			for i, says := range said[w.Resolver[0]-1] {
				a := wire.Answer{Subject: []order.Subject{loan(1), loan(2)}[i], Kind: map[string]wire.AnswerKind{"-": wire.OwesNothing, "?": wire.OwesUnknown}[says]}
				if a.Kind == 0 {
					a.Kind, a.Spec = wire.OwesOrder, &order.Spec{Call: order.Call{To: common.HexToAddress(contract), Data: []byte(says + string(a.Subject))}}
				}
				sample.Answers = append(sample.Answers, a)
			}
			return sample, nil
		}
	})
	definitions := []client.WatchDefinition{loans(), loans(), loans()}
	if definitions[1].Name = "rival"; rivalReads != "" {
		definitions[1].Events = []string{rivalReads}
	}
	overview := &wire.Overview{Versions: wire.Versions{Cluster: 8}}
	for i := range definitions {
		if definitions[i].Resolver = (common.Address{byte(i + 1)}); i < 2 && said[i] != (verdicts{}) {
			overview.Watches = append(overview.Watches, wire.WatchView{Watch: must.Get(watchOf(r, definitions[i])), Next: 500})
		}
	}
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		switch {
		case request.Overview:
			return &wire.Reply{Overview: overview}
		case request.Get != nil && hadRuns:
			run := openOrder(request.Get.Key)
			run.Spec.Call.To = common.HexToAddress(contract)
			return &wire.Reply{Orders: []order.Redacted{order.Redact(run)}}
		case request.Subjects != nil && hadRuns:
			return &wire.Reply{Subjects: convertEach(request.Subjects.Suppose, func(a *wire.Answer) wire.SubjectView {
				return wire.SubjectView{Subject: a.Subject, State: order.Armed, TradesAgain: owesOrder(a)}
			})}
		}
		return &wire.Reply{}
	})
	preview := must.Get(r.client().PreviewWatch(t.Context(), client.PreviewInput{Definition: definitions[2], Change: saved != verdicts{}}))
	return strings.Join(convertEach(preview.Risks, func(r *client.WatchRisk) string { return r.Risk }), ",")
}

func TestAnUnresolvedSubjectIsARiskOnlyWhereItCouldHideANewTwin(t *testing.T) {
	const otherEvent = "Repay(address indexed onBehalfOf)"
	dusty := verdicts{"sell", "?"}
	for name, c := range map[string]struct {
		saved, rival, proposed verdicts
		rivalReads, risk       string
	}{
		"a change beside a watch of other logs":   {dusty, verdicts{"-", "-"}, dusty, otherEvent, ""},
		"a change beside one of the same logs":    {dusty, verdicts{"fund", "fund"}, dusty, "", ""},
		"a change beside the other one's dust":    {verdicts{"sell", "-"}, verdicts{"fund", "?"}, verdicts{"sell", "-"}, "", ""},
		"a new watch beside one of other logs":    {verdicts{}, verdicts{"-", "?"}, dusty, otherEvent, ""},
		"a new watch, where that one owes a call": {verdicts{}, verdicts{"-", "sell"}, dusty, otherEvent, client.RiskRepeat},
		"a change that resolves less":             {verdicts{"sell", "sell"}, verdicts{"fund", "fund"}, dusty, "", client.RiskRepeat},
		"a change that shows no call":             {verdicts{"?", "?"}, verdicts{"fund", "fund"}, verdicts{"?", "?"}, "", client.RiskRepeat},
		"a change to another function":            {verdicts{"sell", "-"}, verdicts{"?", "?"}, verdicts{"fund", "-"}, "", client.RiskRepeat},
	} {
		if got := risksAmong(t, c.saved, c.rival, c.proposed, c.rivalReads, false); got != c.risk {
			t.Errorf("%s: the risks are %q, want %q", name, got, c.risk)
		}
	}
}

func TestANameThatComesBackWithAnUnresolvedSubjectHasBothRisksIfThatHadRuns(t *testing.T) {
	for hadRuns, want := range map[bool]string{false: "", true: "repeat,skip"} {
		if got := risksAmong(t, verdicts{}, verdicts{}, verdicts{"-", "?"}, "", hadRuns); got != want {
			t.Errorf("with runs %v the risks are %q, want %q", hadRuns, got, want)
		}
	}
}

// Bug 972.
func TestANameThatComesBackWithNewVersionsAtTheSameContractWouldRepeat(t *testing.T) {
	if got := risksAmong(t, verdicts{}, verdicts{}, verdicts{"-", "sell"}, "", true); got != client.RiskRepeat {
		t.Errorf("the risks are %q", got)
	}
}
