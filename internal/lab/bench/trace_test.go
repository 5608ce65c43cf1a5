package bench

import (
	"maps"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/node/trace"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestATraceFollowsAnOrderThroughARoundThatCameToNothing(t *testing.T) {
	lane, other := order.LaneID{ChainID: 1, Signer: [20]byte{1}}, order.LaneID{ChainID: 2}
	leader, holder, signer := &traced{}, &traced{}, &traced{}
	signer.Name = "signer-2"
	note := func(n *traced, at int64, kind trace.Kind, received bool, round int64, keys ...string) {
		s := trace.Step{At: at, Kind: kind, Received: received, Lane: lane, Number: uint64(round), Stamp: 100 * round, Keys: keys}
		if kind == trace.Work || kind == trace.Journal {
			s.Orders = []order.ID{7}
		}
		n.steps = append(n.steps, s)
	}
	note(leader, 10, trace.Fired, false, 0, "stop")
	note(leader, 10, trace.Holdup, false, 0, "room")
	note(leader, 20, trace.Work, false, 1)
	note(holder, 21, trace.Work, true, 1, "stop")
	note(holder, 40, trace.Ready, false, 1, "block 12 is late")
	note(leader, 41, trace.Ready, true, 1)
	note(leader, 45, trace.Holdup, false, 0, "quota")
	note(leader, 50, trace.Work, false, 2)
	note(holder, 51, trace.Work, true, 2, "stop")
	note(holder, 60, trace.Sign, false, 2)
	note(signer, 61, trace.Sign, true, 2)
	note(holder, 70, trace.Sign, false, 2) // A hedge
	note(signer, 80, trace.Journal, false, 2)
	note(leader, 81, trace.Journal, true, 2)
	note(leader, 85, trace.Saved, false, 0, "stop")
	note(leader, 87, trace.Ready, true, 2)
	leader.steps = append(leader.steps, trace.Step{At: 30, Kind: trace.Holdup, Lane: other, Keys: []string{"another chain's"}})

	p := joinSteps(stepsOf([]*traced{leader, holder, signer}, 1), 1)
	passages := p.passages([]entrant{{Order: &audit.Order{Key: "stop", Includable: 90, Included: 99}}, {Order: &audit.Order{Key: "unseen", Included: 99}}})
	if len(passages) != 1 || passages[0].at != [phases]int64{10, 20, 60, 80, 85, 90, 99} || passages[0].checks != 2 || passages[0].last.signer != signer.Name {
		t.Fatalf("%+v", passages)
	}
	want := map[string]float64{
		"idle: no order is due": 10, "idle: room": 10 + 4, "idle: quota": 5 + 13, inVain: 19, onTheWay: 2 + 5,
		"waiting for the check's answers": 9, "waiting for signatures": 19, "waiting for the commit": 4,
	}
	if spent := p.laneTime(0, 100); !maps.Equal(spent, want) || p.verdicts["block N is late"] != 1 {
		t.Errorf("%v, %v", spent, p.verdicts)
	}
}

func TestANodesCountGoesOnAcrossItsRestart(t *testing.T) {
	var cpu total
	for second, count := range []float64{50, 51, 0.5, 1} {
		cpu.add(time.Unix(int64(second), 0), count)
	}
	if share := cpu.share(int64(time.Second/2), int64(5*time.Second/2)); share != (0.5+0.5+0.25)/2 {
		t.Errorf("its share is %v", share)
	}
}

func TestScalingOneRunLeavesTheCaseAsItWas(t *testing.T) {
	only := Options{Only: []string{r2Name}, Models: []string{"base"}}
	scaled := only
	scaled.Room, scaled.Providers, scaled.Burn = 5, 10, true
	large, usual := plansOf("R2", scaled)[0], plansOf("R2", only)[0]
	if large.models[0].rules.Limit != 5*usual.models[0].rules.Limit || usual.contest.real.burnt ||
		large.contest.real.providers[2].GasPerSecond != 10*usual.contest.real.providers[2].GasPerSecond {
		t.Errorf("%+v beside %+v", large.contest.real, usual.contest.real)
	}
}
