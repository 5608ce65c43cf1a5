package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

// lostRegion has executors that never answer, and others that do once a leader has been elected.
type lostRegion struct{ electedAt time.Time }

func (l lostRegion) RoundTrip(r *http.Request) (*http.Response, error) {
	answered := time.After(max(time.Until(l.electedAt), time.Millisecond))
	if strings.HasPrefix(r.URL.Host, "region0") {
		answered = nil
	}
	select {
	case <-answered:
		w := httptest.NewRecorder()
		accept(w, r)
		return w.Result(), nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func TestNoOrderStaysWithALostRegionOnceOthersAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := lostRegion{electedAt: time.Now().Add(700*time.Millisecond + time.Microsecond)}
		config := client.Config{Token: "secret", Separate: true, Transport: network}
		for i := range 24 {
			config.URLs = append(config.URLs, fmt.Sprintf("http://region%d-%d.test", i%3, i))
		}
		c, err := client.New(config)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		var submits sync.WaitGroup
		var late atomic.Int32
		for range 2000 {
			submits.Go(func() {
				began := time.Now()
				_, err := c.Submit(t.Context(), &order)
				if err != nil || min(time.Since(began), time.Since(network.electedAt)) > 400*time.Millisecond {
					late.Add(1)
				}
			})
			time.Sleep(time.Millisecond / 2)
		}
		if submits.Wait(); late.Load() > 0 {
			t.Errorf("%d orders waited on after the election", late.Load())
		}
	})
}
