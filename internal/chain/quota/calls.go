package quota

import "time"

// CallTime returns how long the endpoints' quotas take to pay for one eth_call, where they take such calls in turn. It is zero if none has a limit.
func (pools Pools) CallTime(now time.Time) time.Duration {
	var slowest float64
	live := 0
	for _, p := range pools {
		view, isLive := p.View(now)
		if !isLive {
			continue
		}
		if live++; view.Limit > 0 {
			slowest = max(slowest, p.members[0].last.CallWeight/view.Limit)
		}
	}
	return time.Duration(slowest / float64(max(live, 1)) * float64(time.Second))
}
