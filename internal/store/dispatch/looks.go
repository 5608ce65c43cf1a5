package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Orders are checked at the head, and a person may have sent their call in a block that has yet to be read. So they go out only
// while the head has lately been accounted for. The follower does that by reaching it. While it lags, an executor looks at the
// nonces there, which takes no block: if the journals explain them, nobody else has sent anything.
//
// A person who stands in for a cluster that is down takes the nonces of its unsent transactions. So what was used while nobody
// was looking is explained only by its blocks.

const (
	// lookPeriod is how long the head may go unseen before a look is asked for, and lookRetry how long an executor has to answer.
	lookPeriod = 2 * time.Second
	lookRetry  = 750 * time.Millisecond
	// followerRest is the longest that a follower waits for a new block before it reads the head again.
	followerRest = time.Second
)

// looks is what is known of a chain's head. Its times are zero for never.
type looks struct {
	// toldAt is when the follower was last told to go on, and atHead when it last set out for a head that it reached.
	toldAt, atHead time.Duration
	// askedAt is when a look was last asked for, of which there have been so many. seenAt is the time of the last look or atHead.
	askedAt, seenAt time.Duration
	asked           int
	// seenBlock is the newest head that either has had.
	seenBlock uint64
	// owed must be explained by blocks before any order goes out. newest has yet to be explained, and sure is the last that was.
	owed, newest *look
	sure         look
}

// look is the nonces at a head. It has none if it was the follower's.
type look struct {
	at     time.Duration
	block  uint64
	nonces []order.Slot
}

func recent(at, now time.Duration) bool { return at != 0 && now-at <= coverPatience }

// followed takes an observation that the ledger has had.
func (k *looks) followed(seen *wire.Observation, cursor order.BlockRef, now time.Duration) {
	if seen.At != cursor {
		return
	}
	if k.atHead = min(now, k.toldAt+followerRest); !recent(k.seenAt, k.atHead) {
		k.owed = &look{at: k.atHead, block: cursor.Number}
	} else if k.owed != nil && k.owed.at <= k.toldAt { // The chain may have become shorter.
		k.owed.block = min(k.owed.block, cursor.Number)
	}
	if k.seenAt <= k.atHead {
		k.seenAt, k.seenBlock = k.atHead, cursor.Number
	}
}

// leapt reports whether a head is as far past the last as after an outage. Endpoints that had stalled bring that about in no time.
func (l *Leader) leapt(c *chainState, head uint64) bool {
	return head > c.looks.seenBlock+uint64(coverPatience/max(l.cfg.Chains[c.state.ID].BlockTime, time.Millisecond))+1
}

// readAhead must come before an observation is applied. One that is far behind has its triggers read at the head.
func (l *Leader) readAhead(c *chainState, seen *wire.Observation) {
	reached := c.state.Cursor.Number
	if n := len(seen.Blocks); n > 0 {
		reached = seen.Blocks[n-1].Ref.Number
	}
	if k := &c.looks; seen.At.Number > reached && l.leapt(c, seen.At.Number) {
		k.owed, k.seenBlock = &look{at: l.now.Monotonic, block: seen.At.Number}, seen.At.Number
	}
}

// askForLook goes round the executors, since the follower's own may be the slow one.
func (l *Leader) askForLook(c *chainState) {
	k, now := &c.looks, l.now.Monotonic
	last := cmp.Or(k.seenAt, l.began.Monotonic)
	if l.othersLag(c) {
		last = min(last, k.askedAt)
	}
	if wanted := now-last >= lookPeriod || k.owed != nil && k.owed.nonces == nil && k.owed.block > c.state.Cursor.Number; !wanted || now-k.askedAt < max(lookRetry, c.quotaTime()) {
		return
	}
	able := slices.DeleteFunc(slices.Clone(l.sessions), func(s *session) bool { return !l.fit(s, &c.lease) || l.lags(s, c.state.ID) })
	own := c.ownNonces(false)
	if len(able) == 0 || len(own) == 0 {
		return
	}
	ask := &wire.Look{ChainID: c.state.ID, Asked: l.stamp()}
	for _, slot := range own {
		ask.Signers = append(ask.Signers, slot.Lane.Signer)
	}
	for _, coverage := range l.ledger.Coverages(c.state.ID) {
		ask.Signers = append(ask.Signers, l.ledger.AddressesOf(coverage.Shard)...)
	}
	k.askedAt, k.asked = now, k.asked+1
	able[k.asked%len(able)].Send(&wire.Message{Look: ask})
}

func (l *Leader) hearLook(answer *wire.Look) {
	c, at := l.chain(answer.ChainID), answer.Asked.Monotonic
	if c == nil || answer.Asked.Term != l.term || at > c.looks.askedAt || at < c.looks.seenAt-lookPeriod {
		return
	}
	k, seen := &c.looks, &look{at, answer.Block, answer.Nonces}
	unwatched := !recent(k.seenAt, at) || l.leapt(c, seen.block)
	givesOwedNonces := k.owed != nil && k.owed.nonces == nil && k.owed.at <= at && k.owed.block <= seen.block
	// A nonce that is past the journal is owed too, lest a lane that signs for it seem to explain it.
	if unwatched || givesOwedNonces || !c.explainsOwn(seen, true) {
		k.owed = seen
	}
	k.newest, k.seenAt, k.seenBlock = seen, max(k.seenAt, at), max(k.seenBlock, seen.block)
}

// ownNonces returns each watched lane's first nonce that no block has shown as used, or with signed the first that the journal lacks too.
func (c *chainState) ownNonces(signed bool) (slots []order.Slot) {
	for _, ln := range c.lanes {
		if ln.state.Started && !slices.Contains(c.omitted, ln) {
			slot := order.Slot{Lane: ln.id, Nonce: ln.state.Mined}
			if signed {
				slot.Nonce = max(slot.Nonce, ln.state.Next)
			}
			slots = append(slots, slot)
		}
	}
	return slots
}

// within reports whether a look has read a lane's nonce, and found it at or below one of some bounds.
func (seen *look) within(lane order.LaneID, bounds []order.Slot) bool {
	i := slices.IndexFunc(seen.nonces, func(slot order.Slot) bool { return slot.Lane == lane })
	return i >= 0 && (seen.nonces[i].Nonce == 0 || slices.ContainsFunc(bounds, func(bound order.Slot) bool {
		return bound.Lane == lane && seen.nonces[i].Nonce <= bound.Nonce
	}))
}

func (c *chainState) explainsOwn(seen *look, signed bool) bool {
	bounds := c.ownNonces(signed)
	return seen.block <= c.state.Cursor.Number || !slices.ContainsFunc(bounds, func(own order.Slot) bool { return !seen.within(own.Lane, bounds) })
}

// explains reports whether every transaction up to a look is known. With signed, one is taken for the journal's that has its nonce.
func (l *Leader) explains(c *chainState, seen *look, signed bool) bool {
	for _, coverage := range l.ledger.Coverages(c.state.ID) {
		if seen.block <= max(coverage.Seen, l.vouchedTo(c, &coverage)) {
			continue
		}
		bounds := coverage.Next
		if vouch, heard := c.covers.latest[coverage.Shard]; heard && l.restsOnKnownNews(vouch.Vouch) {
			bounds = slices.Concat(bounds, vouch.Next)
			if signed && recent(vouch.at, l.now.Monotonic) {
				bounds = append(bounds, vouch.Signed...)
			}
		}
		for _, signer := range l.ledger.AddressesOf(coverage.Shard) {
			if !seen.within(order.LaneID{ChainID: c.state.ID, Signer: signer}, bounds) {
				return false
			}
		}
	}
	return c.explainsOwn(seen, signed)
}

func (l *Leader) settleLooks(c *chainState) {
	k := &c.looks
	if k.owed != nil && l.explains(c, k.owed, false) {
		k.owed = nil
	}
	if k.owed == nil && k.newest != nil && l.explains(c, k.newest, true) {
		k.sure, k.newest = *k.newest, nil
	}
}

// catchesUp reports whether orders would be checked far past what is accounted for.
func (l *Leader) catchesUp(c *chainState) bool {
	return l.ledger.Forked(c.state.ID) || c.looks.owed != nil || !recent(max(c.looks.atHead, c.looks.sure.at), l.now.Monotonic)
}
