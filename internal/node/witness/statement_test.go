package witness

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Witnesses keep commits that older builds have signed.
func TestACommitsStatementNeverChanges(t *testing.T) {
	lane := order.LaneID{ChainID: 9001, Signer: [20]byte{0, 0xab}}
	commit := &wire.Commit{Generation: 1, Term: 2, TermID: 3, Index: 4, Starts: []order.Slot{{Lane: lane}}, Reached: []order.Slot{{Lane: lane, Nonce: 17}}}
	const want = `kestrel commit: cluster "c", shard 0, generation 1, term 2/3, index 4` +
		", lane 9001/00ab000000000000000000000000000000000000 from 0, lane 9001/00ab000000000000000000000000000000000000 to 17"
	if got := (Notary{Cluster: "c"}).statement(commit); string(got) != want {
		t.Errorf("got %s", got)
	}
}
