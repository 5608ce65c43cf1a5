package check

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A carrier holds each feed's bytes once, and makes its update call once, before the first member that names it.
// Its simulation therefore shows whether the source or a member is at fault. See journal/carried-sources.md.

// Unfed is the result for an order that must wait for its source.
func Unfed(why string) Result {
	return Result{Failure: order.Failure{Detail: why}, Unfed: true}
}

// cargo measures a carrier as riders join it.
type cargo struct {
	feeds          []order.Feed
	bytes, updates int
}

// add takes a rider, and returns the supplies that it is the first to need.
func (c *cargo) add(r *Rider) (fresh []order.Supply) {
	c.bytes += r.member.Size()
	for feed := range r.Spec.Feeds() {
		c.bytes -= len(r.supply(&feed).Data)
	}
	for i := range r.enforced { // The member's size never had these.
		c.bytes += len(r.enforced[i].Tail)
	}
	for _, supply := range r.supplies {
		if slices.Contains(c.feeds, supply.Feed) {
			continue
		}
		c.feeds, c.bytes, fresh = append(c.feeds, supply.Feed), c.bytes+len(supply.Data), append(fresh, supply)
		if supply.Update != nil {
			c.updates, c.bytes = c.updates+1, c.bytes+contracts.UpdateBytes+len(supply.Update.Call.Data)
		}
	}
	return fresh
}

// Fitting returns as many of some riders as one carrier holds, and their bytes. Whoever put them together could not know the size of their feeds' bytes.
func (c *Carriage) Fitting(riders []*Rider) (_ []*Rider, bytes int) {
	var load cargo
	for i, r := range riders {
		load.add(r)
		if i > 0 && (load.bytes > c.Bytes || load.updates > contracts.MaxUpdates) {
			return riders[:i], bytes
		}
		bytes = load.bytes
	}
	return riders, bytes
}

// size returns the bytes that the rider takes alone.
func (r *Rider) size() int {
	var load cargo
	load.add(r)
	return load.bytes
}

// supply returns that of one of the rider's feeds, or nil for none.
func (r *Rider) supply(feed *order.Feed) *order.Supply {
	return (&order.Manifest{Supplies: r.supplies}).Supply(feed)
}

// needs gives a carrier the rider's updates, and returns their bits.
func (r *Rider) needs(carrier *contracts.Carrier) (bits uint32) {
	for _, supply := range r.supplies {
		if supply.Update != nil {
			bits |= carrier.Need(supply.Update.With(supply.Data))
		}
	}
	return bits
}

// updateLimits returns the most gas that the rider's updates can use.
func (r *Rider) updateLimits() (gas uint64) {
	for _, supply := range r.supplies {
		if supply.Update != nil {
			gas += supply.Update.Gas
		}
	}
	return gas
}

// updateRecord returns what a simulation did with a supply's update, or nil if it made none.
func (s *simulation) updateRecord(supply *order.Supply, answer *chain.Answer) *contracts.Result {
	if supply.Update == nil {
		return nil
	}
	place := slices.IndexFunc(s.carrier.Updates, new(supply.Update.With(supply.Data)).Equal)
	if _, known := s.updates[answer]; !known {
		reports, _ := contracts.ReportsOfCall(answer.Data) // What is malformed has none.
		s.updates[answer] = slices.DeleteFunc(reports, func(r contracts.Report) bool { return r.Mark != nil })
	}
	for _, report := range s.updates[answer] {
		if report.Index == place {
			return &report.Result
		}
	}
	return nil
}

// updateGas returns what each of the member's updates used, whichever member it ran for.
func (s seat) updateGas(answer *chain.Answer) (gas map[order.Feed]uint64) {
	for _, supply := range s.riders[s.place].supplies {
		if record := s.updateRecord(&supply, answer); record != nil {
			if gas == nil {
				gas = map[order.Feed]uint64{}
			}
			gas[supply.Feed] = record.GasUsed
		}
	}
	return gas
}

// updateFailed is the result for a member that the guard has skipped for that.
func (s seat) updateFailed(answer *chain.Answer) Result {
	for _, supply := range s.riders[s.place].supplies {
		if record := s.updateRecord(&supply, answer); record != nil && record.Outcome != contracts.Succeeded {
			return Unfed(chain.UpdateRefuses(supply.Feed, chain.WhyUpdateFailed(supply.Update, record)))
		}
	}
	return unknown("%s", contracts.ErrMalformed)
}

// withSource adds to a member's result the bytes on which its failure rests: those of the call that failed, or else any that an update may have stored.
func (r *Rider) withSource(result Result, report *contracts.Report) Result {
	feed, failed := failingFeed(r.Spec, report)
	supply := cmp.Or(r.supply(feed), r.firstUpdated())
	if !failed || supply == nil {
		return result
	}
	result.Fetched, result.Verified = chain.HashFetched(supply.Data), supply.Update != nil
	return result
}

func (r *Rider) firstUpdated() *order.Supply {
	if i := slices.IndexFunc(r.supplies, func(s order.Supply) bool { return s.Update != nil }); i >= 0 {
		return &r.supplies[i]
	}
	return nil
}

// failingFeed reports whether one of a member's own calls has stopped it, and returns what that appends.
func failingFeed(spec *order.Spec, report *contracts.Report) (feed *order.Feed, failed bool) {
	place := report.Index
	switch report.Outcome {
	case contracts.Reverted:
		return spec.Append, true
	case contracts.ConditionFalse, contracts.ConditionUnread:
		if all := slices.Collect(spec.Conditions()); place < len(all) {
			return all[place].Probe.Append, true
		}
	case contracts.PostconditionFalse, contracts.PostconditionUnread:
		if place < len(spec.Postconditions) {
			return spec.Postconditions[place].Probe.Append, true
		}
	default:
	}
	return nil, false
}
