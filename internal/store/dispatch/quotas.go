package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// quotas holds the budget of each RPC endpoint, by its chain and its place in that chain's list.
type quotas map[uint64]map[int]*quota.Pool

func (l *Leader) quotaClock() time.Time { return time.Unix(0, 0).Add(l.now.Monotonic) }

// shareQuotas answers an executor's report of what it asks of the endpoints.
func (l *Leader) shareQuotas(s *session, uses []wire.Use) {
	if len(uses) == 0 {
		return
	}
	if l.quotas == nil {
		l.quotas = quotas{}
	}
	shares := make([]wire.Share, len(uses))
	for i := range uses {
		shares[i] = l.quotas.pool(&uses[i]).Hear(s.Name, &uses[i], l.quotaClock())
	}
	s.Send(&wire.Message{Shares: &wire.Shares{Each: shares}})
}

func (q quotas) pool(use *wire.Use) *quota.Pool {
	if q[use.ChainID] == nil {
		q[use.ChainID] = map[int]*quota.Pool{}
	}
	pools := q[use.ChainID]
	if pools[use.Place] == nil {
		pools[use.Place] = new(quota.Pool)
	}
	return pools[use.Place]
}

// quotaViews describes the endpoints of a chain that executors report on.
func (l *Leader) quotaViews(chainID uint64) (views []wire.QuotaView) {
	pools := l.quotas[chainID]
	for _, place := range slices.Sorted(maps.Keys(pools)) {
		if view, live := pools[place].View(l.quotaClock()); live {
			views = append(views, view)
		}
	}
	return views
}
