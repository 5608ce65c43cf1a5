//go:build faults

package failpoint

import (
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// Enabled reports whether this build has failpoints.
const Enabled = true

var (
	armed atomic.Pointer[Step]
	skew  atomic.Int64
)

// Reach stops the process with SIGSTOP if step is armed, once.
func Reach(step Step) {
	if at := armed.Load(); at != nil && *at == step && armed.CompareAndSwap(at, nil) {
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // A process may always signal itself.
		// Another thread may take the signal, and this one must not run on meanwhile.
		time.Sleep(10 * time.Millisecond)
	}
}

// Wall returns the wall clock's time, skewed.
func Wall() time.Time { return time.Now().Add(time.Duration(skew.Load())) }

// Register serves POST /debug/freeze/{step} and POST /debug/skew/{duration}.
func Register(mux *http.ServeMux) {
	mux.HandleFunc("POST /debug/freeze/{step}", func(_ http.ResponseWriter, r *http.Request) {
		armed.Store(new(Step(r.PathValue("step"))))
	})
	mux.HandleFunc("POST /debug/skew/{duration}", func(w http.ResponseWriter, r *http.Request) {
		by, err := time.ParseDuration(r.PathValue("duration"))
		if err != nil {
			http.Error(w, "not a duration", http.StatusBadRequest)
			return
		}
		skew.Store(int64(by))
	})
}

// Armed reports whether Reach would stop at a step.
func Armed(step Step) bool {
	at := armed.Load()
	return at != nil && *at == step
}
