package api

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestEachTroubleSaysWhereItIsAndWhatToDo(t *testing.T) {
	up, down := client.Node{Name: "up", Healthy: true}, client.Node{Name: "down"}
	led := []client.Shard{{Leader: "up"}}
	paused := client.Chain{ChainID: 1, Diagnosis: diagnose(wire.Paused, ""), Changed: &client.Change{By: "ada"}}
	lane := order.Lane{ID: order.LaneID{ChainID: 1, Signer: signerAddress}, Halt: "a theft", SettingsVersion: 7}
	for name, c := range map[string]struct {
		status client.Status
		lane   wire.LaneView
		want   string
	}{
		"a lane misses a block": {lane: wire.LaneView{Health: wire.Stuck, BlockedFor: time.Second}},
		"and many more":         {lane: wire.LaneView{Health: wire.Stuck, BlockedFor: 10 * time.Second}, want: "stuck true  "},
		"a lane halts":          {lane: wire.LaneView{Lane: lane, Health: wire.Halted}, want: "halted true  a theft (settings version 7)"},
		"a chain and so its lane is paused": {
			client.Status{Chains: []client.Chain{paused}}, wire.LaneView{Lane: order.Lane{ID: lane.ID}, Health: wire.Paused},
			"paused false  settings last changed by ada at 0001-01-01 00:00:00 UTC",
		},
		"an active chain's only lane is paused": {
			client.Status{Chains: []client.Chain{{ChainID: 1, Settings: client.Settings{Mode: client.Active}, Diagnosis: paused.Diagnosis, Changed: paused.Changed}}},
			wire.LaneView{Lane: order.Lane{ID: lane.ID, Changed: order.Change{By: "bob", At: 1e6}}, Health: wire.Paused},
			"paused false  settings last changed by bob at 1970-01-01 00:00:01 UTC",
		},
		"a signer is down":     {status: client.Status{Signers: []client.Node{up, down}}, want: "signer_down false down "},
		"every signer is down": {status: client.Status{Signers: []client.Node{down}}, want: "signer_down true down "},
		"a store is down": {
			status: client.Status{Shards: []client.Shard{{Leader: "up", Stores: []client.Store{{Node: up}, {Node: up}, {Node: down}}}}},
			want:   "store_down false down shard 0 stops if it loses another",
		},
		"a shard has no leader": {status: client.Status{Shards: append(led, client.Shard{Shard: 1, Problem: "no answer"})}, want: "no_leader true  shard 1: no answer"},
	} {
		c.lane.Health = cmp.Or(c.lane.Health, wire.Healthy)
		var got string
		for _, w := range troublesOf(&c.status, []*wire.Overview{{Lanes: []wire.LaneView{c.lane}}}) {
			if got += fmt.Sprint(w.Kind, " ", w.Urgent, " ", w.Node, " ", w.Detail); w.Why == "" || w.Advice == "" {
				t.Errorf("%s: %+v is not explained", name, w)
			}
		}
		if got != c.want {
			t.Errorf("%s: %q, want %q", name, got, c.want)
		}
	}
}

func TestNobodyIsToldToStartAStoreThatIsCatchingUp(t *testing.T) {
	overviews := []*wire.Overview{{Warnings: []wire.Warning{{Kind: wire.CatchingUp, Node: "copying"}}}}
	stores := []client.Store{{Node: client.Node{Name: "copying"}}, {Node: client.Node{Name: "dead"}}}
	got := troublesOf(&client.Status{Shards: []client.Shard{{Leader: "up", Stores: stores}}, Warnings: warningsOf(overviews)}, overviews)
	if len(got) != 2 || !strings.HasPrefix(got[0].Advice, "Wait") || !strings.HasPrefix(got[1].Advice, "Start it") {
		t.Errorf("got %+v", got)
	}
}

func TestTheAdviceForAHaltFitsItsCause(t *testing.T) {
	if got := diagnose(wire.Halted, "the store was restored from a backup"+wire.RecoveryHint).Advice; !strings.Contains(got, "kestrel recover") || strings.Contains(got, "active") {
		t.Errorf("during a recovery: %s", got)
	}
	if got := diagnose(wire.Halted, "final block 7 was reorganised away").Advice; !strings.Contains(got, "real chain") || strings.Contains(got, "key") {
		t.Errorf("after a reorg: %s", got)
	}
	if got := diagnose(wire.Halted, "nonce 7 was used by another transaction").Advice; !strings.Contains(got, "active") {
		t.Errorf("otherwise: %s", got)
	}
}
