package replica

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

const patience = 30 * time.Second

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// tally is a test machine's state: a count and a running checksum of the entries with data.
type tally struct {
	Index, Count uint64
	Sum          uint32
	Stamp        uint64 // of the checkpoint that it came from
	Last         string // the start of the latest data
}

// counter is a Machine that is durable only when told to save.
type counter struct {
	dir     string
	ballast int          // bytes added to each checkpoint
	stall   sync.RWMutex // held to block Apply
	files   sync.Mutex   // guards dir

	mu       sync.Mutex
	tally    tally
	durable  uint64
	term     uint64
	atLead   tally
	restores int
}

func openCounter(nodeDir string, ballast int) *counter {
	dir := filepath.Join(nodeDir, "state")
	saved := readTally(dir)
	return &counter{dir: dir, ballast: ballast, tally: saved, durable: saved.Index}
}

func readTally(dir string) (t tally) {
	if text, err := os.ReadFile(filepath.Join(dir, "tally")); err == nil {
		must.Succeed(json.Unmarshal(text, &t))
	}
	return t
}

func writeTally(dir string, t tally) error {
	draft := filepath.Join(dir, "draft")
	return errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(draft, must.Get(json.Marshal(t)), 0o600), os.Rename(draft, filepath.Join(dir, "tally")))
}

func (c *counter) Apply(entries []Entry) error {
	c.stall.RLock()
	defer c.stall.RUnlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.term != 0 && len(entries) > 1 { // Bug 1020.
		return fmt.Errorf("a leader was given %d entries, which would be timed together", len(entries))
	}
	for _, e := range entries {
		if e.Index != c.tally.Index+1 || c.term != 0 && e.Term != c.term {
			return fmt.Errorf("entry %d of term %d follows %d while leading term %d", e.Index, e.Term, c.tally.Index, c.term)
		}
		if c.tally.Index++; len(e.Data) > 0 {
			c.tally.Count++
			c.tally.Sum = crc32.Update(c.tally.Sum, castagnoli, e.Data)
			c.tally.Last = string(e.Data[:min(len(e.Data), 16)])
		}
	}
	return nil
}

func (c *counter) Lead(term uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.term, c.atLead = term, c.tally
}

func (c *counter) Follow() { c.Lead(0) }

func (c *counter) Durable() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.durable
}

func (c *counter) save() {
	c.files.Lock()
	defer c.files.Unlock()
	t, _ := c.state()
	must.Succeed(writeTally(c.dir, t))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.durable = t.Index
}

func (c *counter) Checkpoint(dir string) (uint64, error) {
	t, _ := c.state()
	// Each checkpoint has a ballast of its own, so that one made of two would show.
	t.Stamp = rand.Uint64()
	if err := errors.Join(writeTally(dir, t), os.WriteFile(filepath.Join(dir, "empty"), nil, 0o600)); err != nil {
		return 0, err
	}
	ballast, err := os.Create(filepath.Join(dir, "ballast"))
	if err != nil {
		return 0, err
	}
	_, err = ballast.Write(t.stamps(c.ballast))
	return t.Index, errors.Join(err, ballast.Truncate(int64(c.ballast)), ballast.Close())
}

// stamps is the start of a ballast. The rest is zeros.
func (t tally) stamps(ballast int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, t.Stamp), min(ballast, 8<<20)/8)
}

func (c *counter) Restore(dir string, index uint64) error {
	c.files.Lock()
	defer c.files.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	t := readTally(dir)
	if size := must.Get(os.Stat(filepath.Join(dir, "ballast"))).Size(); t.Index != index || index <= c.tally.Index || size != int64(c.ballast) {
		return fmt.Errorf("restore of %+v with %d bytes as %d over %+v", t, size, index, c.tally)
	}
	ballast, want := must.Get(os.Open(filepath.Join(dir, "ballast"))), t.stamps(c.ballast)
	if got := must.Get(io.ReadAll(io.LimitReader(ballast, int64(len(want))))); ballast.Close() != nil || !bytes.Equal(got, want) {
		return errors.New("the ballast is another checkpoint's")
	}
	c.tally, c.durable = t, index
	c.restores++
	return errors.Join(os.RemoveAll(c.dir), os.Rename(dir, c.dir))
}

func (c *counter) state() (t tally, term uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tally, c.term
}

// host is one member's machine room: its address, credentials and disk, and the node if one is running.
type host struct {
	Member
	dir   string
	creds *tls.Config

	disk    sync.RWMutex // held to block syncs
	diskErr atomic.Bool  // set to fail them
	cut     atomic.Bool
	serving atomic.Pointer[Node]

	node    *Node
	machine *counter
	cancel  context.CancelFunc
	ended   chan error
}

type cluster struct {
	t         testing.TB
	authority pki.Pair
	hosts     []*host
	byName    sync.Map
	tune      func(*Config)
}

// newCluster founds a shard and starts its nodes.
func newCluster(t testing.TB, voters int, tune func(*Config)) *cluster {
	c := &cluster{t: t, authority: must.Get(pki.NewAuthority("test")), tune: tune}
	for range voters {
		c.addHost()
	}
	for _, h := range c.hosts {
		must.Succeed(Bootstrap(c.config(h)))
		c.start(h)
	}
	return c
}

func (c *cluster) addHost() *host {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	h := &host{Member: Member{Name: fmt.Sprint("store-", len(c.hosts)+1), Address: listener.Addr().String()}, dir: c.t.TempDir()}
	h.creds = must.Get(pki.TLS(c.authority.Cert, must.Get(pki.Issue(c.authority, pki.Identity{Name: h.Name, Role: pki.Store}))))
	c.hosts = append(c.hosts, h)
	c.byName.Store(h.Name, h)
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() {
		link.Serve(ctx, slog.New(slog.DiscardHandler), listener, h.creds, func(conn *link.Conn) {
			if n := h.serving.Load(); n != nil {
				n.Accept(conn)
			}
		})
	})
	c.t.Cleanup(func() {
		if h.node != nil {
			c.kill(h)
		}
		cancel()
		server.Wait()
	})
	return h
}

func (c *cluster) config(h *host) Config {
	cfg := Config{Name: h.Name, Dir: filepath.Join(h.dir, "raft"), Cluster: "test", RetainBytes: 1 << 20}
	cfg.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", h.Name)
	for _, other := range c.hosts {
		cfg.Members = append(cfg.Members, other.Member)
	}
	cfg.Dial = func(ctx context.Context, m Member) (*link.Conn, error) {
		if other, _ := c.byName.Load(m.Name); h.cut.Load() || other.(*host).cut.Load() {
			return nil, errors.New("cut off")
		}
		return link.Dial(ctx, h.creds, m.Address, pki.Identity{Name: m.Name, Role: pki.Store})
	}
	cfg.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSyncData {
			return nil
		}
		h.disk.RLock()
		defer h.disk.RUnlock()
		if h.diskErr.Load() {
			return errorfs.ErrInjected
		}
		return nil
	}))
	if c.tune != nil {
		c.tune(&cfg)
	}
	return cfg
}

func (c *cluster) start(h *host) {
	h.machine = openCounter(h.dir, 5<<20+17)
	node, ended := must.Get(Open(c.config(h), h.machine)), make(chan error, 1)
	ctx, cancel := context.WithCancel(context.Background())
	h.node, h.cancel, h.ended = node, cancel, ended
	h.serving.Store(node)
	go func() { ended <- node.Run(ctx) }()
}

// wait returns what Run did.
func (c *cluster) wait(h *host) error {
	c.t.Helper()
	defer h.cancel()
	select {
	case err := <-h.ended:
		h.node = nil
		return err
	case <-time.After(patience):
		c.t.Fatalf("%s did not stop", h.Name)
		return nil
	}
}

// kill stops a node without a hand-over.
func (c *cluster) kill(h *host) {
	h.node.stop(errStopped)
	if err := c.wait(h); err != nil {
		c.t.Errorf("%s: %v", h.Name, err)
	}
}

func (c *cluster) isolate(h *host) {
	h.cut.Store(true)
	h.node.with(func(*consensus.Core) {
		for _, p := range h.node.peers {
			for len(p.sessions) > 0 {
				h.node.detach(p.sessions[0])
			}
		}
	})
}

func (c *cluster) running() (hosts []*host) {
	for _, h := range c.hosts {
		if h.node != nil && !h.cut.Load() {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// leader waits for a machine that leads, other than those given.
func (c *cluster) leader(not ...*host) (leader *host, term uint64) {
	c.t.Helper()
	eventually(c.t, "there is a leader", func() bool {
		for _, h := range c.running() {
			if _, t := h.machine.state(); t > term && (len(not) == 0 || h != not[0]) {
				leader, term = h, t
			}
		}
		return leader != nil
	})
	return leader, term
}

func (c *cluster) follower() *host {
	leader, _ := c.leader()
	for _, h := range c.running() {
		if h != leader {
			return h
		}
	}
	panic("no follower")
}

// commit adds at least count entries, and returns the state after them.
func (c *cluster) commit(count uint64, size int) tally {
	c.t.Helper()
	var got tally
	eventually(c.t, "entries commit", func() bool {
		h, term := c.leader()
		before, _ := h.machine.state()
		for i := range count {
			if h.node.Propose(term, fmt.Appendf(nil, "%-*d", size, before.Count+i)) != nil {
				return false
			}
		}
		now := term
		eventually(c.t, "the leader applies or follows", func() bool {
			got, now = h.machine.state()
			return got.Count >= before.Count+count || now != term
		})
		return now == term
	})
	return got
}

// agree waits until every running node has passed its gate and holds want's entries, and no others.
func (c *cluster) agree(want tally) {
	c.t.Helper()
	for _, h := range c.running() {
		eventually(c.t, h.Name+" catches up", func() bool {
			got, _ := h.machine.state()
			return got.Count == want.Count && got.Sum == want.Sum && h.node.Status().Gate == GateOpen
		})
	}
}

// truncate commits until every running node has dropped index from its log.
func (c *cluster) truncate(index uint64) {
	c.t.Helper()
	for _, h := range c.running() {
		eventually(c.t, h.Name+" truncates", func() bool {
			c.commit(4, 16<<10)
			h.machine.save()
			return h.node.Status().First > index+1
		})
	}
}

func (c *cluster) replace(old string, fresh *host) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for {
		h, _ := c.leader()
		if err := h.node.Replace(ctx, old, fresh.Member); err == nil {
			return
		} else if !errors.Is(err, ErrNotLeader) || ctx.Err() != nil {
			c.t.Fatal(err)
		}
	}
}
