package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A person may send an order's call from another shard's address. So no order is handed out while the chain has been
// followed far past the last block that is accounted for, by that shard's word or by this one's own reading.

const (
	// A shard vouches for a new block within vouchPeriod, and again each vouchRepeat, for leaders that are new.
	vouchPeriod = 100 * time.Millisecond
	vouchRepeat = 250 * time.Millisecond
	// vouchPatience is how long another shard may take before its addresses are read.
	vouchPatience = 1500 * time.Millisecond
	// coverPatience is how much of the chain may be unaccounted for, by the clock or by its blocks' times.
	coverPatience = 3 * time.Second
	// coverWarning is how long orders wait for that before it is told.
	coverWarning = 5 * time.Second
	// maxMarks and maxVouches bound what is remembered of a shard that is far behind, or far ahead.
	maxMarks   = 1024
	maxVouches = 64
)

// covers is how a chain's blocks are accounted for, as to the other shards' addresses.
type covers struct {
	// marks are the cursor's latest moves.
	marks []mark
	// newest is the time of the newest block that the follower has shown, and cursorTime that of the last mark's. Both are Unix seconds, or zero.
	newest, cursorTime uint64
	// vouches are each shard's that the ledger has not taken, and taking the shards of which one is on its way.
	vouches map[int][]*wire.Vouch
	taking  map[int]bool
	// latest is each shard's last vouch.
	latest map[int]heardVouch
	// vouched is this shard's last word.
	vouched   *wire.Vouch
	vouchedAt time.Duration
	// waitingSince, unless zero, is since when orders have waited for the shard awaited.
	waitingSince time.Duration
	awaited      int
}

type heardVouch struct {
	*wire.Vouch
	at time.Duration
}

// mark says when the cursor came to a block, and the time of the block at which it had been.
type mark struct {
	block    uint64
	at       time.Duration
	fromTime uint64
}

// behind returns how long the blocks after one have been known, and how much of the chain's time they span.
func (v *covers) behind(block uint64, now time.Duration) (known, span time.Duration) {
	switch i := sort.Search(len(v.marks), func(i int) bool { return v.marks[i].block > block }); {
	case i == len(v.marks):
		return 0, 0
	case v.marks[i].fromTime == 0:
		return now - v.marks[i].at, 0
	default:
		return now - v.marks[i].at, time.Duration(max(v.cursorTime, v.marks[i].fromTime)-v.marks[i].fromTime) * time.Second
	}
}

func (v *covers) follow(cursor uint64, now time.Duration) {
	if n := len(v.marks); n == 0 || v.marks[n-1].block != cursor {
		v.marks = slices.DeleteFunc(v.marks[max(n+1-maxMarks, 0):], func(m mark) bool { return m.block >= cursor })
		v.marks, v.cursorTime = append(v.marks, mark{cursor, now, v.cursorTime}), v.newest
	}
}

func (v *covers) saw(blocks []wire.Block) {
	if n := len(blocks); n > 0 {
		v.newest = blocks[n-1].Time
	}
}

func (l *Leader) hearVouch(vouch *wire.Vouch) {
	if c, shard := l.chain(vouch.ChainID), vouch.Shard; c != nil && shard >= 0 && shard < l.cfg.Shards && vouch.From == 0 && len(vouch.Txs) == 0 {
		if c.covers.vouches == nil {
			c.covers.vouches, c.covers.taking, c.covers.latest = map[int][]*wire.Vouch{}, map[int]bool{}, map[int]heardVouch{}
		}
		c.covers.latest[shard] = heardVouch{vouch, l.now.Monotonic}
		older := c.covers.vouches[shard]
		c.covers.vouches[shard] = append(older[max(len(older)+1-maxVouches, 0):], vouch)
	}
}

// vouchedTo returns the last block that is sure to be vouched for, though the ledger may not have that yet. It proposes what the ledger lacks.
func (l *Leader) vouchedTo(c *chainState, coverage *ledger.Coverage) uint64 {
	v, shard, news, reached := &c.covers, coverage.Shard, l.neighbours.heard[coverage.Shard], coverage.Vouched
	if news == nil || l.ledger.Learns(news) || len(v.vouches[shard]) == 0 {
		return reached
	}
	var best *wire.Vouch
	v.vouches[shard] = slices.DeleteFunc(v.vouches[shard], func(vouch *wire.Vouch) bool {
		switch number := vouch.Through.Number; {
		case vouch.Generation != news.Generation || vouch.News != news.Index || number <= coverage.Vouched:
			return true
		case number > c.state.Cursor.Number:
			reached = c.state.Cursor.Number
		case !l.ledger.Follows(c.state.ID, vouch.Through):
			return true
		case best == nil || number > best.Through.Number:
			best, reached = vouch, max(reached, number)
		}
		return false
	})
	if best != nil && !v.taking[shard] {
		v.taking[shard] = true
		l.propose(ledger.Op{Cover: &best.Cover}, func(ledger.Outcome) { v.taking[shard] = false })
	}
	return reached
}

// restsOnKnownNews reports whether the ledger has every outside transaction that a shard knew of when it vouched.
func (l *Leader) restsOnKnownNews(vouch *wire.Vouch) bool {
	news := l.neighbours.heard[vouch.Shard]
	return news != nil && !l.ledger.Learns(news) && vouch.Generation == news.Generation && vouch.News == news.Index
}

// covered reports whether a chain's orders may be handed out.
func (l *Leader) covered(c *chainState) bool {
	v, k, now, since := &c.covers, &c.looks, l.now.Monotonic, c.covers.waitingSince
	v.waitingSince = 0
	l.settleLooks(c)
	for _, coverage := range l.ledger.Coverages(c.state.ID) {
		v.follow(c.state.Cursor.Number, now)
		reached := max(coverage.Seen, l.vouchedTo(c, &coverage))
		if recent(k.sure.at, now) {
			reached = max(reached, k.sure.block)
		}
		if known, span := v.behind(reached, now); max(known, span) > coverPatience || k.owed != nil && reached < min(k.owed.block, c.state.Cursor.Number) {
			v.waitingSince, v.awaited = cmp.Or(since, now), coverage.Shard
		}
	}
	return v.waitingSince == 0 && !l.catchesUp(c)
}

// othersLag reports whether some followed block has gone unaccounted for, so that orders wait or soon will.
func (l *Leader) othersLag(c *chainState) bool {
	return slices.ContainsFunc(l.ledger.Coverages(c.state.ID), func(coverage ledger.Coverage) bool {
		known, span := c.covers.behind(max(coverage.Seen, l.vouchedTo(c, &coverage)), l.now.Monotonic)
		return known > lookPeriod || span > coverPatience && known > vouchRepeat
	})
}

// uncovered returns what a chain's follower is to read of other shards.
func (l *Leader) uncovered(c *chainState) (gaps []wire.Uncovered) {
	for _, coverage := range l.ledger.Coverages(c.state.ID) {
		if coverage.Seen < c.state.Cursor.Number && l.unvouched(c, &coverage) > vouchPatience && l.ledger.HasRoomToSight(coverage.Shard) {
			gaps = append(gaps, wire.Uncovered{ChainID: c.state.ID, Shard: coverage.Shard, From: coverage.Seen + 1, Signers: l.ledger.AddressesOf(coverage.Shard), Next: coverage.Next})
		}
	}
	return gaps
}

// unvouched returns how long a shard has owed its word.
func (l *Leader) unvouched(c *chainState, coverage *ledger.Coverage) time.Duration {
	known, _ := c.covers.behind(l.vouchedTo(c, coverage), l.now.Monotonic)
	return known
}

// takeCovers must come before the observation that brought them, whose answer then asks for what follows.
func (l *Leader) takeCovers(c *chainState, seen *wire.Observation) {
	c.covers.saw(seen.Blocks)
	for i := range seen.Covers {
		if cover := &seen.Covers[i]; cover.ChainID == c.state.ID && cover.From != 0 && cover.Msgsize() <= maxObservationBytes {
			l.propose(ledger.Op{Cover: l.ledger.WithoutOrders(*cover)}, func(ledger.Outcome) {})
		}
	}
}

// vouch goes through the chain's follower, behind the news that it rests on.
func (l *Leader) vouch(c *chainState) {
	v, n := &c.covers, &l.neighbours
	period := vouchRepeat
	if v.vouched == nil || v.vouched.Through != c.state.Cursor || v.vouched.News != n.own.Index {
		period = vouchPeriod
	}
	if c.holder == nil || !n.told[c.holder] || l.now.Monotonic-v.vouchedAt < period {
		return
	}
	if cover := l.ledger.Vouch(c.state.ID); cover != nil {
		v.vouched, v.vouchedAt = &wire.Vouch{Cover: *cover, Generation: n.own.Generation, News: n.own.Index}, l.now.Monotonic
		if c.looks.owed == nil {
			v.vouched.Signed = c.ownNonces(true)
		}
		c.holder.Send(&wire.Message{Vouch: v.vouched})
	}
}

// waitsForCover returns why a chain's orders have waited for long, or "".
func (l *Leader) waitsForCover(c *chainState) string {
	if since := c.covers.waitingSince; since == 0 || l.now.Monotonic-since < coverWarning || c.retired() {
		return ""
	}
	return fmt.Sprintf("orders wait until shard %d has followed the chain, or its addresses' transactions have been read", c.covers.awaited)
}

func (l *Leader) reviewCovers() {
	var warnings []wire.Warning
	for _, c := range l.chains {
		l.vouch(c)
		why := l.waitsForCover(c)
		for _, coverage := range l.ledger.Coverages(c.state.ID) {
			if why == "" && l.unvouched(c, &coverage) > coverWarning && !l.ledger.Recovering() && l.ledger.HasSighted(c.state.ID, coverage.Shard) {
				why = fmt.Sprintf("shard %d has yet to say what some transactions of its addresses were, which have no mark, so an order with the same call as one of them is held", coverage.Shard)
			}
		}
		if why != "" {
			warnings = append(warnings, wire.Warning{Kind: wire.ShardSilent, ChainID: c.state.ID, Detail: why})
		}
	}
	l.warnings.Set("covers", warnings...)
}
