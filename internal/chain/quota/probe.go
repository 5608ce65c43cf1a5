package quota

import "time"

// Pools holds the pools of a chain's endpoints, by their places. A limit that grows past what was found is a probe, which a true quota
// answers with refusals. Only one endpoint is probed at a time, so that the others still make a quorum.
type Pools map[int]*Pool

// Of returns an endpoint's pool.
func (p Pools) Of(place int) *Pool {
	if p[place] == nil {
		p[place] = &Pool{chain: p}
	}
	return p[place]
}

// probesAnother reports whether another pool is probing, or is mending what its probe did.
func (p Pools) probesAnother(own *Pool, now time.Time) bool {
	for _, other := range p {
		if other != own && now.Sub(other.roundAt) < absence && other.learnt && other.estimate.isProbing(now) {
			return true
		}
	}
	return false
}

// level returns the most that a limit is without being a probe. A flow is too high if it includes the last of the provider's credit,
// so one that is higher than the flow before is itself unproved.
func (e *estimate) level() float64 { return max(e.found-e.rise, headroom*e.found) }

// isProbing reports whether refusals are likely or have just come. A limit that has doubled has passed its probe.
func (e *estimate) isProbing(now time.Time) bool {
	grown := e.grown(now)
	return grown > 0 && (now.Sub(e.refusedAt) < trueCalm || e.level() < grown && grown < 2*e.found)
}

// levelOff keeps a limit from beginning a probe, in a round that began at a time. One on trial is as likely as not to be no limit.
func (e *estimate) levelOff(began, now time.Time) {
	if !e.onTrial && !e.lapse.hasCome() && e.grown(began) <= e.level() && e.grown(now) > e.level() {
		e.foundAt = e.foundAt.Add(now.Sub(began))
	}
}
