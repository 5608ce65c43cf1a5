package replica

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

// These benchmarks run five voters as processes, which can be paused and killed. Give each a -benchtime of Nx.

var (
	electionTimeout = flag.Duration("election-timeout", 0, "the benchmarks' election timeout; the heartbeat is 4/25 of it")
	busyGoroutines  = flag.Int("busy", 0, "goroutines that spin in each of the benchmarks' nodes")
	ballastMiB      = flag.Int("ballast", 2048, "MiB in the benchmarks' snapshots")
)

const workerVariable = "KESTREL_REPLICA_WORKER"

// workerSpec is a worker's first line of input. Each later line asks for a report.
type workerSpec struct {
	Name, Dir                 string
	Members                   []Member
	Authority                 []byte
	Pair                      pki.Pair
	Timeout                   time.Duration
	Size, Rate, Busy, Ballast int
}

// event is a line of a worker's output: its first commit as a leader, or a report on the time since the last.
type event struct {
	Name      string
	At        time.Time
	Led       uint64
	Status    Status
	Latencies []time.Duration
	CPU       time.Duration
}

func TestMain(m *testing.M) {
	if os.Getenv(workerVariable) != "" {
		runWorker()
		return
	}
	m.Run()
}

// timer is a counter that times the entries that its own node proposed.
type timer struct {
	*counter
	emit      func(event)
	led       uint64
	latencies []time.Duration
}

func (m *timer) Apply(entries []Entry) error {
	m.mu.Lock()
	for _, e := range entries {
		if e.Term != m.term || len(e.Data) == 0 {
			continue
		}
		m.latencies = append(m.latencies, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(e.Data)))))
		if m.led != e.Term {
			m.led = e.Term
			m.emit(event{Led: e.Term})
		}
	}
	m.mu.Unlock()
	return m.counter.Apply(entries)
}

func runWorker() {
	var spec workerSpec
	in := bufio.NewReader(os.Stdin)
	must.Succeed(json.Unmarshal(must.Get(in.ReadBytes('\n')), &spec))
	creds := must.Get(pki.TLS(spec.Authority, spec.Pair))
	cfg := Config{Name: spec.Name, Dir: filepath.Join(spec.Dir, "raft"), Members: spec.Members, ElectionTimeout: spec.Timeout, Heartbeat: spec.Timeout * 4 / 25}
	cfg.Dial = func(ctx context.Context, m Member) (*link.Conn, error) {
		return link.Dial(ctx, creds, m.Address, pki.Identity{Name: m.Name, Role: pki.Store})
	}
	var out sync.Mutex
	m := &timer{counter: openCounter(spec.Dir, spec.Ballast), emit: func(e event) {
		out.Lock()
		defer out.Unlock()
		e.Name, e.At = spec.Name, time.Now()
		must.Succeed(json.NewEncoder(os.Stdout).Encode(e))
	}}
	node := must.Get(Open(cfg, m))
	self, _ := cfg.member(spec.Name)
	go link.Serve(context.Background(), slog.New(slog.DiscardHandler), must.Get(net.Listen("tcp", self.Address)), creds, node.Accept)
	go func() { must.Succeed(node.Run(context.Background())) }()
	go offerLoad(node, m.counter, spec)
	go func() {
		for range time.Tick(2 * time.Second) {
			m.save()
		}
	}()
	var spins atomic.Uint64
	for range spec.Busy {
		go func() {
			for spins.Load() == 0 { //nolint:revive // It is meant to spin.
			}
		}()
	}
	for before := time.Duration(0); ; {
		if _, err := in.ReadBytes('\n'); err != nil {
			return
		}
		var u syscall.Rusage
		must.Succeed(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		cpu := time.Duration(u.Utime.Nano() + u.Stime.Nano())
		m.mu.Lock()
		e := event{Latencies: m.latencies, CPU: cpu - before}
		m.latencies, before = nil, cpu
		m.mu.Unlock()
		e.Status = node.Status()
		m.emit(e)
	}
}

func offerLoad(node *Node, m *counter, spec workerSpec) {
	data := make([]byte, spec.Size)
	for due := time.Now(); ; due = due.Add(time.Second / time.Duration(spec.Rate)) {
		time.Sleep(time.Until(due))
		_, term := m.state()
		binary.BigEndian.PutUint64(data, uint64(time.Now().UnixNano()))
		if term == 0 || node.Propose(term, data) != nil {
			time.Sleep(2 * time.Millisecond)
			due = time.Now().Add(-time.Second / time.Duration(spec.Rate))
		}
	}
}

type worker struct {
	workerSpec
	cmd     *exec.Cmd
	in      io.Writer
	reports chan event
}

type workers struct {
	b     *testing.B
	all   []*worker
	leads chan event
	term  uint64 // when they last settled
}

func startWorkers(b *testing.B, size, rate int) *workers {
	ws, authority := &workers{b: b, leads: make(chan event, 1<<12)}, must.Get(pki.NewAuthority("bench"))
	var members []Member
	for i := range 5 {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		members = append(members, Member{Name: fmt.Sprint("store-", i+1), Address: listener.Addr().String()})
		must.Succeed(listener.Close())
	}
	for _, m := range members {
		w := &worker{reports: make(chan event, 1), workerSpec: workerSpec{
			Name: m.Name, Dir: b.TempDir(), Members: members, Authority: authority.Cert,
			Pair:    must.Get(pki.Issue(authority, pki.Identity{Name: m.Name, Role: pki.Store})),
			Timeout: *electionTimeout, Size: size, Rate: rate, Busy: *busyGoroutines, Ballast: *ballastMiB << 20,
		}}
		must.Succeed(Bootstrap(Config{Name: m.Name, Dir: filepath.Join(w.Dir, "raft"), Members: members}))
		ws.all = append(ws.all, w)
		ws.start(w)
		b.Cleanup(w.kill)
	}
	ws.settle()
	return ws
}

func (ws *workers) start(w *worker) {
	w.cmd = exec.Command(os.Args[0])
	w.cmd.Env, w.cmd.Stderr = append(os.Environ(), workerVariable+"=1"), os.Stderr
	w.in = must.Get(w.cmd.StdinPipe())
	out := json.NewDecoder(must.Get(w.cmd.StdoutPipe()))
	must.Succeed(w.cmd.Start())
	must.Succeed(json.NewEncoder(w.in).Encode(w.workerSpec))
	go func() {
		for e := (event{}); out.Decode(&e) == nil; e = (event{}) {
			if e.Led != 0 {
				ws.leads <- e
			} else {
				w.reports <- e
			}
		}
	}()
}

func (w *worker) kill() {
	_ = w.cmd.Process.Kill() // It may be dead already.
	_ = w.cmd.Wait()
}

func (w *worker) report() event {
	must.Get(io.WriteString(w.in, "\n"))
	return <-w.reports
}

// settle waits until all five follow one leader, and forgets what came before.
func (ws *workers) settle() (leader *worker, term uint64) {
	eventually(ws.b, "all follow one leader", func() bool {
		time.Sleep(300*time.Millisecond + rand.N(100*time.Millisecond))
		first := ws.all[0].report().Status
		term = first.Term
		return !slices.ContainsFunc(ws.all, func(w *worker) bool {
			if w.Name == first.Leader {
				leader = w
			}
			s := w.report().Status
			return s.Leader == "" || s.Term != term || s.Gate != GateOpen
		})
	})
	for len(ws.leads) > 0 {
		<-ws.leads
	}
	ws.term = term
	return leader, term
}

func reportSpread(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	for unit, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(times[int(share*float64(len(times)-1))].Seconds()*1000, unit)
	}
}

// reportLoad gives the time from Propose to Apply, and all five nodes' CPU time, since the last reports.
func (ws *workers) reportLoad() {
	var latencies []time.Duration
	var cpu time.Duration
	var term uint64
	for _, w := range ws.all {
		e := w.report()
		latencies, cpu, term = append(latencies, e.Latencies...), cpu+e.CPU, max(term, e.Status.Term)
	}
	reportSpread(ws.b, latencies)
	ws.b.ReportMetric(float64(cpu.Microseconds())/float64(len(latencies)), "cpu-µs/entry")
	ws.b.ReportMetric(float64(len(latencies))/ws.b.Elapsed().Seconds(), "entries/s")
	ws.b.ReportMetric(float64(term-ws.term), "extra-terms")
}

// BenchmarkCommit counts seconds of steady load.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct{ size, rate int }{{1 << 10, 1000}, {30 << 10, 1000}, {1 << 20, 30}} {
		b.Run(fmt.Sprintf("%dKiB", load.size>>10), func(b *testing.B) {
			ws := startWorkers(b, load.size, load.rate)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			ws.reportLoad()
		})
	}
}

// BenchmarkFailover times a fault of the leader until another has committed a proposal. A split vote shows as an
// extra term.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		b.Run(map[syscall.Signal]string{syscall.SIGKILL: "kill", syscall.SIGSTOP: "pause"}[fault], func(b *testing.B) {
			ws := startWorkers(b, 1<<10, 1000)
			var stalls []time.Duration
			var extra uint64
			for b.Loop() {
				leader, term := ws.settle()
				began := time.Now()
				must.Succeed(leader.cmd.Process.Signal(fault))
				e := <-ws.leads
				for e.Led <= term {
					e = <-ws.leads
				}
				stalls, extra = append(stalls, e.At.Sub(began)), extra+e.Led-term-1
				if fault == syscall.SIGSTOP {
					time.Sleep(10 * cmp.Or(*electionTimeout, 250*time.Millisecond)) // A leader that woke sooner would lengthen the timeouts.
					must.Succeed(leader.cmd.Process.Signal(syscall.SIGCONT))
					continue
				}
				leader.kill()
				ws.start(leader)
			}
			reportSpread(b, stalls)
			b.ReportMetric(float64(extra), "extra-terms")
		})
	}
}

// BenchmarkFollower counts seconds of load while one follower is paused, or takes a snapshot onto an empty disk.
func BenchmarkFollower(b *testing.B) {
	for _, fault := range []string{"paused", "emptied"} {
		b.Run(fault, func(b *testing.B) {
			ws := startWorkers(b, 30<<10, 1000)
			leader, _ := ws.settle()
			eventually(b, "the leader truncates", func() bool { return leader.report().Status.First > 1 })
			leader, _ = ws.settle()
			w := ws.all[slices.IndexFunc(ws.all, func(w *worker) bool { return w != leader })]
			if fault == "paused" {
				must.Succeed(w.cmd.Process.Signal(syscall.SIGSTOP))
			} else {
				w.kill()
				must.Succeed(os.RemoveAll(w.Dir))
				ws.start(w)
			}
			for began, open := time.Now(), fault == "paused"; b.Loop(); {
				if time.Sleep(time.Second); !open && w.report().Status.Gate == GateOpen {
					open = true
					b.ReportMetric(time.Since(began).Seconds(), "s-to-rejoin")
				}
			}
			must.Succeed(w.cmd.Process.Signal(syscall.SIGCONT))
			ws.reportLoad()
		})
	}
}
