package bench

import (
	"context"
	"maps"
	"os"
	"sync"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
)

// roleLoad is this process: the generator, the record and any proxies.
const roleLoad = "load"

// usage is one node's CPU time since the meter first saw it, and its resident memory now.
type usage struct {
	role       string
	cpuSeconds float64
	bytes      float64
}

// meter reads the processes of a local cluster from the system, and those of any other from their metrics.
type meter struct {
	site *site
	// last is each node's latest raw reading, and totals adds up across its restarts.
	last   map[string]float64
	totals map[string]usage
}

func newMeter(s *site) *meter {
	return &meter{site: s, last: map[string]float64{}, totals: map[string]usage{}}
}

func (m *meter) read(ctx context.Context) map[string]usage {
	nodes := m.site.info.Nodes
	if m.site.local != nil {
		nodes = m.site.local.Info().Nodes
	}
	var mu sync.Mutex
	var readers sync.WaitGroup
	for _, node := range append([]devnet.Node{{Name: roleLoad, Role: roleLoad, PID: os.Getpid()}}, nodes...) {
		readers.Go(func() {
			read := m.site.readMetrics
			if m.site.local != nil || node.Role == roleLoad {
				read = readProcess
			}
			// A node that is down uses nothing.
			if now, err := read(ctx, node); err == nil {
				mu.Lock()
				defer mu.Unlock()
				m.add(node, now)
			}
		})
	}
	readers.Wait()
	return maps.Clone(m.totals)
}

func (m *meter) add(node devnet.Node, now usage) {
	before, seen := m.last[node.Name]
	if !seen {
		before = now.cpuSeconds
	} else if now.cpuSeconds < before {
		before = 0 // It has restarted.
	}
	m.last[node.Name] = now.cpuSeconds
	m.totals[node.Name] = usage{node.Role, m.totals[node.Name].cpuSeconds + now.cpuSeconds - before, now.bytes}
}

func readProcess(ctx context.Context, node devnet.Node) (usage, error) {
	p := &process.Process{Pid: int32(node.PID)}
	times, err := p.TimesWithContext(ctx)
	if err != nil {
		return usage{}, err
	}
	memory, err := p.MemoryInfoWithContext(ctx)
	if err != nil {
		return usage{}, err
	}
	return usage{cpuSeconds: times.User + times.System, bytes: float64(memory.RSS)}, nil
}

func (s *site) readMetrics(ctx context.Context, node devnet.Node) (u usage, err error) {
	err = s.scrape(ctx, node, map[string]*float64{"process_cpu_seconds_total": &u.cpuSeconds, "process_resident_memory_bytes": &u.bytes})
	return u, err
}
