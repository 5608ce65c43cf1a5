// Package dispatch is what a shard's leader does besides replicating: it batches requests into
// commands, leases lanes to executors, has package schedule give them due orders, and streams the
// committed journal to each lane's holder.
//
// All of its state is soft. It is built from the ledger when a term begins and dropped when it
// ends, and no mistake here can give a key two slots or a slot two calls, because the ledger decides.
// Two rules do rest on it: a signature is sent only to its lane's holder, after the commit, and a
// journal write is proposed only while its check is fresh.
//
// A Leader has no goroutines, sockets or clocks, and is not safe for concurrent use. Only Absorb may run while the ledger does.
package dispatch

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// tickPeriod is how often leases, timers and waits are looked at.
const tickPeriod = 20 * time.Millisecond

// Config is the part of the configuration that one leader needs.
type Config struct {
	Name          string
	Shard, Shards int
	// Lanes are the lanes that may take new orders.
	Lanes []order.LaneID
	// NamedOnly are the keys that its file kept for the orders which name them, as its term began.
	NamedOnly []common.Address
	Chains    map[uint64]chain.Profile
	Tuning    config.Tuning
	// MaxBytes, unless zero, replaces the bound on the memory that orders take.
	MaxBytes int
	// Limits, unless zero, replace the usual ones.
	Limits schedule.Limits
	// Cold means that this process has applied no live leader's command, so every store may have restarted.
	Cold bool
	// Founded means that it has run since the log was empty, so that no entry is from before a restart.
	Founded bool
	// Log, if set, is told when a warning begins and ends.
	Log *slog.Logger
	// Witnesses, if set, is what executors and signers have told this store of its past.
	Witnesses *witness.Panel
	// Policy, if set, returns a chain's rules as they are in this store's file now, or nil.
	Policy func(chainID uint64) *policy.Rules
	// MarkSecret, if set, is from this store's credentials.
	MarkSecret *order.MarkSecret
	// Backup, if set, returns the log index that the backup has reached, and whether the shard has one.
	Backup func() (saved uint64, expected bool)
	// Strained, if set, reports whether this store has little time to spare. Absorb calls it too.
	Strained func() bool
	// Legacy is the newest that this store has heard of.
	Legacy wire.Legacy
	// Development are the chains whose coins are worthless, and whose windows may be too wide to fence after each restart.
	Development []uint64
}

// Peer is a connection. Send must not block, and may lose messages only by ending the connection.
// A message is never changed once it is sent.
type Peer interface {
	Send(*wire.Message)
}

// Host is the node around a Leader. None of its methods may block or call back.
type Host interface {
	// Propose appends a command to the log. Either every proposal comes back, in order, through
	// Applied, or the term ends.
	Propose(*ledger.Command)
	// Scan takes a checkpoint and answers the peer from it with ledger.Scan.
	Scan(Peer, *wire.Request)
	Stores() []wire.StoreView
	DiskFull() bool
	// Waited reports how long an order took from due to journaled.
	Waited(time.Duration)
}

// Leader is one term of leadership.
type Leader struct {
	// restartNoted means that the ledger has been told that this leader began cold.
	restartNoted bool
	// firstMatchAt is when the first chain was matched, or zero.
	firstMatchAt time.Duration

	cfg    Config
	ledger *ledger.Ledger
	host   Host
	term   uint64

	now, began Clock
	// agreedAt is when the voters last agreed on the time.
	lastTick, agreedAt time.Duration
	// slowestEcho is the longest that an executor has lately taken to answer.
	slowestEcho time.Duration
	// symptomsAt is when they are next reviewed.
	symptomsAt time.Duration
	// reachedAt is when an executor and a signer were last both connected.
	reachedAt time.Duration
	// outreachedAt is since when it has lacked holders beside a voter that reaches more nodes, or zero.
	outreachedAt time.Duration
	// wokeAt is when this leader last ran again, after long enough for others to have missed it.
	wokeAt time.Duration

	// sessions is in order of connection.
	sessions []*session
	byPeer   map[Peer]*session
	chains   []*chainState
	lanes    map[order.LaneID]*laneState
	// touched are the lanes whose holder has something to hear.
	touched []*laneState

	proposals  proposals
	absorbed   absorbed
	schedule   *schedule.Scheduler
	ration     schedule.Ration
	early      early
	waits      waits
	recalls    recalls
	history    history
	quotas     quotas
	witnessing witnessing
	census     census
	counting   counting
	diskReads  diskReads
	// nextToInherit is the first order that may be blocked without its chain's knowing.
	nextToInherit order.ID
	orphans       orphanSearch
	copies        copies
	// rulesProposed counts the changes of a chain's rules that are on their way.
	rulesProposed int
	disputed      bool

	// reports is sorted by name.
	reports  []*report
	upgrades []askedUpgrade
	warnings *warning.Board
	files    files
	webhooks []*webhook
	// watches is sorted by name.
	watches []*watchState
	// suspensions are those that the scheduler has been told of.
	suspensions []*order.Suspension
	// inherited are the last leader's warnings that still stand. firstEvent was the newest event as this term began.
	inherited  []wire.Warning
	firstEvent uint64

	neighbours neighbours
	leap       leap
	breaks     breaks
	// undoneAt is when undone orders are next looked for.
	undoneAt time.Duration
	// fundsAt is when balances were last reviewed.
	fundsAt  time.Duration
	payments payments
}

// session is one connected node.
type session struct {
	Peer
	pki.Identity
	// heard is the time of the last message, and steady of the last heartbeat that told of a change.
	heard, steady time.Duration
	// pulse is its last heartbeat. beat is the same, but only for an executor.
	pulse, beat *wire.Heartbeat
	// behindSince is since when its head of each chain has been behind the ledger's.
	behindSince map[uint64]time.Duration
	// unread adds up, for each chain, that of its leases.
	unread map[uint64]int
	leases int
	closed bool
	// commit is the newest that it may be shown, which it has not been if unshown.
	commit  *wire.Commit
	unshown bool
	silence
}

// New begins a term. The ledger must have applied everything from earlier terms.
func New(cfg Config, state *ledger.Ledger, host Host, term uint64, now Clock) *Leader {
	if cfg.Founded && len(state.Lanes()) > 0 { // The first leader was deposed before anyone applied its entries.
		cfg.Cold = false
	}
	cfg.Limits = cmp.Or(cfg.Limits, schedule.UsualLimits)
	l := &Leader{
		cfg: cfg, ledger: state, host: host, term: term, now: now, began: now, lastTick: now.Monotonic, agreedAt: now.Monotonic,
		byPeer: map[Peer]*session{}, lanes: map[order.LaneID]*laneState{},
		early: early{keys: map[string]struct{}{}}, waits: newWaits(), warnings: warning.NewBoard(cfg.Log),
		inherited: cfg.Legacy.Warnings, firstEvent: state.LastEvent(),
	}
	l.breaks = newBreaks(state.LastCommandAt(), now)
	l.raiseByItself()
	l.schedule = schedule.New(cfg.Tuning, cfg.Shards, state, scheduleHost{l}, now)
	l.schedule.Limit(cfg.Limits)
	l.schedule.ScoutWhile(l.strained)
	l.schedule.AwaitAnswers(runAnswers{l})
	l.trackLanes()
	l.trackWatches()
	l.trackSuspensions()
	for _, c := range l.chains {
		l.schedule.Route(c.queue, l.routes(c.state.ID))
	}
	l.schedule.Inherit(state.QueueLengths())
	l.beginWitnessing()
	if cfg.Cold {
		l.propose(ledger.Op{Restarted: true, RestartedIn: term}, func(ledger.Outcome) { l.restartNoted = true })
	}
	l.addOwnLanes()
	l.fundsAt = now.Monotonic - fundsPeriod
	l.reviewFunds()
	l.reviewSymptoms() // Its first answer may come before its first tick.
	return l
}

// Connect adds a peer, whose certificate says who it is.
func (l *Leader) Connect(peer Peer, who pki.Identity) {
	s := &session{Peer: peer, Identity: who, behindSince: map[uint64]time.Duration{}, unread: map[uint64]int{}}
	l.sessions, l.byPeer[peer] = append(l.sessions, s), s
	if who.Role == pki.Signer {
		l.payments.tellAt = 0
	}
}

func (l *Leader) connected(name string) bool {
	return slices.ContainsFunc(l.sessions, func(s *session) bool { return s.Name == name })
}

// Disconnect removes a peer, and moves its leases at once.
func (l *Leader) Disconnect(peer Peer, now Clock) {
	l.now = now
	s := l.byPeer[peer]
	s.closed = true
	delete(l.byPeer, peer)
	l.sessions = slices.DeleteFunc(l.sessions, func(other *session) bool { return other == s })
	l.reviewLeases()
}

// Receive handles one message. One that the peer's role may not send is ignored.
func (l *Leader) Receive(peer Peer, m *wire.Message, now Clock) {
	s := l.byPeer[peer]
	if m.Observation != nil && s.Role == pki.Executor {
		l.leap.weigh(m.Observation.Blocks, now)
	}
	now = l.leap.judge(now)
	l.now = now
	l.hear(s) // Under load, a heartbeat may be far back in the line.
	m = l.screen(s, m)
	switch executor := s.Role == pki.Executor; {
	case m.Request != nil && m.Request.Upgrade != nil && s.Role == pki.Operator:
		l.upgrade(s, m.Request)
	case m.Request != nil && executor:
		l.requestOnceHeard(s, m.Request)
	case m.Request != nil:
		s.Send(&wire.Message{Reply: &wire.Reply{ID: m.Request.ID, Problem: wire.Denied}})
	case m.Report != nil && s.Role != pki.Operator:
		l.Reported(s.Identity, m.Report, now)
		l.compareFiles()
	case m.Journal != nil && s.Role == pki.Signer:
		l.journal(m.Journal)
	case m.Payments != nil && s.Role == pki.Signer:
		l.hearPayments(m.Payments)
	case m.Heartbeat != nil && s.Role != pki.Operator:
		s.pulse = m.Heartbeat
		s.Send(&wire.Message{Stamp: new(l.stamp())})
		if executor {
			l.heartbeat(s, m.Heartbeat)
			l.shareQuotas(s, m.Heartbeat.Uses)
		}
	case m.Ready != nil && executor:
		l.ready(s, m.Ready)
	case m.Observation != nil && executor:
		l.observation(s, m.Observation)
	case m.Resolved != nil && executor:
		l.resolved(s, m.Resolved)
	case m.OutsideNews != nil && executor:
		l.hearNeighbour(m.OutsideNews)
	case m.Vouch != nil && executor:
		l.hearVouch(m.Vouch)
	case m.Look != nil && executor:
		l.hearLook(m.Look)
	case m.Sifted != nil && executor:
		l.hearSifted(m.Sifted)
	case m.Recall != nil && executor:
		l.hearRecall(m.Recall)
	}
}

// Step does whatever has become possible. Call it after any other method, and again by the time
// on the monotonic clock that it returns.
func (l *Leader) Step(now Clock) time.Duration {
	now = l.leap.judge(now)
	l.now = now
	l.stepWitnessing()
	if now.Monotonic >= l.lastTick+tickPeriod {
		l.tick()
	}
	next := min(l.lastTick+tickPeriod, l.schedule.Wake(now))
	next = min(next, l.stepCounting(), l.stepDiskReads())
	for _, c := range l.chains {
		if !l.trusted() {
			break
		}
		if c.deferred && c.holder != nil {
			c.attach(l)
		}
		next = min(next, l.announceTriggers(c))
		l.schedule.Route(c.queue, l.routes(c.state.ID))
		c.queue.OnlyUrgent = l.signedWait(c.state.ID)
		if l.covered(c) && c.compared {
			next = min(next, l.schedule.HandOut(c.queue, now))
		}
		l.tellWatches(c)
		l.stepSifts(c)
	}
	return min(next, l.sendProposal())
}

func (l *Leader) tick() {
	// Time in which this leader did not run is not held against executors: their heartbeats may
	// be waiting in its sockets.
	if stalled := l.now.Monotonic - l.lastTick - 2*tickPeriod; stalled > 0 {
		l.began.Monotonic += stalled
		if stalled > l.cfg.Tuning.Lease/2 {
			l.wokeAt = l.now.Monotonic
		}
		for _, s := range l.sessions {
			s.heard = min(s.heard+stalled, l.now.Monotonic)
			s.askedAt = 0
		}
	}
	l.lastTick = l.now.Monotonic
	l.reviewBreaks()
	l.reviewSilences()
	l.reviewLeases()
	l.reviewFollowing()
	l.reviewQueues()
	l.reviewWaits()
	l.inheritBlocked()
	l.endWaits()
	l.endRecalls()
	l.forgetSilentNodes()
	l.reviewUpgrades()
	l.compareFiles()
	l.addLostLanes()
	l.reviewKeys()
	l.reviewRules()
	l.reviewPolicy()
	l.reviewOrphans()
	l.reviewSymptoms()
	l.reviewWebhooks()
	l.reviewWatches()
	l.reviewLeap()
	l.reviewClocks()
	l.reviewStores()
	l.reviewWitnesses()
	l.reviewNeighbours()
	l.reviewUndone()
	l.reviewCarriers()
	l.reviewFunds()
	l.reviewInherited()
	l.showCommit(false)
	l.history.roll(l.now)
}

func (l *Leader) stamp() wire.Stamp {
	now := l.leap.judge(l.now).Interval()
	return wire.Stamp{Term: l.term, Monotonic: l.now.Monotonic, Wall: now.Earliest, Latest: now.Latest}
}
