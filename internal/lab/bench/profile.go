package bench

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"
)

// profile saves a CPU profile of this process and of every node that serves one, over the planned time of the load.
// A node that is killed meanwhile has none.
func (r *run) profile(ctx context.Context) error {
	if r.Profile == "" {
		return nil
	}
	path := func(name string) string { return filepath.Join(r.Profile, r.name, name+".pprof") }
	var own bytes.Buffer
	if err := pprof.StartCPUProfile(&own); err != nil {
		return err
	}
	var nodes sync.WaitGroup
	var hint sync.Once
	for _, node := range r.info.Nodes {
		if node.Ops == "" {
			continue
		}
		nodes.Go(func() {
			url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", node.Ops, r.Seconds)
			if err := download(ctx, r.transport(), url, path(node.Name)); err != nil {
				hint.Do(func() {
					r.say("no profile of %s (nodes serve them only if built with -tags faults): %v", node.Name, err)
				})
			}
		})
	}
	err := r.sleepUntil(ctx, time.Duration(r.Seconds)*time.Second)
	pprof.StopCPUProfile()
	if nodes.Wait(); err != nil {
		return err
	}
	return save(path(roleLoad), &own)
}
