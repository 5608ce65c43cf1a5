package schedule

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// One endpoint's revert is enough to pass an address over, which harms nothing. It is named in a warning only once a cross-check
// has shown, by two endpoints and on one block, that a call reverts from it and runs from another.

const (
	// An address is passed over once calls have reverted from it at proofBlocks blocks, or at the very block
	// where they passed from another.
	proofBlocks = 3
	// shunFor is how long such an address is passed over before it is tried again, and warnFor how long it is named.
	shunFor, warnFor = 10 * time.Second, 10 * time.Minute
	// rightsCheckGap is the least time between the cross-checks of one suspicion.
	rightsCheckGap = time.Second
)

type caller struct {
	functionID
	from common.Address
}

type suspicion struct {
	// blocks counts those with such a revert. last is the latest.
	blocks int
	last   revert
	// crossChecked is the order whose cross-check was last asked for. The next waits until crossCheckAt.
	crossChecked order.ID
	crossCheckAt time.Duration
	confirmed    bool
}

// rightsCheck is a cross-check that the lane of a suspected address is to make.
type rightsCheck struct {
	from common.Address
	item wire.Item
}

// suspect takes a revert of an order that another address has now signed.
func (f *functions) suspect(o *order.Order, r revert, sameBlock bool) {
	who := caller{functionOf(o.Spec), r.from}
	s := f.suspects[who]
	if s == nil {
		s = new(suspicion)
		f.suspects[who] = s
	}
	if sameBlock {
		s.blocks = proofBlocks
	} else if r.block > s.last.block {
		s.blocks++
	}
	if r.at > s.last.at {
		s.last = r
	}
	if s.blocks >= proofBlocks && !s.confirmed && r.at >= s.crossCheckAt {
		s.crossChecked, s.crossCheckAt = o.ID, r.at+rightsCheckGap
		f.rightsChecks = append(f.rightsChecks, rightsCheck{r.from, wire.Item{Order: o.ID, Spec: o.Spec, OtherSender: o.Signer}})
	}
}

func (f *functions) shuns(spec *order.Spec, from common.Address, now time.Duration) bool {
	if len(f.suspects) == 0 {
		return false
	}
	s := f.suspects[caller{functionOf(spec), from}]
	return s != nil && s.blocks >= proofBlocks && now-s.last.at < shunFor
}

// askRightsChecks must follow a signature at once, since a call that is mined may revert from every address.
func (s *Scheduler) askRightsChecks(c *Chain) {
	for _, check := range c.functions.rightsChecks {
		for _, ln := range c.lanes {
			if ln.state.ID.Signer == check.from && ln.working() {
				s.host.Hand(&wire.Work{Lane: ln.state.ID, Epoch: ln.state.Epoch, CrossCheck: true, Items: []wire.Item{check.item}})
			}
		}
	}
	c.functions.rightsChecks = nil
}

// noteFinding takes the finding of any cross-check that an address's lane has made.
func (f *functions) noteFinding(from common.Address, finding *wire.Verdict) {
	if finding.Support != wire.Refuted {
		return
	}
	for who, s := range f.suspects {
		s.confirmed = s.confirmed || who.from == from && s.crossChecked == finding.Order
	}
}

// LackingRights names the addresses from which a function reverts while it runs from others.
func (c *Chain) LackingRights(now time.Duration) (warnings []wire.Warning) {
	suspects := c.functions.suspects
	maps.DeleteFunc(suspects, func(_ caller, s *suspicion) bool { return now-s.last.at > warnFor })
	for who, s := range suspects {
		if s.confirmed {
			warnings = append(warnings, wire.Warning{Kind: wire.AddressLacksRights, ChainID: c.id, Signer: who.from, Detail: fmt.Sprintf(
				"calls of %s on %s revert from %s, and run from other addresses", hexutil.Encode(who.selector[:]), who.to, who.from)})
		}
	}
	slices.SortFunc(warnings, func(a, b wire.Warning) int { return cmp.Compare(a.Detail, b.Detail) })
	return warnings
}

// MayLackRights reports whether an address that was named as this term began, so long ago, is still to be named.
func (c *Chain) MayLackRights(from common.Address, ago time.Duration) bool {
	for _, known := range c.functions.known {
		if _, passed := known.signedAt[from]; passed {
			return false
		}
	}
	return ago <= warnFor
}
