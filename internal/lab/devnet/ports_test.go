package devnet

import (
	"errors"
	"testing"
)

// ClaimBlock returns the first of a run of ports that no cluster takes until the test ends.
func ClaimBlock(t *testing.T) int {
	var p ports
	t.Cleanup(p.release)
	first, err := p.next()
	if err != nil {
		t.Fatal(err)
	}
	return first
}

func TestClustersNeverShareAPortThatNobodyListensOn(t *testing.T) {
	const each = 3 * blockSize
	var clusters [40]ports
	owner := map[int]int{}
	for i := range clusters {
		defer clusters[i].release()
		for range each {
			port, err := clusters[i].next()
			if other, taken := owner[port]; err != nil || taken || port <= firstPort || port >= 32768 {
				t.Fatalf("cluster %d got port %d, as did %d: %v", i, port, other, err)
			}
			owner[port] = i
		}
	}
	var resumed ports
	defer resumed.release()
	address := []string{loopbackAt(clusters[0].last)}
	if resumed.reclaim(address) == nil {
		t.Error("a port of a running cluster was reclaimed")
	}
}

func TestOnlyAStoppedClusterGetsItsPortsBack(t *testing.T) {
	var stopped, resumed ports
	port, err := stopped.next()
	if err := errors.Join(err, stopped.keep()); err != nil {
		t.Fatal(err)
	}
	if stopped.release(); !isKept(port / blockSize * blockSize) {
		t.Error("a new cluster may choose its block")
	}
	defer resumed.release()
	if err := resumed.reclaim([]string{loopbackAt(port)}); err != nil {
		t.Error(err)
	}
}
