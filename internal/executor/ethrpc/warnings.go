package ethrpc

import (
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// finalitySlack is by how many blocks two endpoints' final blocks may trail their heads differently,
// since each learns of both at its own moment.
const finalitySlack = 2

// warnings names endpoints by their place in the list. It needs the lock.
func (c *Client) warnings(now time.Time) (all []wire.Warning) {
	warn := func(kind wire.WarningKind, format string, args ...any) {
		all = append(all, wire.Warning{Kind: kind, ChainID: c.profile().ID, Detail: fmt.Sprintf(format, args...)})
	}
	var parties []int
	var disputed agree.Subject
	for _, e := range c.endpoints {
		if subject, is := e.record.Disputed(now); is {
			parties, disputed = append(parties, e.place), subject
		}
		subject, silent := e.silentOn()
		switch {
		case e.record.Wrong():
			warn(wire.EndpointWrong, "RPC endpoint %d is not used, because %s", e.place, e.record.Evidence())
		case len(c.endpoints) == 1:
		case silent:
			warn(wire.Degraded, "RPC endpoint %d has given no %s for %s, so the others' answers count without it", e.place, subject, agree.SilenceLimit)
		case !e.answered.IsZero() && now.Sub(e.answered) > agree.SilenceLimit && !e.record.Owes(agree.Heads):
			warn(wire.Degraded, "RPC endpoint %d has been rate-limited for %s, and whatever needs its answer waits", e.place, agree.SilenceLimit)
		}
	}
	if len(parties) >= 2 {
		warn(wire.EndpointsDisagree, "RPC endpoints %v disagree on the %s, and nothing shows which is wrong; whatever they disagree on waits", parties, disputed)
	}
	if early, late := c.finalityApart(now); early != nil {
		warn(wire.EndpointsDisagree, "RPC endpoint %d calls blocks final sooner than endpoint %d; a block is final only when two call it so", early.place, late.place)
	}
	return all
}

func (e *endpoint) silentOn() (agree.Subject, bool) {
	for subject := range agree.Subjects {
		if e.record.Reputation(subject) == agree.Silent {
			return subject, true
		}
	}
	return 0, false
}

// finalityApart returns two endpoints whose final blocks have long trailed their heads by different
// amounts, or nils. It needs the lock.
func (c *Client) finalityApart(now time.Time) (early, late *endpoint) {
	for _, e := range c.endpoints {
		if _, reported := e.record.Final(); !reported || e.record.Reputation(agree.Finality) != agree.Sound {
			continue
		}
		if early == nil || e.unfinal < early.unfinal {
			early = e
		}
		if late == nil || e.unfinal > late.unfinal {
			late = e
		}
	}
	if early == nil || late.unfinal <= early.unfinal+finalitySlack {
		c.finalityAlike = now
	}
	if now.Sub(c.finalityAlike) < agree.SilenceLimit {
		return nil, nil
	}
	return early, late
}
