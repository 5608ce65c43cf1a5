package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
)

func TestAReplayDoesNotGiveASecondRecoveryItsOldHistory(t *testing.T) {
	var generation, batches atomic.Int32
	generation.Store(1)
	c := newCluster(t, patience, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/orders/batch" {
			_, _ = fmt.Fprintf(w, `{"shards":[{"shard":0,"generation":%d}]}`, generation.Load())
		} else if answerBatch()(w, r); batches.Add(1) > 1 {
			t.Error("the old history was sent again")
		}
	})
	_, err := c.Replay(c.ctx, client.History{Orders: []client.Request{order}, OnHeard: func() {
		if generation.Add(1) > 2 {
			c.cancel()
		}
	}})
	if !errors.Is(err, client.ErrStaleHistory) {
		t.Errorf("got %v", err)
	}
}

// During a recovery such an order is unheard, and may have run. Afterwards the refusal is its result.
func TestAForbiddenOrderEndsAReplayOnlyDuringARecovery(t *testing.T) {
	for shards, finishes := range map[string]bool{`{"shard":0,"generation":1}`: false, "": true} {
		c := newCluster(t, patience, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/orders/batch" {
				answerBatch()(w, r)
			} else {
				_, _ = fmt.Fprintf(w, `{"shards":[%s]}`, shards)
			}
		})
		results, err := c.Replay(c.ctx, client.History{Orders: []client.Request{{Key: "a forbidden"}, {Key: "b"}}})
		if finishes != (err == nil) || finishes && (results[0].Status != http.StatusForbidden || results[1].Err != nil) {
			t.Errorf("got %+v, %v", results, err)
		}
	}
}

func TestAReplayPassesOverTopUpsAndRunsThatWereSeenToFail(t *testing.T) {
	c := newCluster(t, patience, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.WriteHeader(http.StatusForbidden)
		}
		_, _ = fmt.Fprint(w, `{"shards":[]}`)
	})
	own := []string{"kestrel-top-up-9001-1", "{kestrel-watch:stops:0x1}1"}
	if _, err := c.Replay(c.ctx, client.History{Cancelled: own, Failed: own}); err != nil {
		t.Error(err)
	}
}

func TestAListingSaysWhenARecoveryMayHideOrders(t *testing.T) {
	c := newCluster(t, patience, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(w, `{"orders":[{"key":"kept"}],"recovering":true}`)
	})
	var errs []error
	for _, err := range c.Orders(c.ctx, "") {
		errs = append(errs, err)
	}
	if len(errs) != 2 || errs[0] != nil || !errors.Is(errs[1], client.ErrIncomplete) {
		t.Errorf("got %v", errs)
	}
}
