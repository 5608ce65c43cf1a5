package wal

import (
	"crypto/rand"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

func usage() (cpu time.Duration, written int64) {
	var u syscall.Rusage
	must.Succeed(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}

// BenchmarkWrite syncs one entry at a time, at a fixed rate, and keeps 256 MiB of log. Use -benchtime 20000x or more.
func BenchmarkWrite(b *testing.B) {
	for _, load := range []struct{ size, rate int }{{1 << 10, 1000}, {30 << 10, 1000}, {1 << 20, 30}} {
		b.Run(fmt.Sprintf("%dKiB", load.size>>10), func(b *testing.B) {
			benchWrite(b, must.Get(Open(Options{FS: vfs.Default, Dir: b.TempDir(), SegmentBytes: 16 << 20})), load.size, load.rate)
		})
	}
}

func benchWrite(b *testing.B, l *Log, size, rate int) {
	defer func() { must.Succeed(l.Close()) }()
	data, keep := make([]byte, size), uint64(256<<20/size)
	must.Get(rand.Read(data))
	var took []time.Duration
	cpu, written := usage()
	for due := time.Now(); b.Loop(); due = due.Add(time.Second / time.Duration(rate)) {
		time.Sleep(time.Until(due))
		w := appendOne(l, data)
		if w.State.Commit = l.LastIndex(); w.State.Commit > keep && len(took)%(rate/2) == 0 {
			w.State.Base.Index = w.State.Commit - keep
		}
		began := time.Now()
		must.Succeed(l.Write(w))
		took = append(took, time.Since(began))
	}
	cpuAfter, writtenAfter := usage()
	slices.Sort(took)
	for unit, share := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p99.9-µs": 0.999} {
		b.ReportMetric(float64(took[int(share*float64(len(took)))].Microseconds()), unit)
	}
	b.ReportMetric(float64((cpuAfter-cpu).Microseconds())/float64(len(took)), "cpu-µs/op")
	b.ReportMetric(float64(writtenAfter-written)/1024/float64(len(took)), "disk-KiB/op")
}

// BenchmarkOpen replays 256 MiB of the smallest records, each of which names five voters.
func BenchmarkOpen(b *testing.B) {
	opts := Options{FS: vfs.Default, Dir: b.TempDir(), SegmentBytes: 16 << 20}
	var members []consensus.Member
	for i := range 5 {
		members = append(members, consensus.Member{Name: fmt.Sprint("store-", i), Address: "10.0.0.1:7000"})
	}
	l := must.Get(Open(opts))
	must.Succeed(l.Write(consensus.Found(members)))
	for range 256 << 20 / blockSize {
		must.Succeed(l.Write(appendOne(l, make([]byte, 1<<10))))
	}
	must.Succeed(l.Close())
	for b.Loop() {
		must.Succeed(must.Get(Open(opts)).Close())
	}
}
