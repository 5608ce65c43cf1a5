package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxObservationBytes is far above what a follower puts in one operation, and keeps an entry within
// what the log takes. An entry that it refused would end the term, and then the next leader's.
const maxObservationBytes = 3 << 20

// comparisonPatience is how long a chain may hold up the others after a restart, and its own orders without a warning.
const comparisonPatience = 5 * time.Second

// ownersPeriod is how often the nonces of retired keys are read. A restart can pass over unread blocks only if it knows those.
const ownersPeriod = time.Minute

type following struct {
	// matched means that every lane has been held against the chain's nonces in this term, in case
	// the journal has lost data since the last. compared means that no other chain is awaited either.
	// No order gets a nonce before that. Those that have one may be repaired once the chain is repairable.
	matched, compared, repairable bool
	fence                         restartFence
	// outliving means that a proposal to take back the chain's restart is on its way.
	outliving bool
	// vouching means that the witnesses' word for that restart has been proposed.
	vouching bool
	advance  advance
	// outdoneSince is since when the follower has lacked a quorum of endpoints that another executor has, or zero.
	outdoneSince time.Duration
	symptoms     symptoms
	covers       covers
	looks        looks
	// seekingSince is zero unless the follower is going back for the start of a reorg.
	seekingSince time.Duration
	// omitted are the lanes that the follower was last told to leave out of its blocks.
	omitted []*laneState
	// ownersDue is when their nonces are next read.
	ownersDue time.Duration
	// deferred means that the follower is not told to begin until the witnesses agree. A recovery has to
	// see all that the chain shows of a lost history, and know which lanes had started before it.
	deferred bool
	book     book
	sifting  sifting
	lull     lull
	// firing, unless nil, has the newest readings that have left stops unfired.
	firing *wire.Observation
	// unreadable says, by digest, why trigger calls gave no reading when they were last read. It is
	// replaced, never changed.
	unreadable map[common.Hash]*order.LastCheck
	// unfedTrigger is why one of them had no bytes from its source, or "".
	unfedTrigger string
}

func (l *Leader) reviewFollowing() {
	l.reviewComparisons()
	for _, c := range l.chains {
		l.reviewRestart(c)
		l.reviewAdvance(c)
		l.reviewQuorum(c)
		l.askForLook(c)
		l.reviewSight(&c.lease, len(c.unreadable)+len(c.sifting.feeds.failed) > 0, func() []order.Feed { return l.unreadFeeds(c) })
		l.schedule.ReviewNamed(c.queue, l.now)
		for _, ln := range c.lanes {
			l.reviewHolder(ln)
			l.reviewSight(&ln.lease, ln.queue.Starved(l.now.Monotonic), func() []order.Feed { return slices.Collect(ln.queue.Unfed()) })
		}
	}
}

func (c *chainState) attach(l *Leader) {
	c.triedSince, c.advance.applying = 0, false
	c.book.forget()
	if c.deferred = !l.trusted() || l.awaitsUpgrade() || l.awaitsLanes(c); !c.deferred {
		l.tellFollower(c, ledger.Followed{Next: c.state.Cursor.Number + 1})
	}
}

func (c *chainState) detach(*Leader) {
	c.holder.Send(&wire.Message{ChainState: &wire.ChainState{Chain: *c.state}})
}

func (l *Leader) observation(s *session, seen *wire.Observation) {
	c := l.chain(seen.ChainID)
	if c == nil || c.holder != s || c.state.Epoch != seen.Epoch {
		return
	}
	if seen.At != (order.BlockRef{}) {
		c.noteUnreadable(seen, l.now.Wall)
		c.book.hear(&seen.Book, l.now.Monotonic)
		l.readAhead(c, seen)
	}
	if seen.Suggested != 0 {
		c.queue.Suggest(seen.Suggested)
	}
	if seen.Nonces != nil && slices.ContainsFunc(seen.Nonces.Slots, func(s order.Slot) bool { return c.omits(s.Lane) }) {
		c.ownersDue = l.now.Monotonic + ownersPeriod
	}
	l.takeCovers(c, seen)
	ruled, from := l.underFinality(seen), c.state.Cursor.Number
	l.weighPools(c, ruled)
	ruled.Debt = c.queue.DebtAfter(seen.Loads)
	l.ledger.Arm(seen.ChainID, seen.At.Number)
	ruled.Readings, ruled.Book = l.ledger.Firing(seen.ChainID, seen.Readings), wire.BookReport{}
	l.noteReadings(c, seen, ruled.Readings)
	ops, propose := observationOps(ruled), l.propose
	if l.mayLackReceipts(c) || l.repeatsDisproved(c, seen) || slices.ContainsFunc(ops, func(op ledger.Op) bool { return op.Msgsize() > maxObservationBytes }) {
		l.tellFollower(c, ledger.Followed{Next: c.state.Cursor.Number + 1, Stopped: true})
		return
	}
	if len(ops) > 1 {
		propose = l.proposePaced
	}
	var answer *ledger.Followed
	minedBefore := c.minedSlots()
	c.advance.applying = true
	holdups := l.holdupsOfChain(c)
	for i, op := range ops {
		op.Holdups = holdups
		propose(op, func(out ledger.Outcome) {
			if answer == nil || !answer.Stopped {
				answer = out.Followed
			}
			if i == len(ops)-1 && out.Followed != nil {
				l.schedule.Followed(c.queue, seen.Loads, from, l.now)
				c.looks.followed(seen, c.state.Cursor, l.now.Monotonic)
				c.answered(seen, answer, l.now.Monotonic)
				c.noteReorg(answer, minedBefore, l.now.Monotonic)
				l.creditTopUps(c, seen)
				c.matched = c.matched || seen.Compared && !ruled.Compared && !answer.Stopped && seen.At == c.state.Cursor
				l.observed(c, s, *answer)
				if out.Followed.Overflowed {
					l.keepFiring(c, ruled)
				}
			}
		})
	}
}

// disproved returns the number of the next block, if the ledger has undone it for false receipts, and otherwise zero.
func (l *Leader) disproved(c *chainState) uint64 {
	if next := c.state.Cursor.Number + 1; l.ledger.Wanted(c.state.ID).Confirm == next {
		return next
	}
	return 0
}

// repeatsDisproved reports whether an observation gives that block on one endpoint's word again. No follower need know which was wrong.
func (l *Leader) repeatsDisproved(c *chainState, seen *wire.Observation) bool {
	return slices.ContainsFunc(seen.Blocks, func(b wire.Block) bool { return b.Tentative && b.Ref.Number == l.disproved(c) })
}

// givesBalance reports whether an observation that has been applied gave the ledger an address's balance, as of a block or later.
func (l *Leader) givesBalance(c *chainState, seen *wire.Observation, signer common.Address, block uint64) bool {
	gives := func(a wire.Account) bool { return a.Signer == signer && !a.Lone }
	if b := seen.Balances; b != nil && b.At.Number >= block && l.ledger.Holds(c.state.ID, b.At) && slices.ContainsFunc(b.Accounts, gives) {
		return true
	}
	return seen.At == c.state.Cursor && slices.ContainsFunc(seen.Accounts, gives)
}

// underFinality applies the cluster's strictest rule, whatever the follower's own file says.
func (l *Leader) underFinality(seen *wire.Observation) *wire.Observation {
	ruled := *seen
	rule, known := l.finality(seen.ChainID)
	if seen.Leap != nil && (!known || rule.Tag && seen.Leap.Final.Hash == (common.Hash{})) {
		ruled.Leap = nil
	}
	switch ruled.Depth = rule.Depth; {
	case known && rule.Tag && seen.Final != nil && seen.Final.Hash != (common.Hash{}):
	case known && !rule.Tag && seen.At != (order.BlockRef{}):
		ruled.Final = &order.BlockRef{Number: seen.At.Number}
	default:
		ruled.Final = nil
	}
	return &ruled
}

// observationOps gives each block or part an operation of its own, so that orders can pass between them.
func observationOps(seen *wire.Observation) (ops []ledger.Op) {
	rest := *seen
	rest.Unreadable, rest.OutsideTxs, rest.Loads, rest.Suggested, rest.Covers = nil, nil, nil, 0, nil
	for len(rest.Blocks) > 1 {
		ops = append(ops, ledger.Op{Observation: &wire.Observation{ChainID: rest.ChainID, Epoch: rest.Epoch, Blocks: rest.Blocks[:1]}})
		rest.Blocks = rest.Blocks[1:]
	}
	return append(ops, ledger.Op{Observation: &rest})
}

func (l *Leader) observed(c *chainState, follower *session, answer ledger.Followed) {
	c.matched = c.matched || answer.Compared
	l.reviewComparisons()
	for _, each := range l.chains { // One chain can halt them all.
		l.streamChain(each)
	}
	if c.holder == follower {
		l.tellFollower(c, answer)
	}
}

// reviewRestart takes back a new leader's suspicion that every store has restarted, if one that follows
// this leader had followed one before that. It also records the witnesses' word, which no later leader can hear.
func (l *Leader) reviewRestart(c *chainState) {
	if id := c.state.ID; l.ledger.Restarted(id) && !c.vouching && !l.ledger.RestartVouched(id) && l.vouchedFor(c) {
		c.vouching = true
		l.propose(ledger.Op{VouchedRestart: id}, func(ledger.Outcome) {})
	}
	for _, r := range l.reports {
		if r.Role == pki.Store && r.WarmFrom != 0 && r.WarmTo == l.term && !c.outliving && l.ledger.RestartedAfter(c.state.ID, r.WarmFrom) {
			c.outliving = true
			l.propose(ledger.Op{Outlived: r.WarmFrom}, func(ledger.Outcome) {
				c.outliving = false
				l.streamChains()
				l.reviewComparisons()
			})
		}
	}
}

// reviewComparisons lets chains sign. After every store has restarted, any chain may hold the only
// sign that the journal has lost data, so all wait a moment for each, unless the witnesses vouch for it.
// No longer wait is needed against a double, since a key runs only on its own chain.
func (l *Leader) reviewComparisons() {
	var warnings []wire.Warning
	patient, awaited := l.cfg.Cold && l.now.Monotonic-cmp.Or(l.firstMatchAt, l.now.Monotonic) < comparisonPatience, false
	for _, c := range l.chains {
		if l.restartUnproved(c) && c.state.Mode != order.Paused && slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return ln.configured }) {
			warnings, awaited = append(warnings, c.notCompared()), patient
		}
	}
	for _, c := range l.chains {
		c.compared = c.compared || c.matched && !awaited && !l.restartUnproved(c)
		if c.repairable = c.matched; c.matched {
			l.firstMatchAt = cmp.Or(l.firstMatchAt, l.now.Monotonic)
		}
	}
	if l.now.Monotonic-l.began.Monotonic < comparisonPatience {
		warnings = nil
	}
	l.warnings.Set("comparisons", warnings...)
}

// vouchedFor reports whether every executor and signer remembers a commit from before the stores restarted, and the ledger has them all.
// An executor forgets as it stops, so they have all run throughout. The chain itself is still compared before it signs.
func (l *Leader) vouchedFor(c *chainState) bool {
	panel := l.cfg.Witnesses
	if panel == nil || len(panel.Expected) == 0 || !l.witnessesAgree() || l.ledger.Recovering() {
		return false
	}
	attestations, _ := panel.Attestations()
	return !slices.ContainsFunc(panel.Expected, func(name string) bool {
		return !slices.ContainsFunc(attestations, func(a witness.Attestation) bool {
			seen := &a.Commit
			return a.Name == name && seen.Index != 0 && seen.Generation == l.ledger.Generation() && !l.lacks(seen) && l.ledger.RestartedAfter(c.state.ID, seen.Term)
		})
	})
}

func (c *chainState) noteUnreadable(seen *wire.Observation, now order.Time) {
	c.unreadable, c.unfedTrigger = make(map[common.Hash]*order.LastCheck, len(seen.Unreadable)), ""
	for _, u := range seen.Unreadable {
		if u.Unfed {
			c.unfedTrigger = u.Detail
		}
		c.unreadable[u.Probe] = &order.LastCheck{Block: seen.At.Number, At: now, Failure: order.Failure{Reason: order.Undecided, Detail: "trigger: " + u.Detail}}
	}
}

// unreadableTriggers holds each chain's unreadable trigger calls. Any goroutine may read it.
type unreadableTriggers map[uint64]map[common.Hash]*order.LastCheck

func (l *Leader) unreadableTriggers() unreadableTriggers {
	byChain := unreadableTriggers{}
	for _, c := range l.chains {
		if len(c.unreadable) > 0 {
			byChain[c.state.ID] = c.unreadable
		}
	}
	return byChain
}

// shown returns an order as a client reads it. One whose trigger cannot be read says so as its last
// check. That is not in the ledger, since a million orders may rest on one call.
func (byChain unreadableTriggers) shown(o *order.Order) order.Redacted {
	if o.State != order.Waiting || o.Scheduled {
		return order.Redact(o)
	}
	if unreadable := byChain[o.Spec.ChainID]; unreadable != nil {
		if check := unreadable[o.Spec.Trigger.Probe.Digest()]; check != nil {
			marked := *o
			marked.LastCheck = check
			return order.Redact(&marked)
		}
	}
	return order.Redact(o)
}

// retired reports whether a lane's key has left the configuration with nothing left to settle. Its
// owner may now use it, which must not look like theft or a lost journal.
func (ln *laneState) retired() bool { return !ln.configured && ln.state.Final >= ln.state.Next }

// unwatched reports whether a follower may leave a lane out. A block is read only once, so one node's
// file that lists the key is enough to watch it, and so is a lost history that may have used it, or a fork that may mine its transactions again.
func (l *Leader) unwatched(ln *laneState) bool {
	return ln.retired() && !l.seeksLostCalls(ln.chain) && !l.ledger.Forked(ln.id.ChainID) && !slices.ContainsFunc(l.files.live, func(node *file) bool {
		return slices.ContainsFunc(node.Placement.Keys, func(key wire.KeyPlace) bool { return key.Address == ln.id.Signer })
	})
}

// seeksLostCalls reports whether the lanes of retired keys are read for marks.
func (l *Leader) seeksLostCalls(c *chainState) bool {
	return l.ledger.Recovering() || l.cfg.Cold && !l.restartNoted || l.ledger.Restarted(c.state.ID)
}

func (c *chainState) omits(id order.LaneID) bool {
	return slices.ContainsFunc(c.omitted, func(ln *laneState) bool { return ln.id == id })
}

// mayLackReceipts reports whether the follower left out a lane that is not surely unwatched.
func (l *Leader) mayLackReceipts(c *chainState) bool {
	sure := l.files.chains != nil && l.witnessesAgree()
	return slices.ContainsFunc(c.omitted, func(ln *laneState) bool { return !sure || !l.unwatched(ln) })
}

func (l *Leader) tellFollower(c *chainState, followed ledger.Followed) {
	wanted := l.ledger.Wanted(c.state.ID)
	rule, _ := l.finality(c.state.ID)
	m := &wire.ChainState{
		Chain: *c.state, Next: followed.Next, Explain: followed.Explain, Stopped: followed.Stopped, Compare: !c.matched,
		Confirm: followed.Next == wanted.Confirm && (followed.Stopped || l.disproved(c) != 0), AgreedTo: wanted.AgreedTo, Tag: rule.Tag, Pools: wanted.Pools || l.ledger.Restarted(c.state.ID) && !c.fence.isUnderWay,
		Uncovered: l.uncovered(c), InOrder: wanted.InOrder, Intact: !l.mayHaveGoneBack(c), LinksFrom: wanted.LinksFrom,
	}
	if wanted.Base {
		m.Next = wanted.Confirm
	}
	c.omitted, m.Idle, m.Clear = nil, c.queue.Empty(), c.queue.Empty()
	for _, ln := range c.lanes {
		if l.unwatched(ln) {
			c.omitted = append(c.omitted, ln)
			if l.now.Monotonic >= c.ownersDue && l.ledger.LeftToOwner(ln.id) {
				m.Doubted = append(m.Doubted, ln.id.Signer)
			}
			continue
		}
		m.Signers = append(m.Signers, ln.id.Signer)
		chain.AddAccount(&m.Accounts, ln.id.Signer, l.ledger.AccountedNonce(ln.id), &ln.state.Balance)
		m.Clear = m.Clear && ln.state.Mined >= ln.state.Next
		m.Idle = m.Idle && ln.state.Final >= max(ln.state.Next, ln.state.Mined)
		if !ln.state.Started && !l.awaitsOperator(ln) {
			m.Unstarted = append(m.Unstarted, ln.id.Signer)
		} else if ln.state.Started && wanted.Base {
			m.Settled = append(m.Settled, order.Slot{Lane: ln.id, Nonce: l.ledger.Lasting(ln.id)})
		}
		if slices.Contains(wanted.Doubted, ln.id.Signer) {
			m.Doubted = append(m.Doubted, ln.id.Signer)
		}
	}
	m.Idle = m.Idle && !wanted.InOrder // An undone order waits for finality.
	if !wanted.Certain || len(m.Unstarted) > 0 {
		m.Accounts, m.Idle, m.Clear = wire.Fingerprint{}, false, false
	}
	if c.topUps.awaitsBalances() {
		m.Accounts = wire.Fingerprint{}
	}
	l.tellBook(c, m)
	c.looks.toldAt = l.now.Monotonic
	c.holder.Send(&wire.Message{ChainState: m})
}
