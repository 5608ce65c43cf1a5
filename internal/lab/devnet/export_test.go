package devnet

import (
	"strings"
	"testing"
)

// HoldPorts keeps other tests' clusters off the ports of one that is stopped, until release is called.
func HoldPorts(t *testing.T, info Info) (release func()) {
	var held ports
	t.Cleanup(held.release)
	for _, node := range info.Nodes {
		if err := held.reclaim([]string{strings.TrimPrefix(node.Ops, "http://")}); err != nil {
			t.Fatal(err)
		}
	}
	return held.release
}
