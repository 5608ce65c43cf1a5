package devnettest

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// Main is the TestMain of a package whose parallel tests each start a cluster. `go test` would start
// one for each core in every such package at once, and they would starve each other of heartbeats.
// A small machine starts the fewest. -parallel still overrides this.
func Main(m *testing.M, fewest int) {
	const coresPerCluster = 4
	if err := flag.Set("test.parallel", strconv.Itoa(max(fewest, runtime.GOMAXPROCS(0)/coresPerCluster))); err != nil {
		panic(err)
	}
	m.Run()
}
