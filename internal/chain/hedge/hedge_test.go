package hedge

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestTheDelayFollowsWhatRequestsTake(t *testing.T) {
	type sample struct {
		took         time.Duration
		units, times int
	}
	for name, c := range map[string]struct {
		samples     []sample
		units       int
		least, most time.Duration
	}{
		"nothing learnt":          {nil, 0, 25 * ms, 25 * ms},
		"quick requests":          {[]sample{{ms, 1, 50}}, 0, 25 * ms, 25 * ms},
		"a distant service":       {[]sample{{100 * ms, 1, 50}}, 0, 290 * ms, 300 * ms},
		"one hang teaches little": {[]sample{{ms, 1, 50}, {time.Minute, 1, 1}}, 0, 25 * ms, 25 * ms},
		"large requests":          {[]sample{{ms, 1, 50}, {101 * ms, 100, 50}}, 200, 415 * ms, 425 * ms},
		"they spare small ones":   {[]sample{{ms, 1, 50}, {101 * ms, 100, 50}}, 0, 25 * ms, 25 * ms},
		"never past the most":     {[]sample{{time.Minute, 1, 50}}, 0, time.Second, time.Second},
	} {
		p := Policy{Limits: Limits{Least: 25 * ms, Most: time.Second}}
		for _, s := range c.samples {
			for range s.times {
				p.Took(s.took, s.units)
			}
		}
		if got := p.Delay(c.units); got < c.least || got > c.most {
			t.Errorf("%s: the delay is %s, want %s to %s", name, got, c.least, c.most)
		}
	}
}

func TestAnswersPayForRepeats(t *testing.T) {
	p := Policy{Limits: Limits{Cost: 4, Burst: 3}}
	repeats := func() (count int) {
		for p.Spend() {
			count++
		}
		return count
	}
	if got := repeats(); got != 3 {
		t.Fatalf("the burst was %d repeats", got)
	}
	for range 8 {
		p.Took(ms, 1)
	}
	if got := repeats(); got != 2 {
		t.Fatalf("eight answers paid for %d repeats", got)
	}
}
