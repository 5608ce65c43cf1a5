package ethrpc

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A forecast is a view at a later time, which shows whether a carrier's updates will still pass. No order needs one, and an endpoint may
// do anything to a request that overrides the time. So forecasts have requests of their own, which are not repeated, and count against no endpoint.

// forecastGrace is how long a check that has ended waits for them.
const forecastGrace = 50 * time.Millisecond

func isForecast(q chain.Query) bool { return isView(&q) && isAhead(&q) }

// checkWithForecasts leaves a forecast Unknown unless a quorum has seen its update fail.
func (c *Client) checkWithForecasts(ctx context.Context, at order.BlockRef, queries []chain.Query, maxAge time.Duration) []chain.Answer {
	forecasts := slices.DeleteFunc(slices.Clone(queries), func(q chain.Query) bool { return !isForecast(q) })
	informants, quorum := c.Informants()
	replies, latest := make(chan []chain.Answer, len(informants)), time.Now().Add(maxAge*3/4)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, informant := range informants {
		block := at
		if !informant.Shows(at) { // The time matters, and not the block.
			block = informant.Highest
		}
		go func() {
			told, _ := askInformant(ctx, c, informant.Endpoint, func(e *remote) ([]chain.Answer, error) { return c.forecast(ctx, e, block, forecasts), nil })
			replies <- told
		}()
	}
	answers := c.inParts(ctx, endpoint.Check, at, slices.DeleteFunc(slices.Clone(queries), isForecast), maxAge)
	told := gather(replies, len(informants), quorum, min(forecastGrace, time.Until(latest)))
	k := 0
	for i := range queries {
		if isForecast(queries[i]) {
			answers, k = slices.Insert(answers, i, agreedFailure(told, k, quorum)), k+1
		}
	}
	return answers
}

// gather takes the replies that have come, and waits for more while it has no quorum of them.
func gather(replies <-chan []chain.Answer, asked, quorum int, wait time.Duration) (told [][]chain.Answer) {
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for ; asked > 0; asked-- {
		var late <-chan time.Time
		if len(replies) == 0 {
			if late = timer.C; len(told) >= quorum {
				break
			}
		}
		select {
		case reply := <-replies:
			if reply != nil {
				told = append(told, reply)
			}
		case <-late:
			return told
		}
	}
	return told
}

func agreedFailure(told [][]chain.Answer, k, quorum int) chain.Answer {
	for _, reply := range told {
		if !reply[k].UpdateFailed {
			continue
		}
		if quorum--; quorum == 0 {
			reply[k].Agreed = true
			return reply[k]
		}
	}
	return chain.Answer{Detail: "too few RPC endpoints have seen its update fail"}
}

// forecast returns nil unless the endpoint has obeyed the overrides. Its answers tell only which updates have failed.
func (c *Client) forecast(ctx context.Context, e *remote, at order.BlockRef, forecasts []chain.Query) []chain.Answer {
	var glances []glance
	for i := range forecasts {
		glances = append(glances, glancesOf(&forecasts[i], i)...)
	}
	answers := make([]chain.Answer, len(forecasts))
	for calls := lensCallsOf(glances); len(calls) > 0; {
		asked := []*chain.Query{echoOf(forecasts[0].From, forecasts[0].Time)}
		for _, call := range calls {
			asked = append(asked, call.query())
		}
		told, _ := c.query(ctx, e, at, asked, nil) // A failure leaves its answers Unknown.
		if !echoes(&told[0], asked[0].Time) {
			return nil
		}
		var further []lensCall
		for k, call := range calls {
			further = append(further, call.further(call.enter(&told[1+k], answers))...)
		}
		calls = further
	}
	return answers
}
