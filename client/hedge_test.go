package client

import (
	"testing"
	"time"
)

func TestWhenATryIsHedged(t *testing.T) {
	const ms = time.Millisecond
	submit := request{keys: []string{"k"}}
	for _, c := range []struct {
		name  string
		r     request
		usual time.Duration
		open  int
		debt  int64
		want  time.Duration
	}{
		{"nothing is known yet", submit, 0, 1, 0, 250 * ms},
		{"prompt answers", submit, 5 * ms, 1, 0, 50 * ms},
		{"slower ones", submit, 20 * ms, 1, 0, 120 * ms},
		{"slow ones", submit, 100 * ms, 1, 0, 250 * ms},
		{"a second hedge", submit, 5 * ms, 2, 0, 50 * ms},
		{"a fourth", submit, 5 * ms, 4, 0, 1000 * ms},
		{"many have been hedged", submit, 5 * ms, 1, maxHedgeDebt / 2, 250 * ms},
		{"a large batch", request{keys: submit.keys, body: make([]byte, smallBody+1)}, 5 * ms, 1, 0, 250 * ms},
		{"a long poll", request{patience: time.Second}, 5 * ms, 1, 0, 1250 * ms},
	} {
		client := &Client{config: Config{HedgeAfter: defaultHedgeAfter}}
		client.usual.Store(int64(c.usual))
		client.hedgeDebt.Store(c.debt)
		if got := client.hedgeDelay(&c.r, c.open); got != c.want {
			t.Errorf("%s: after %s, want %s", c.name, got, c.want)
		}
	}
}

func TestABunchIsBoundedInTimeAndSize(t *testing.T) {
	var b bunch
	now := time.Now()
	for i := range 2*maxBunch + 1 {
		if got := b.joins(now); got != (i%maxBunch != 0) {
			t.Errorf("request %d of one instant: joins is %v", i, got)
		}
	}
	if b.joins(now.Add(gatherInterval)) {
		t.Error("a later request joined")
	}
}

func TestAHedgeIsNotRiskedOnAnExecutorThatFailed(t *testing.T) {
	c := &call{Client: &Client{executors: make([]executor, 4)}}
	c.shun(&c.executors[0], 0)
	c.executors[1].probeAt.Store(1)
	c.executors[2].probeAt.Store(1)
	if got, _ := c.pick(false); got != &c.executors[3] {
		t.Error("the hedge passed over the only sound executor")
	}
}
