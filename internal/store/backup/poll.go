package backup

import (
	"context"
	"io"
	"time"
)

// askTimeout is how long a store may take to say where it stands.
const askTimeout = 10 * time.Second

// poll tells each store how far the backup reaches, and asks where it stands, unless it has yet to answer that. It waits for none.
func (w *writer) poll(ctx context.Context) {
	r, names := request{Progress: w.progress()}, w.stores.names()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range w.survey.ask(names, w.tip.last) {
		w.polls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			var standing Standing
			if err := w.stores.ask(ctx, name, r, func(a answer, _ io.Reader) error { standing = a.Standing; return nil }); err != nil {
				w.log.Debug("a store did not answer", "store", name, "error", err)
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			w.survey.hear(name, standing)
		})
	}
}

// keepPolling polls after each step of the log, and during one that takes long.
func (w *writer) keepPolling(ctx context.Context, stepped <-chan struct{}) {
	for {
		select {
		case <-stepped:
		case <-time.After(2 * logPeriod):
		case <-ctx.Done():
			return
		}
		w.poll(ctx)
	}
}

// ranked returns the stores that can be read, the best first.
func (w *writer) ranked() []polled {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.survey.ranked
}
