package soak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/drill"
)

const (
	// lostTime is how long trading goes on after the backup has died.
	lostTime = 8 * time.Second
	// backupLag is how far behind a running backup may be.
	backupLag = 5 * time.Second
	// replayMargin is how far before the kept state a client's history begins.
	replayMargin  = 5 * time.Second
	recoveryLimit = 5 * time.Minute
)

func (r *run) kestrel(args ...string) []byte {
	output, err := exec.CommandContext(r.ctx, r.binary, append(args, "--config", r.cluster.Info().Config)...).CombinedOutput()
	if err != nil {
		r.check(fmt.Errorf("kestrel %v: %w: %s", args, err, output))
	}
	return output
}

// await polls for up to a minute, until a condition returns no error.
func (r *run) await(what string, condition func(context.Context) error) {
	for deadline := time.Now().Add(time.Minute); ; r.sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
		err := condition(ctx)
		if cancel(); err == nil || r.ctx.Err() != nil {
			return
		}
		if time.Now().After(deadline) {
			r.check(fmt.Errorf("waited a minute for %s: %w", what, err))
			return
		}
	}
}

// ask repeats a request to a node's ops address until it is answered 200.
func (r *run) ask(method, name, path string) {
	node, _ := r.cluster.Info().Node(name)
	r.await(name+path, func(ctx context.Context) error {
		request, _ := http.NewRequestWithContext(ctx, method, node.Ops+path, nil) // The URL is sound.
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	})
}

func (r *run) restart(name string) {
	r.check(r.cluster.Restart(name))
	r.ask(http.MethodGet, name, "/readyz")
}

func (r *run) nodes() []string {
	return r.cluster.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor)
}

// upgrade follows docs/upgrade.md, in an order that the seed draws.
func (r *run) upgrade() {
	if r.Released == "" {
		return
	}
	r.sleep(10 * time.Second)
	r.fault(Fault{Name: upgrading}, func() {
		r.check(cmp.Or(os.Remove(r.link()), os.Symlink(r.binary, r.link())))
		nodes := r.nodes()
		for _, i := range r.dice(2).Perm(len(nodes)) {
			r.check(r.cluster.Terminate(nodes[i]))
			r.restart(nodes[i])
			r.sleep(r.Duration / 400)
		}
		r.kestrel("upgrade", "--timeout", "1m")
	})
}

func (r *run) keyFile() string { return filepath.Join(r.Dir, "backup.key") }

func (r *run) startBackup() (kill func()) {
	r.kestrel("backup", "init", "--target", filepath.Join(r.Dir, "backup"), "--key-file", r.keyFile())
	ctx, cancel := context.WithCancel(r.ctx)
	backup := exec.CommandContext(ctx, r.binary, "backup", "--config", r.cluster.Info().Config)
	r.check(backup.Start())
	return func() {
		r.await("a backup that restores", func(context.Context) error {
			return exec.CommandContext(r.ctx, r.binary, "backup", "verify", "--config", r.cluster.Info().Config, "--key-file", r.keyFile()).Run()
		})
		cancel()
		_ = backup.Wait() // It ends by a signal.
	}
}

// restore loses the backup process, and later every store. It then follows docs/backup.md and docs/recovery.md.
func (r *run) restore(killBackup func()) {
	killBackup()
	r.sleep(lostTime)
	r.fault(Fault{Name: "lose every store, restore and recover", Blocking: true}, func() {
		stores := r.cluster.Names(devnet.RoleStore)
		r.check(r.cluster.Kill(stores...))
		r.stopEvents()
		for _, name := range stores {
			r.check(os.RemoveAll(r.cluster.Paths().Data(name)))
		}
		restored := map[int]bool{}
		for _, name := range stores {
			if node, _ := r.cluster.Info().Node(name); !restored[node.Shard] {
				restored[node.Shard] = true
				r.kestrel("restore", "--name", name, "--key-file", r.keyFile())
			}
		}
		r.check(r.cluster.Restart(stores...))
		var keptUntil time.Time
		r.await("the recovery to begin", func(ctx context.Context) error {
			recovery, err := r.api.Recovery(ctx)
			if err != nil || len(recovery.Shards) < len(restored) {
				return cmp.Or(err, errors.New("it has not"))
			}
			for i, shard := range recovery.Shards {
				if i == 0 || shard.KnownUntil.Before(keptUntil) {
					keptUntil = shard.KnownUntil
				}
			}
			return nil
		})
		r.trading.Lock()
		defer r.trading.Unlock()
		ctx, cancel := context.WithTimeout(r.ctx, recoveryLimit)
		defer cancel()
		from := keptUntil.Add(-replayMargin).UnixNano()
		r.check(r.replay(ctx, from))
		r.locked(func() { r.record.Lost = Span{from, now()} })
		cursor, err := r.api.Cursor(ctx)
		r.check(err)
		r.followEvents(cursor)
		r.check(r.startAudit())
	})
}

// history returns the orders that were open at any moment since from, and sets aside what was heard of their ends.
func (r *run) history(from int64) (orders []*Order, h client.History) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, o := range r.record.Orders {
		end := lastEnd(o.Ends)
		if o.Refused && o.CancelSent == 0 || end != nil && end.Seen < from {
			continue
		}
		orders, h.Orders = append(orders, o), append(h.Orders, o.request())
		if o.CancelSent != 0 {
			h.Cancelled = append(h.Cancelled, o.key())
		} else if end != nil && end.Reason != "" {
			h.Failed, o.CancelSent = append(h.Failed, o.key()), now()
		}
		o.Replayed, o.LostEnds, o.Ends = true, o.Ends, nil
	}
	return orders, h
}

func (r *run) replay(ctx context.Context, from int64) error {
	orders, history := r.history(from)
	r.logf("replaying %d orders, of which %d were cancelled and %d failed", len(orders), len(history.Cancelled), len(history.Failed))
	operator, ctx := errgroup.WithContext(ctx)
	history.OnHeard = sync.OnceFunc(func() { operator.Go(func() error { return drill.Operate(ctx, r.api, r.logf) }) })
	_, err := r.api.Fence(ctx, 0)
	r.check(err)
	results, err := r.api.Replay(ctx, history)
	for i, result := range results {
		switch o := orders[i]; {
		case o.CancelSent != 0:
			r.noteCancel(o, result)
		case result.Problem != nil && result.Problem.Code == client.CodeExpired:
			r.noteEvent(&client.Event{Key: o.key(), State: client.Failed, Reason: "expired"})
		default:
			r.noteSubmit(o, result)
		}
	}
	return errors.Join(operator.Wait(), err)
}
