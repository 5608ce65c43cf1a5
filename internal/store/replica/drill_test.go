package replica

import (
	"os"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAGenerationThatHasNeverServedOutdatesNobody(t *testing.T) {
	c := newCluster(t, 3, nil)
	c.agree(c.commit(5, 10))
	drill := c.follower()
	drill.machine.save()
	at := must.Get(drill.node.Committed(drill.machine.Durable(), 1))[0]
	c.kill(drill)
	must.Succeed(os.RemoveAll(c.config(drill).Dir))
	must.Get(Restore(c.config(drill), Position{Term: at.Term, Index: at.Index}, 1, []byte("pause")))
	c.start(drill)
	for _, h := range c.hosts {
		if cfg := c.config(h); h != drill {
			member, _ := cfg.member(cfg.Name)
			_ = drill.node.dial(t.Context(), member, errandLook, func(*session) error { return nil }) // It is refused, once its hello has been judged.
			if obstacle := h.node.Status().Obstacle; obstacle != nil {
				t.Fatal(obstacle)
			}
		}
	}
	c.commit(5, 10)
}
