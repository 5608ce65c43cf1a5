package follow_test

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// rationedPool is a chain on which only an endpoint that is out of quota holds a pending transaction.
type rationedPool struct{ behind }

func (p rationedPool) Together(reads ...func(follow.Source)) {
	for _, read := range reads {
		read(p)
	}
}

func (rationedPool) Nonces(_ context.Context, _ []common.Address, thorough bool) (chain.Pools, error) {
	if thorough {
		return chain.Pools{Highest: []order.Nonce{1}, Seconded: []order.Nonce{0}}, nil
	}
	return chain.Pools{Highest: []order.Nonce{0}, Seconded: []order.Nonce{0}}, nil
}

// Bug 173.
func TestEveryPoolIsReadWhileTheJournalMayLackATransaction(t *testing.T) {
	signers := []common.Address{{1}}
	for name, c := range map[string]struct {
		state wire.ChainState
		found bool
	}{
		"every store has restarted": {wire.ChainState{Compare: true}, true},
		"a lane is new":             {wire.ChainState{Intact: true, Unstarted: signers}, true},
		"one is known to wait":      {wire.ChainState{Intact: true, Pools: true}, true},
		"only the leader is new":    {wire.ChainState{Intact: true, Compare: true}, false},
	} {
		r := newRig(t)
		r.Follower = follow.New(chain.Profile{}, rationedPool{behind{r}}, follow.PartSize)
		c.state.Chain, c.state.Next, c.state.AgreedTo, c.state.Signers = r.state.Chain, r.state.Next, r.state.AgreedTo, signers
		r.state = c.state
		if found := r.passes(1).Accounts[0].Pending == 1; found != c.found {
			t.Errorf("%s: that the pending transaction is found is %t", name, found)
		}
	}
}
