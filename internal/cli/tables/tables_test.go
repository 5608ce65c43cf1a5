package tables

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
)

func TestStrangersTextStaysText(t *testing.T) {
	const nasty = "x\x1b[2J\nforged\t\u202e\xff"
	o := &client.Order{Request: client.Request{Key: nasty}, RevertReason: nasty, Failure: &client.Failure{Detail: nasty}, Nonce: new(uint64), Attempts: make([]client.Attempt, 1)}
	var out strings.Builder
	err := errors.Join(
		Order(&out, o), Orders(&out, []*client.Order{o}), Journal(&out, []*client.Order{o}), Event(&out, &client.Event{Key: nasty}),
		Submitted(&out, []client.Result{{Key: nasty, Problem: client.NewProblem(client.CodePolicy, nasty)}}),
		Lane(&out, &client.Lane{Diagnosis: client.Diagnosis{Detail: nasty}, Blocking: &client.Blocking{Key: nasty}}),
	)
	if got := out.String(); err != nil || strings.ContainsAny(got, "\x1b\t\u202e\ufffd") || strings.Contains(got, "\nforged") || !strings.Contains(got, `\x1b[2J\nforged`) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestLanesExplainEachCauseOnce(t *testing.T) {
	unfunded := client.Lane{Balance: "1500000000000000", Diagnosis: client.Diagnosis{Health: "unfunded", Why: "It is empty.", Advice: "Fund it."}}
	var out strings.Builder
	err := Lanes(&out, client.LaneList{Lanes: []client.Lane{unfunded, {Diagnosis: client.Diagnosis{Health: client.Healthy}}, unfunded}})
	if got := out.String(); err != nil || strings.Count(got, "Fund it.") != 1 || strings.Count(got, "0.0015") != 2 || strings.Count(got, "healthy") != 1 {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestStatusAdvisesOnceOnShardsWithNoLeader(t *testing.T) {
	led, silent := client.Shard{Leader: "store-1"}, client.Shard{Problem: "no answer"}
	for _, c := range []struct {
		shards         []client.Shard
		advice, counts int
	}{
		{[]client.Shard{led}, 0, 1},
		{[]client.Shard{led, silent}, 1, 1},
		{[]client.Shard{silent, silent}, 1, 0},
	} {
		var out strings.Builder
		err := Status(&out, &client.Status{Shards: c.shards})
		if got := out.String(); err != nil || strings.Count(got, "Start all of its stores") != c.advice || strings.Count(got, "0 queued") != c.counts {
			t.Errorf("%v:\n%s", err, got)
		}
	}
}
