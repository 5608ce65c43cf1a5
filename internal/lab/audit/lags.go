package audit

import "time"

const (
	// servingTime is how long a prompt endpoint may take to serve a block that it has made, on a busy machine.
	servingTime = 500 * time.Millisecond
	// distrust is for how long Kestrel ignores a wrong endpoint after it has mended, and quorum how many must agree on a check.
	distrust = 5 * time.Second
	quorum   = 2
)

// checkLimit is staleLimit for an order's own check between two times. That begins on the newest block that two endpoints serve, if it reads any.
func (e *evidence) checkLimit(s *story, from, until int64) int64 {
	reads := s.spec.Simulate || len(s.spec.Preconditions) > 0
	if !e.Setup.Prompt || !reads || e.needsLateEndpoint(s.chain, from, until) {
		return e.staleLimit(s.chain)
	}
	return int64(e.Setup.MaxCheckAge + servingTime)
}

// needsLateEndpoint reports whether an endpoint may have lagged between two times, while faults left too few others.
func (e *evidence) needsLateEndpoint(c *chainFacts, from, until int64) bool {
	lags, harmed := false, map[int]bool{}
	for _, f := range e.Faults {
		over := f.End.UnixNano() + e.staleLimit(c)
		if !f.Lags && !f.Hides || !f.strikes(c.ID) || until < f.Start.UnixNano() || from > over+int64(distrust) {
			continue
		}
		lags = lags || f.Lags && from <= over
		for endpoint := range c.Endpoints {
			if f.Endpoint == nil || *f.Endpoint == endpoint {
				harmed[endpoint] = true
			}
		}
	}
	return lags && c.Endpoints-len(harmed) < quorum
}
