package chaos

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

// corruptBytes is how much of a file one corruption overwrites.
const corruptBytes = 64

// damage is what befalls a disk.
type damage int

const (
	emptied damage = iota
	rolledBack
	corrupted
)

var damages = []damage{emptied, rolledBack, corrupted}

func (t *trial) dataDir(name string) string {
	node, _ := t.cluster.Info().Node(name)
	return node.DataDir
}

// harmDisks damages the disks of a minority, and returns only once those voters have caught up:
// until then they count against the minority that may be damaged.
func (t *trial) harmDisks(d dice, how damage, shard int, names []string) {
	span := d.span()
	switch how {
	case emptied:
		t.fault(survivable("empty the disks of %v", names), func() { t.withDisks(names, os.RemoveAll) })
	case rolledBack:
		t.fault(survivable("roll back the disks of %v by %s", names, span), func() {
			t.withDisks(names, backUp)
			t.sleep(span + time.Second)
			t.withDisks(names, restore)
		})
	case corrupted:
		t.fault(survivable("corrupt the disks of %v for %s", names, span), func() {
			t.allowExit(names, true)
			t.withDisks(names, func(dir string) error { return corrupt(d.Uint64(), dir) })
			t.sleep(span + time.Second)
			// A node that has not stopped may yet read the damage, so it too gets a new disk.
			t.withDisks(names, func(dir string) error {
				t.allowExit(names, false)
				return os.RemoveAll(dir)
			})
		})
	}
	t.awaitCaughtUp(shard, names...)
}

func backUp(dir string) error { return os.CopyFS(dir+".old", os.DirFS(dir)) }

func restore(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)) }

func (t *trial) allowExit(names []string, allowed bool) {
	t.locked(func() {
		for _, name := range names {
			t.mayExit[name], t.lastWords[name] = allowed, ""
		}
	})
}

// withDisks kills nodes, changes their disks and starts them again.
func (t *trial) withDisks(names []string, change func(dir string) error) {
	t.check(t.cluster.Kill(names...))
	for _, name := range names {
		t.check(change(t.dataDir(name)))
	}
	t.check(t.cluster.Restart(names...))
}

func stallDisks(t *trial) {
	span := size(t, 10*time.Second, 2*time.Second)
	stall := func(f audit.Fault, names []string, meanwhile func()) {
		t.fault(f, func() {
			for _, name := range names {
				t.tell(name, arm(replica.DiskStalled))
			}
			t.sleep(span)
			meanwhile()
			for _, name := range names {
				t.tell(name, disarm)
			}
		})
		t.awaitCaughtUp(0, names...)
		t.awaitRecovery()
	}
	voters, leader := t.voters(0), t.leader(0)
	stall(survivable("stall the disk of %s, which leads", leader), []string{leader}, func() {
		t.awaitOtherLeader(leader)
		t.awaitFlow()
	})
	follower := without(voters, t.leader(0))[:1]
	stall(survivable("stall the disk of %v", follower), follower, t.awaitFlow)
	stall(blocking("stall every disk"), voters, func() {})
	// An order that was accepted ahead of the disks would be lost here, as in a loss of power.
	stall(blocking("stall every disk, and kill every store"), voters, func() { t.restart(false, 0, voters...) })
}

func fillDisks(t *trial) {
	leader, voters := t.leader(0), t.voters(0)
	t.fault(survivable("fill the disk of %s, which leads", leader), func() { t.whileFull([]string{leader}, t.awaitFlow) })
	t.awaitCaughtUp(0, leader)
	majority := voters[:len(voters)/2+1]
	t.fault(blocking("fill the disks of %v", majority), func() { t.whileFull(majority, func() { t.sleep(time.Second) }) })
	t.awaitCaughtUp(0, majority...)
	t.awaitRecovery()
}

// whileFull expects each store to stop with the right remedy, and then starts them on the data that they had.
func (t *trial) whileFull(names []string, meanwhile func()) {
	t.allowExit(names, true)
	for _, name := range names {
		t.await(name+" stops, and asks only for room", func(ctx context.Context) error {
			_ = t.ask(ctx, http.MethodPost, name, "/debug/"+arm(replica.DiskFull)) // It may stop before it answers.
			var said string
			t.locked(func() { said = t.lastWords[name] })
			return unless(strings.Contains(said, "make room") && !strings.Contains(said, "empty"), "its last words are %q", said)
		})
	}
	meanwhile()
	t.allowExit(names, false)
	t.check(t.cluster.Restart(names...))
}

// corrupt overwrites a little of one file, or cuts it short.
func corrupt(seed uint64, dir string) error {
	var files []string
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, path)
		}
		return err
	})
	if err != nil || len(files) == 0 {
		return err
	}
	d := newDice(seed, 0)
	path := pick(d, files...)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	at := d.IntN(len(content))
	if d.IntN(4) == 0 {
		return os.Truncate(path, int64(at))
	}
	for i := at; i < min(at+corruptBytes, len(content)); i++ {
		content[i] ^= byte(1 + d.IntN(255))
	}
	return os.WriteFile(path, content, 0o600)
}
