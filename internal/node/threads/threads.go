// Package threads fits the number of threads that run Go code to the load.
package threads

import (
	"context"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// loadPeriod is how often a process looks at the CPU time that it has used.
	loadPeriod = 100 * time.Millisecond
	// A process takes all its threads after one period above busyCores, and goes back to one after
	// calmPeriods in a row below calmCores.
	busyCores, calmCores = 0.5, 0.3
	calmPeriods          = 10
	// starvedAfter is how late a period may end. A crowded machine shares its CPU out by threads.
	starvedAfter = 10 * time.Millisecond
)

// burstOrders is how many orders at once are worth every thread.
const burstOrders = 64

// fit is the process's. most is zero unless Fit is running.
var fit struct {
	sync.Mutex
	most int
	load threadLoad
}

func refit(change func()) {
	fit.Lock()
	defer fit.Unlock()
	change()
	if fit.load.light {
		runtime.GOMAXPROCS(1)
	} else {
		runtime.GOMAXPROCS(fit.most) // Zero changes nothing.
	}
}

// Expect says that some orders are about to be worked on, so that a burst need not wait for the next period.
func Expect(orders int) {
	if orders >= burstOrders {
		refit(func() { fit.load = threadLoad{} })
	}
}

// Fit runs Go code on one thread while that is plenty, until ctx ends. With a second thread idle, the runtime
// wakes it for each goroutine that becomes ready, which costs more than most of them do. See journal/roofline.md.
func Fit(ctx context.Context) {
	refit(func() { fit.most = runtime.GOMAXPROCS(0) })
	defer Expect(burstOrders)
	at, used := time.Now(), cpuTime()
	Every(ctx, loadPeriod, func() {
		lastAt, lastUsed := at, used
		at, used = time.Now(), cpuTime()
		period := at.Sub(lastAt)
		refit(func() { fit.load.note(used-lastUsed, period, period-loadPeriod) })
	})
}

// threadLoad judges whether one thread is plenty.
type threadLoad struct {
	light bool
	calm  int
}

// note takes the CPU time used in one period. A period that ends late counts as busy, since a starved process uses little.
func (l *threadLoad) note(used, period, late time.Duration) {
	switch cores := used.Seconds() / period.Seconds(); {
	case cores > busyCores || late > starvedAfter:
		l.light, l.calm = false, 0
	case cores > calmCores:
		l.calm = 0
	default:
		l.calm++
		l.light = l.light || l.calm >= calmPeriods
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
