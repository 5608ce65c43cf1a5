package ethrpc

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// An endpoint is tested every soundTestGap, and every doubtfulTestGap while anything speaks against it.
	soundTestGap    = 10 * time.Second
	doubtfulTestGap = 500 * time.Millisecond
	// minClaimPatience outlasts a load balancer whose nodes are a little behind the one that announces heads.
	minClaimPatience = 2 * time.Second
)

// claim is a block number that an endpoint alone has reported, and has failed to serve since a time.
type claim struct {
	number uint64
	since  time.Time
}

// keepExamining tests an endpoint at its own head. That finds the evidence in a dispute, shows whether
// an endpoint that fails reads is silent or only lacks their block, and lets a wrong one mend.
func (c *Client) keepExamining(ctx context.Context, e *endpoint) {
	for gap := soundTestGap; sleep(ctx, gap, e.doubts); {
		if gap = soundTestGap; !c.examine(ctx, e) {
			gap = doubtfulTestGap
		}
		if !sleep(ctx, samplePeriod, nil) {
			return
		}
	}
}

// examine reports whether nothing speaks against the endpoint.
func (c *Client) examine(ctx context.Context, e *endpoint) (fine bool) {
	began := time.Now()
	c.mu.Lock()
	askable, head, claimed := e.reachable && !e.backingOff(began), e.last.BlockRef, c.claimOf(e)
	var lower []order.BlockRef
	if claimed != 0 {
		lower = c.heads.headsBelow(&e.view, began)
	}
	unnamed := !e.named && !c.profile().EmptyBlocks && c.profile().Idling != chain.Idles
	c.mu.Unlock()
	if !askable {
		return false
	}
	limited, cancel := context.WithTimeout(ctx, agree.SilenceLimit)
	defer cancel()
	if unnamed {
		c.askName(limited, e)
	}
	served := c.checkAncestry(limited, e, lower) && (claimed == 0 || c.checkClaim(limited, e, claimed))
	_, err := c.query(limited, e, head, nil, everyCanary)
	if ctx.Err() != nil {
		return false
	}
	c.record(limited, e, err)
	c.update(func(now time.Time) {
		if err == nil || errors.Is(err, errRateLimited) {
			e.record.Heard(agree.State, now)
		} else {
			e.record.Missed(agree.State, began, now)
		}
		if err == nil && served {
			e.record.Passed(now)
		}
		_, disputed := e.record.Disputed(now)
		fine = err == nil && served && !disputed && !e.record.Wrong() && len(e.disowned) == 0
	})
	return fine
}

// claimOf returns the number of a block that e has reported and no other endpoint has reached, or zero.
// It needs the lock.
func (c *Client) claimOf(e *endpoint) uint64 {
	rival, found := c.heads.highestBut(&e.view)
	if e.claim.since.IsZero() || e.claim.number > e.highest.Number || e.claim.number <= rival {
		e.claim = claim{number: e.highest.Number}
	}
	if !found || e.claim.number <= rival {
		return 0
	}
	return e.claim.number
}

// checkAncestry asks an endpoint that leads the others whether their heads are on its chain. If it is far
// ahead on a fork, nothing else shows that: they would only look behind, and it would be believed alone.
func (c *Client) checkAncestry(ctx context.Context, e *endpoint, lower []order.BlockRef) (answered bool) {
	var disowned []order.BlockRef
	for _, theirs := range lower {
		own, err := c.blockNumbered(ctx, e, theirs.Number)
		if !responded(err) {
			return false
		}
		if err == nil && own != theirs {
			disowned = append(disowned, theirs)
		}
	}
	c.update(func(time.Time) { e.disowned = disowned })
	return true
}

// checkClaim asks an endpoint for a block that it has reported, and refutes it if it keeps denying that block.
func (c *Client) checkClaim(ctx context.Context, e *endpoint, number uint64) (served bool) {
	_, err := c.blockNumbered(ctx, e, number)
	c.update(func(now time.Time) {
		switch {
		case err == nil:
			e.served, e.claim = number, claim{}
		case !responded(err):
		case e.claim.since.IsZero():
			e.claim.since = now
		case now.Sub(e.claim.since) >= max(minClaimPatience, 2*c.profile().BlockTime):
			e.record.Refute("it reports a head that it does not have", now)
		}
	})
	return err == nil
}

// askName finds out whether the endpoint is a development node, which mines on demand whatever its chain ID.
func (c *Client) askName(ctx context.Context, e *endpoint) {
	name, err := fetchFrom(ctx, c, e, false, func(r *request) { r.method("web3_clientVersion") },
		func(_ *decoder, v *fastjson.Value) string { return strings.ToLower(string(v.GetStringBytes())) })
	c.update(func(time.Time) {
		e.named = responded(err)
		e.minesOnDemand = slices.ContainsFunc([]string{"anvil", "hardhat"}, func(node string) bool { return strings.HasPrefix(name, node) })
	})
}

// noteDoubts acts on what a count has entered in the records. It needs the lock.
func (c *Client) noteDoubts(now time.Time) {
	for _, e := range c.endpoints {
		if _, disputed := e.record.Disputed(now); disputed {
			signal(e.doubts)
		}
		if e.record.Wrong() && !e.excluded {
			c.review(now)
		}
	}
}
