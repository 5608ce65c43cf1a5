package replica

import (
	"bytes"
	"io/fs"
	"os"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug79ADrillsShardThatHasServedStopsNobody(t *testing.T) {
	knownbug.Expect(t, 79)
	c := newCluster(t, 3, nil)
	c.agree(c.commit(5, 10))
	drill := c.follower()
	drill.machine.save()
	at := must.Get(drill.node.Committed(drill.machine.Durable(), 1))[0]
	c.kill(drill)
	c.tune = func(cfg *Config) {
		if cfg.Name == drill.Name {
			cfg.Members = []Member{drill.Member}
		}
	}
	must.Succeed(os.RemoveAll(c.config(drill).Dir))
	must.Get(Restore(c.config(drill), Position{Term: at.Term, Index: at.Index}, 1, []byte("pause")))
	c.start(drill)
	eventually(t, "the drill serves", func() bool { return drill.node.Status().Leader == drill.Name })
	for _, h := range c.hosts {
		if h != drill {
			_ = drill.node.dial(t.Context(), h.Member, errandLook, func(*session) error { return nil }) // It is refused, once its hello has been judged.
			if obstacle := h.node.Status().Obstacle; obstacle != nil {
				t.Fatal(obstacle)
			}
		}
	}
}

// An entry holds its signatures whether or not the ledger then takes them.
func TestOpenBug81AStoresDiskShowsNoEntry(t *testing.T) {
	knownbug.Expect(t, 81)
	c := newCluster(t, 1, nil)
	signature := []byte("a signature that the journal refuses")
	leader, term := c.leader()
	must.Do(t, leader.node.Propose(term, signature))
	c.commit(1, 10)
	disk := os.DirFS(c.config(leader).Dir)
	must.Do(t, fs.WalkDir(disk, ".", func(name string, _ fs.DirEntry, err error) error {
		if content, _ := fs.ReadFile(disk, name); bytes.Contains(content, signature) { // A directory has none.
			t.Errorf("%s has it", name)
		}
		return err
	}))
}
