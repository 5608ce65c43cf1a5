package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/treasury"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// settleIn is how long an executor's health must have held before it is given a live holder's
// lease. When a chain is in trouble everyone's health flickers, and moving leases only adds to it.
const settleIn = 300 * time.Millisecond

// maxUnread is how many open slots of a chain an executor may have yet to read, and still be given another lane. Otherwise
// the first to start would get every lane, and new orders would wait until it had read them all.
const maxUnread = 512

// lease is the right to write for a lane, or to follow a chain.
type lease struct {
	// id has no signer for a chain's lease.
	id order.LaneID
	// recorded is the holder's name in the ledger, and holder its session, once it is being streamed to.
	recorded *string
	holder   *session
	// next is whom a proposed grant names, if granting.
	next     *session
	granting bool
	// inherited means that the lease is from an earlier term, whose holder may yet connect.
	inherited bool
	// unfitSince is when the holder was first unable to serve, or zero.
	unfitSince time.Duration
	// unread is how many slots were open at the grant, until the holder has answered.
	unread int
	user   leaseUser
	rotation
}

// leaseUser is a lane or a chain.
type leaseUser interface {
	// attach starts the stream to a new holder, and detach tells the former one that it has ended.
	attach(l *Leader)
	detach(l *Leader)
	// busy means that a move now would waste work.
	busy() bool
}

type chainState struct {
	lease
	state    *order.Chain
	profile  chain.Profile
	lanes    []*laneState
	progress progress
	following
	watchLink watchLink
	queue     *schedule.Chain
	topUps    topUps
	// unpaidFor is how long a top-up that is due has been held up.
	unpaidFor time.Duration
	rush      treasury.Rush
}

type laneState struct {
	lease
	state *order.Lane
	chain *chainState
	// secret is the ledger's.
	secret *order.MarkSecret
	// configured means that this leader's configuration has the lane's key and chain.
	configured bool
	key        keyWatch
	overtaking overtaking
	// reviewedIn is the last block in which it was found to hold up carriers.
	reviewedIn uint64
	// unfundedAt is since when it has lacked the funds for its fence, or zero.
	unfundedAt time.Duration
	stream
	queue *schedule.Lane
	pace  treasury.Pace
	// spells are as of spellsAt.
	spells   []ledger.Spell
	spellsAt order.Time
}

// trackLanes starts to track the ledger's lanes that are new.
func (l *Leader) trackLanes() {
	for _, state := range l.ledger.Lanes() {
		if l.lanes[state.ID] != nil {
			continue
		}
		c := l.chain(state.ID.ChainID)
		if c == nil {
			c = &chainState{state: l.ledger.Chain(state.ID.ChainID), profile: l.cfg.Chains[state.ID.ChainID]}
			c.queue = l.schedule.Track(c.state, &c.profile)
			c.lease = lease{id: order.WholeChain(c.state.ID), recorded: &c.state.Follower, inherited: true, user: c}
			l.chains = append(l.chains, c)
		}
		ln := &laneState{state: state, chain: c, secret: l.ledger.MarkSecret(), configured: slices.Contains(l.cfg.Lanes, state.ID)}
		ln.lease = lease{id: state.ID, recorded: &state.Holder, inherited: true, user: ln}
		ln.queue = c.queue.AddLane(state, slices.Collect(l.unmined(ln)), ln.open)
		ln.queue.NamedOnly = l.namedOnly(state.ID.Signer)
		l.inheritGap(ln)
		c.lanes, l.lanes[state.ID] = append(c.lanes, ln), ln
	}
}

func (l *Leader) chain(id uint64) *chainState {
	if i := slices.IndexFunc(l.chains, func(c *chainState) bool { return c.state.ID == id }); i >= 0 {
		return l.chains[i]
	}
	return nil
}

// leases visits every lease, a chain's before its lanes'.
func (l *Leader) leases(yield func(*lease) bool) {
	for _, c := range l.chains {
		if !yield(&c.lease) {
			return
		}
		for _, ln := range c.lanes {
			if !yield(&ln.lease) {
				return
			}
		}
	}
}

func (l *Leader) heartbeat(s *session, beat *wire.Heartbeat) {
	former := s.beat
	s.beat = beat
	l.noteHeads(s)
	if former == nil {
		l.adopt(s)
		l.ask(s) // Its first answer shows how far away it is.
	}
	if former == nil || former.Leaving != beat.Leaving || former.Deaf != beat.Deaf || former.CanSign != beat.CanSign || !slices.Equal(former.Chains, beat.Chains) {
		s.steady = l.now.Monotonic
		l.reviewLeases()
	}
}

// adopt gives an executor back the leases that it had under the last leader, with their epochs.
func (l *Leader) adopt(s *session) {
	for ls := range l.leases {
		if ls.inherited && *ls.recorded == s.Name && !l.isOutdated() {
			s.leases++
			ls.inherited, ls.holder = false, s
			ls.user.attach(l)
		}
	}
	l.flushStreams()
}

func (l *Leader) alive(s *session) bool {
	return s != nil && !s.closed && !s.mute && s.beat != nil && l.now.Monotonic-s.heard <= l.leaseOf(s)
}

// fit reports whether an executor can serve a lease. Following a chain needs no signer.
func (l *Leader) fit(s *session, ls *lease) bool {
	_, follows := ls.user.(*chainState)
	return !l.isOutdated() && l.alive(s) && !s.beat.Leaving && !s.beat.Deaf && (follows || s.beat.CanSign) && slices.Contains(s.beat.Chains, ls.id.ChainID)
}

// candidate returns the executor with the fewest leases of those that have been fit for a time, or nil. It passes over one that has
// missed a heartbeat: when all fall silent together, the leases would follow the last to be heard.
func (l *Leader) candidate(ls *lease, fitFor time.Duration) (best *session) {
	for _, s := range l.sessions {
		if l.now.Monotonic-s.heard > l.cfg.Tuning.Lease/2 {
			continue
		}
		if (best == nil || s.lessBurdened(best)) && l.now.Monotonic-s.steady >= fitFor && l.fit(s, ls) && !l.swamped(s, ls) && (fitFor == 0 || !l.lags(s, ls.id.ChainID)) {
			best = s
		}
	}
	return best
}

func (s *session) lessBurdened(other *session) bool {
	if starved := s.naps.starved(); starved != other.naps.starved() {
		return !starved
	}
	return s.leases < other.leases
}

func (l *Leader) swamped(s *session, ls *lease) bool {
	_, isLane := ls.user.(*laneState)
	return isLane && s.unread[ls.id.ChainID] >= maxUnread
}

// settleUnread follows a holder's answer, or the end of its lease.
func (ls *lease) settleUnread() {
	if ls.unread > 0 {
		ls.holder.unread[ls.id.ChainID] -= ls.unread
		ls.unread = 0
	}
}

func (l *Leader) reviewLeases() {
	fewest := len(l.lanes)
	for _, s := range l.sessions {
		if l.alive(s) {
			fewest = min(fewest, s.leases)
		}
	}
	for ls := range l.leases {
		if !ls.granting {
			l.review(ls, fewest)
		}
	}
}

func (l *Leader) review(ls *lease, fewest int) {
	now, lease := l.now.Monotonic, l.cfg.Tuning.Lease
	switch {
	case ls.inherited && *ls.recorded != "" && now-l.began.Monotonic <= l.inheritedWait(ls):
	case !l.alive(ls.holder) || ls.holder.beat.Leaving:
		// A silent holder may only be starved of CPU, and is better than none.
		mayReturn := ls.holder != nil && !ls.holder.closed && !ls.holder.beat.Leaving
		if next := l.candidate(ls, 0); next != nil || *ls.recorded != "" && !mayReturn {
			l.grant(ls, next)
		}
	case !l.fit(ls.holder, ls) || l.lags(ls.holder, ls.id.ChainID):
		// A holder keeps its lease through a blip, and through an outage that everyone shares.
		if ls.unfitSince = cmp.Or(ls.unfitSince, now); now-ls.unfitSince > lease/2 {
			if next := l.candidate(ls, settleIn); next != nil {
				l.grant(ls, next)
			}
		}
	default:
		ls.unfitSince = 0
		if ls.holder.naps.starved() { // It is waited for only while all others are as badly off.
			if next := l.candidate(ls, settleIn); next != nil && next.naps.count == 0 {
				l.grant(ls, next)
			}
		} else if ls.holder.leases > fewest+1 && !ls.user.busy() && now >= ls.settledAt {
			if next := l.candidate(ls, settleIn); next != nil && ls.holder.leases > next.leases+1 && !next.naps.starved() {
				l.grant(ls, next)
			}
		}
	}
}

// inheritedWait returns how long a term's first holder is waited for. No order is signed until a chain has a follower,
// and its last one starts as much afresh as any other would.
func (l *Leader) inheritedWait(ls *lease) time.Duration {
	if _, follows := ls.user.(*chainState); follows {
		return l.cfg.Tuning.Lease / 8
	}
	return l.cfg.Tuning.Lease / 2
}

// grant proposes to move a lease to next, which may be nil.
func (l *Leader) grant(ls *lease, next *session) {
	grant := &ledger.Grant{Lane: ls.id}
	ls.settleUnread()
	if ls.holder != nil {
		ls.holder.leases--
	}
	if next != nil {
		next.leases++
		grant.Holder = next.Name
		if ln, isLane := ls.user.(*laneState); isLane {
			ls.unread = ln.state.Unmined()
			next.unread[ls.id.ChainID] += ls.unread
		}
	}
	ls.granting, ls.next, ls.inherited, ls.unfitSince = true, next, false, 0
	l.propose(ledger.Op{Grant: grant}, func(ledger.Outcome) {
		if ls.holder != nil {
			ls.user.detach(l)
		}
		if ls.holder, ls.next, ls.granting = ls.next, nil, false; ls.holder != nil {
			ls.user.attach(l)
		}
	})
}
