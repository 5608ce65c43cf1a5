package client_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

func TestAnOrderWhoseCallerHasLeftIsInNoLaterTry(t *testing.T) {
	var back atomic.Bool
	serve := byKey(func(string) int { return http.StatusAccepted })
	c := newCluster(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		if back.Load() {
			serve(w, r)
		} else {
			refuse(client.CodeUnavailable)(w, r)
		}
	})
	seen := func() (n int, last time.Time) {
		c.mu.Lock()
		defer c.mu.Unlock()
		keys := map[string]bool{}
		for _, try := range c.tries {
			for _, key := range try.Keys {
				if keys[key] = true; strings.HasPrefix(key, "leaves") && try.Start.After(last) {
					last = try.Start
				}
			}
		}
		return len(keys), last
	}
	const callers = 200
	impatient, giveUp := context.WithCancel(c.ctx)
	var leavers, stayers sync.WaitGroup
	for i := range callers / 2 {
		leavers.Go(func() { _, _ = c.Submit(impatient, &client.Request{Key: fmt.Sprint("leaves", i)}) })
		stayers.Go(func() {
			if _, err := c.Submit(c.ctx, &client.Request{Key: fmt.Sprint("stays", i)}); err != nil {
				t.Error(err)
			}
		})
	}
	for n := 0; n < callers && c.ctx.Err() == nil; n, _ = seen() {
		time.Sleep(time.Millisecond)
	}
	giveUp()
	leavers.Wait()
	left := time.Now()
	back.Store(true)
	stayers.Wait()
	if _, last := seen(); last.After(left) {
		t.Errorf("an order was sent %s after its caller had left", last.Sub(left))
	}
}
