package witness

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func notary(authority pki.Pair, name string, role pki.Role) Notary {
	return Notary{Credentials: must.Get(pki.TLS(authority.Cert, must.Get(pki.Issue(authority, pki.Identity{Name: name, Role: role})))), Cluster: "ours", Shard: 1}
}

func signed(n Notary) wire.Commit {
	commit := wire.Commit{Generation: 1, Term: 2, TermID: 3, Index: 4}
	n.Sign(&commit)
	return commit
}

func TestOnlyAStoreOfTheShardCanMakeACommit(t *testing.T) {
	ours, theirs := must.Get(pki.NewAuthority("ours")), must.Get(pki.NewAuthority("ours"))
	leader, judge := notary(ours, "store-1", pki.Store), notary(ours, "store-2", pki.Store)
	must.Do(t, judge.Verify(new(signed(leader))))
	edited := func(edit func(*wire.Commit)) wire.Commit {
		commit := signed(leader)
		edit(&commit)
		return commit
	}
	for name, commit := range map[string]wire.Commit{
		"unsigned":              {Index: 4},
		"by an executor":        signed(notary(ours, "executor-1", pki.Executor)),
		"of another authority":  signed(notary(theirs, "store-1", pki.Store)),
		"of another cluster":    signed(Notary{leader.Credentials, "theirs", 1}),
		"of another shard":      signed(Notary{leader.Credentials, "ours", 0}),
		"with a later index":    edited(func(c *wire.Commit) { c.Index++ }),
		"with another term":     edited(func(c *wire.Commit) { c.TermID++ }),
		"with a wider window":   edited(func(c *wire.Commit) { c.Widest = []wire.ChainWindow{{ChainID: 1, Window: 2}} }),
		"of a later generation": edited(func(c *wire.Commit) { c.Generation++ }),
	} {
		if judge.Verify(&commit) == nil {
			t.Errorf("a commit %s was believed", name)
		}
	}
}

var executor, signer = pki.Identity{Name: "executor-1", Role: pki.Executor}, pki.Identity{Name: "signer-1", Role: pki.Signer}

func TestAPanelWaitsOnlyBrieflyOnceASignerRemembers(t *testing.T) {
	for _, c := range []struct {
		wait  time.Duration
		heard map[pki.Identity]uint64
	}{
		{0, map[pki.Identity]uint64{executor: 0, signer: 0}}, {patience, map[pki.Identity]uint64{signer: 7}},
		{blindPatience, map[pki.Identity]uint64{signer: 0}}, {blindPatience, map[pki.Identity]uint64{executor: 7}},
	} {
		wait, heard := c.wait, c.heard
		p := Panel{Expected: []string{executor.Name, signer.Name}}
		if p.Complete(time.Hour) {
			t.Error("it is complete without any witness")
		}
		for who, index := range heard {
			p.Hear(who, wire.Commit{Index: index}, time.Hour)
		}
		if !p.Complete(time.Hour+wait) || wait > 0 && p.Complete(time.Hour+wait-1) {
			t.Errorf("having heard %v, it does not wait %s", heard, wait)
		}
	}
	p := Panel{Expected: []string{executor.Name, signer.Name}}
	if p.Hear(executor, wire.Commit{}, time.Second); p.Complete(time.Hour) {
		t.Error("an executor that remembers nothing is enough")
	}
}

func TestAWitnessThatForgetsDoesNotWithdrawItsAttestation(t *testing.T) {
	var p Panel
	for _, commit := range []wire.Commit{{Index: 9}, {Generation: 1, Index: 5}, {Index: 20}, {}} {
		p.Hear(executor, commit, 0)
	}
	if all, _ := p.Attestations(); len(all) != 1 || all[0].Commit.Index != 5 {
		t.Errorf("the panel holds %+v", all)
	}
}

func TestAMemoryOutlastsItsProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "file")
	run := func(shown *wire.Commit) (found *wire.Commit) {
		m := NewMemory()
		must.Do(t, m.Load(path))
		ctx, stop := context.WithCancel(t.Context())
		stop()
		if found = m.Last(); shown != nil {
			m.Remember(shown)
		}
		must.Do(t, m.Keep(ctx, path))
		return found
	}
	long, short := &wire.Commit{Index: 1 << 40, Signature: make([]byte, 600)}, &wire.Commit{Index: 7}
	for i, step := range [][2]*wire.Commit{{nil, {}}, {long, {}}, {nil, long}, {short, long}, {nil, short}} {
		if found := run(step[0]); found.Index != step[1].Index || len(found.Signature) != len(step[1].Signature) {
			t.Errorf("run %d began with %+v", i, found)
		}
	}
	must.Do(t, os.WriteFile(path, []byte("rubbish"), 0o600))
	if m := NewMemory(); m.Load(path) == nil || !reflect.DeepEqual(m.Last(), new(wire.Commit)) {
		t.Errorf("a spoilt file gave %+v", m.Last())
	}
}

func TestAMemoryNeverGoesBack(t *testing.T) {
	m := NewMemory()
	for _, commit := range []wire.Commit{{Index: 9}, {Generation: 1, Index: 5}, {Index: 20}, {Generation: 1, Index: 4}} {
		m.Remember(&commit)
	}
	if last := m.Last(); last.Generation != 1 || last.Index != 5 {
		t.Errorf("it holds %+v", last)
	}
}

func TestAPanelKeepsOnlyTheNewestCommitOfMembersThatHaveLeft(t *testing.T) {
	fleet := pki.Identity{Name: "fleet", Role: pki.Executor}
	p := Panel{Expected: []string{fleet.Name, executor.Name}}
	for i, who := range []pki.Identity{executor, fleet.Member("a"), fleet.Member("b"), fleet.Member("c")} {
		p.Hear(who, wire.Commit{Index: []uint64{1, 5, 9, 7}[i]}, 0)
		p.Left(who.Name)
	}
	if all, _ := p.Attestations(); len(all) != 2 || all[0].Name != executor.Name || all[1].Commit.Index != 9 {
		t.Errorf("it keeps %+v", all)
	}
	if p.Complete(blindPatience-1) || !p.Complete(blindPatience) {
		t.Error("other members are not given their time")
	}
}
