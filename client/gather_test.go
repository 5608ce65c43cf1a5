package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
)

// byKey answers single and batched submits with the status that it is given for each key.
func byKey(status func(key string) int) http.HandlerFunc {
	type keyed struct {
		Key string `json:"key"`
	}
	return func(w http.ResponseWriter, r *http.Request) {
		var body struct {
			keyed
			Orders []keyed `json:"orders"`
		}
		_ = json.UnmarshalRead(r.Body, &body)
		answer := func(key string) (int, string, any) {
			if code := status(key); code != http.StatusAccepted {
				return code, "error", client.Problem{Status: code, Code: "refused"}
			}
			return http.StatusAccepted, "order", keyed{key}
		}
		w.Header().Set(client.PeerHeader, r.RemoteAddr)
		if body.Orders == nil {
			code, _, reply := answer(body.Key)
			w.Header().Set(client.ProblemHeader, "refused")
			w.WriteHeader(code)
			_ = json.MarshalWrite(w, reply)
			return
		}
		var results []map[string]any
		for _, o := range body.Orders {
			code, field, reply := answer(o.Key)
			results = append(results, map[string]any{"key": o.Key, "status": code, field: reply})
		}
		_ = json.MarshalWrite(w, map[string]any{"results": results})
	}
}

func TestConcurrentSubmitsShareRequestsAndKeepTheirOwnAnswers(t *testing.T) {
	const callers = 3000
	var lateTries atomic.Int32
	c := newCluster(t, time.Minute, byKey(func(key string) int {
		switch {
		case key == "7":
			return http.StatusUnprocessableEntity
		case key == "8" && lateTries.Add(1) == 1:
			return http.StatusGatewayTimeout
		}
		return http.StatusAccepted
	}))
	var calls sync.WaitGroup
	for i := range callers {
		calls.Go(func() {
			own := order
			own.Key = fmt.Sprint(i)
			result, err := c.Submit(c.ctx, &own)
			if i == 7 && !errors.Is(err, client.ErrNotSaved) || i != 7 && (err != nil || result.Order.Key != own.Key) {
				t.Errorf("order %d: %+v, %v", i, result, err)
			}
		})
	}
	calls.Wait()
	if len(c.tries) >= callers || lateTries.Load() != 2 {
		t.Errorf("%d requests; the order that got 504 was sent %d times", len(c.tries), lateTries.Load())
	}
}

func TestGivingUpOnASharedRequestLeavesTheOthers(t *testing.T) {
	const callers = 200
	arrived, release := make(chan struct{}, callers), make(chan struct{})
	c := newCluster(t, time.Minute, byKey(func(string) int {
		arrived <- struct{}{}
		<-release
		return http.StatusAccepted
	}))
	impatient, giveUp := context.WithCancel(c.ctx)
	var leavers, stayers sync.WaitGroup
	for range callers / 2 {
		leavers.Go(func() {
			if _, err := c.Submit(impatient, &order); !errors.Is(err, context.Canceled) {
				t.Errorf("a caller that gave up: %v", err)
			}
		})
		stayers.Go(func() {
			if _, err := c.Submit(c.ctx, &order); err != nil {
				t.Errorf("a caller that waited: %v", err)
			}
		})
	}
	<-arrived
	giveUp()
	leavers.Wait()
	close(release)
	stayers.Wait()
}

func TestAnOrderThatGoesAloneKeepsItsOwnAnswer(t *testing.T) {
	c := newCluster(t, time.Minute, byKey(func(string) int { return http.StatusUnprocessableEntity }))
	if result, err := c.Submit(c.ctx, &order); !errors.Is(err, client.ErrNotSaved) {
		t.Errorf("%+v, %v", result, err)
	}
}
