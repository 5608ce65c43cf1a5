package chaos

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// harmVoter does one of the things to a voter that need its shard to be whole otherwise.
func (t *trial) harmVoter(d dice) {
	shard := d.IntN(t.shards())
	voters := t.voters(shard)
	if len(voters) < 3 {
		return
	}
	t.awaitCaughtUp(shard, voters...)
	if name := t.victims(d, shard, 1)[0]; d.coin() {
		t.wakeTwin(shard, name, d.span())
	} else {
		t.stayAway(shard, []string{name}, d.coin())
	}
}

func wakeTwins(t *trial) {
	t.wakeTwin(0, t.leader(0), 0)
	t.wakeTwin(0, without(t.voters(0), t.leader(0))[0], size(t, 12*time.Second, 4*time.Second))
}

// wakeTwin freezes a voter and starts its name anew on an empty disk. Enough others then miss a span of commits, and the
// frozen process wakes while they alone run. Together they look like a majority.
func (t *trial) wakeTwin(shard int, name string, span time.Duration) {
	dir := t.dataDir(name) + ".first"
	t.fault(blocking("wake a frozen %s beside its successor, and others that missed %s", name, span), func() {
		// The process that freezes runs at another address, so that the one that stays has the configured one.
		t.check(t.cluster.Kill(name))
		t.check(os.Rename(t.dataDir(name), dir))
		first, err := t.cluster.StartTwin(name, dir)
		if !t.check(err) {
			return
		}
		t.allowExit([]string{first.Name}, true)
		t.await(first.Name+" is ready", func(ctx context.Context) error { return askAt(ctx, http.MethodGet, first, "/readyz") })
		t.check(t.cluster.Pause(first.Name))
		t.check(t.cluster.Restart(name))
		t.awaitCaughtUp(shard, t.voters(shard)...)

		voters := t.voters(shard)
		lagging := without(voters, name, t.leader(shard))[:len(voters)/2]
		t.check(t.cluster.Pause(lagging...))
		t.sleep(span)
		t.check(t.cluster.Pause(without(voters, lagging...)...))
		t.check(t.cluster.Resume(append(slices.Clone(lagging), first.Name)...))
		t.await(first.Name+" stops", func(context.Context) error {
			var said string
			t.locked(func() { said = t.lastWords[first.Name] })
			return unless(strings.Contains(said, "another process has joined"), "its last words are %q", said)
		})
		t.check(t.cluster.Kill(first.Name))
		t.check(t.cluster.Resume(voters...))
		t.check(os.RemoveAll(dir))
	})
	t.awaitCaughtUp(shard, t.voters(shard)...)
}

func leaveVotersOut(t *trial) {
	t.stayAway(0, []string{t.leader(0)}, true)
	t.stayAway(0, t.voters(0)[:2], false)
}

// stayAway kills every voter, and brings back all but some, which may instead be frozen. Four of five go on by themselves,
// and a bare majority on an operator's command.
func (t *trial) stayAway(shard int, away []string, frozen bool) {
	voters := t.voters(shard)
	rest := without(voters, away...)
	t.fault(blocking("kill every voter, and leave out %v, frozen=%t", away, frozen), func() {
		stop, bringBack := t.cluster.Kill, t.cluster.Restart
		if frozen {
			stop, bringBack = t.cluster.Pause, t.cluster.Resume
		}
		t.check(stop(away...))
		t.restart(false, 0, rest...)
		if len(rest) == len(voters)/2+1 {
			t.await("the gate takes the command", func(ctx context.Context) error {
				binary := t.info.Nodes[0].Argv[0]
				said, err := exec.CommandContext(ctx, binary, "store", "open", "--config", t.info.Config, "--name", rest[0]).CombinedOutput()
				return unless(err == nil, "%v: %s", err, said)
			})
		}
		t.awaitCaughtUp(shard, rest...)
		t.awaitFlow()
		t.check(bringBack(away...))
	})
	t.awaitCaughtUp(shard, voters...)
}
