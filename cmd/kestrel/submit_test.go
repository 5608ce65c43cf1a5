package main

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

func TestABatchHasTheTimeThatASlowLinkNeeds(t *testing.T) {
	for _, c := range []struct {
		name          string
		orders, bytes int
		given         time.Duration
		least, most   time.Duration
	}{
		{"one order", 1, 250, 0, defaultAPITimeout, defaultAPITimeout + time.Second},
		{"simple orders, which take 28 s at 1 Mbit/s", client.MaxBatch, 250, 0, 30 * time.Second, 40 * time.Second},
		{"large orders", client.MaxBatch, 256 << 10, 0, time.Minute, 2 * time.Minute},
		{"a limit that was given", client.MaxBatch, 250, time.Second, time.Second, time.Second},
	} {
		batch := slices.Repeat([]client.Encoded{{JSON: make([]byte, c.bytes)}}, c.orders)
		if got, _ := (&apiFlags{Timeout: c.given}).forBatch(batch).patience(); got < c.least || got > c.most {
			t.Errorf("%s: %s, want %s to %s", c.name, got, c.least, c.most)
		}
	}
}
