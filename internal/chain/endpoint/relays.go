package endpoint

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// RelayPollPeriod is how often a relay is asked for its chain ID, and how long it may take.
const RelayPollPeriod = chain.SilenceLimit / 2

// Relays are a chain's endpoints that only take transactions. They have no head and no opinion, so they are judged only by
// whether they answer. Their places follow those of the other endpoints. See journal/private-sending.md.
type Relays struct {
	// Set routes and budgets their sends, as it does those of any endpoints. It is asked nothing else.
	Set *Set
	// offers has the latest transactions that each relay was sent.
	offers *lru.BasicLRU[relayedTx, *offer]
}

type relayedTx struct {
	to   *Endpoint
	hash common.Hash
}

// offer is what has become of the sends of one transaction to one relay.
type offer struct {
	// out counts those that have not ended.
	out int
	// refused means that one was answered in unknown words.
	refused bool
}

const offersKept = 1 << 16

// NewRelays returns an empty list.
func NewRelays() Relays {
	return Relays{NewSet(func(*Endpoint) {}), new(lru.NewBasicLRU[relayedTx, *offer](offersKept))}
}

// Configure sets the profile and the relays.
func (r Relays) Configure(profile chain.Profile, relays []*Endpoint) {
	for _, e := range relays {
		e.reachable = e.pollEnd != OtherChain // One that is down is still the last resort, since there is no other.
	}
	r.Set.Configure(profile, relays)
}

// Polled takes the end of a poll. A relay need serve no method but sends, so one that declines it is there.
func (r Relays) Polled(e *Endpoint, result Result, began, now time.Time) {
	e.pollEnd, e.reachable = result, result != OtherChain
	polls := &e.records[Heads]
	if result <= Limited {
		polls.heard(now)
	} else {
		polls.missed(began, now)
	}
	polls.late = polls.owing
}

// AnswersPolls reports whether its last poll had a reply, if only a refusal for its rate.
func (e *Endpoint) AnswersPolls() bool { return e.pollEnd <= Limited }

// MayOverflow reports whether what the quotas of some relays have kept back may go to the next. It waits for them if that one's failure
// would hide that it only waits, or if that one may have acknowledged and lost it already.
func (r Relays) MayOverflow(signer common.Address, nonces Span, tried []*Endpoint, next *Endpoint, now time.Time) bool {
	if !next.AnswersPolls() && slices.ContainsFunc(tried, (*Endpoint).AnswersPolls) {
		return false
	}
	mayBeLost := nonces.From < r.Set.routes[signer].offered || next.losesSends(now)
	return !mayBeLost || !slices.ContainsFunc(tried, func(e *Endpoint) bool { return e.Budget.OnlyRations(now) })
}

// HasSpare reports whether one can take over from another.
func (r Relays) HasSpare() bool { return len(r.Set.all) > 1 }

// Pace returns how many sends a second the lowest of their quotas takes, or zero if none is known.
func (r Relays) Pace() (pace float64) {
	for _, e := range r.Set.all {
		if own := e.Budget.SendsPerSecond(); own > 0 && (pace == 0 || own < pace) {
			pace = own
		}
	}
	return pace
}

// RelaySend is a send to a relay that has yet to end.
type RelaySend struct {
	to     *Endpoint
	offers []*offer
}

// Begin notes that transactions go to a relay.
func (r Relays) Begin(e *Endpoint, raws [][]byte) RelaySend {
	send := RelaySend{to: e}
	for _, raw := range raws {
		tx := relayedTx{e, crypto.Keccak256Hash(raw)}
		o, known := r.offers.Get(tx)
		if !known {
			o = &offer{}
			r.offers.Add(tx, o)
		}
		o.out, send.offers = o.out+1, append(send.offers, o)
	}
	return send
}

// End takes the relay's reply, if there was one. An acknowledgement becomes Doubtful if another send of the same bytes
// has been refused, or is likely to be.
func (s RelaySend) End(classes []chain.Class, replied bool) {
	for i, o := range s.offers {
		switch o.out--; {
		case classes[i] == chain.Unanswered && replied:
			o.refused, s.to.isRefusing = true, true
		case classes[i] != chain.Acknowledged:
		case o.refused || o.out > 0 && s.to.isRefusing:
			classes[i] = chain.Doubtful
		default:
			s.to.isRefusing = false
		}
	}
}

// Took notes whether a relay gave a known answer for any transaction of a send. The time between two misses counts too, since a
// lane whose sends fail moves from one executor to the next.
func (r Relays) Took(e *Endpoint, classes []chain.Class, began, now time.Time) {
	switch sends := &e.records[Queries]; {
	case slices.ContainsFunc(classes, func(c chain.Class) bool { return c != chain.Unanswered && c != chain.Doubtful }):
		sends.heard(now)
	case began.Before(sends.heardAt):
	case sends.owing:
		sends.length, sends.until = sends.length+now.Sub(sends.until), now
	default:
		sends.owing, sends.until = true, now
	}
}

// Withdrawn notes that a signer's no-ops go to the nodes. That its nonces are then mined shows nothing against the relay that it left.
func (r Relays) Withdrawn(signer common.Address) {
	if route := r.Set.routes[signer]; route != nil {
		route.left, route.missed = nil, false
	}
}

// Review returns the warnings. It must be called at least once a second.
func (r Relays) Review(now time.Time) (all []wire.Warning) {
	for number, e := range r.Set.all {
		e.Budget.Review(now)
		sends := &e.records[Queries]
		if now.Sub(sends.until) > lossLasts && sends.owing { // One that is avoided has no chance to show itself mended.
			sends.heard(now)
		}
		sends.late = sends.owing
		if trouble := e.relayTrouble(now); trouble != "" {
			all = append(all, wire.Warning{Kind: wire.Degraded, ChainID: r.Set.profile.ID, Detail: fmt.Sprintf("relay %d %s", number, trouble)})
		}
	}
	if len(all) > 0 && len(all) == len(r.Set.all) {
		all = append(all, wire.Warning{Kind: wire.NoRelay, ChainID: r.Set.profile.ID, Detail: "no relay works, so calls wait. Mend one, or add another to relays"})
	}
	return all
}

// relayTrouble completes a sentence about a relay that does not do its job, or is empty.
func (e *Endpoint) relayTrouble(now time.Time) string {
	switch {
	case e.pollEnd == OtherChain:
		return "is not used, because it serves another chain"
	case e.records[Heads].long():
		return fmt.Sprint("has given no answer for ", chain.SilenceLimit)
	case e.records[Queries].long():
		return fmt.Sprint("has taken no transaction for ", chain.SilenceLimit)
	case e.losesSends(now):
		return "loses or refuses transactions that another relay gets mined, so it is sent none"
	}
	return ""
}
