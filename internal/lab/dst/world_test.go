package dst

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
)

// rates are the chances and the longest usual delays of everyday trouble.
type rates struct {
	latency, diskLatency, signLatency time.Duration

	slowPacket, keyFailure                       float64
	hungRead, failedRead, failedBlocks, hungSend float64
	droppedSend, rerouting                       float64
	failedBalance                                float64
	// ghost is the share of dropped sends whose bytes the node will never take again.
	ghost float64
	// earlyNonce answers the follower from the newest block, not the one that it named.
	earlyNonce float64
	// slowInclusion leaves a key out of the rest of a block. oldAttempt mines any attempt ever seen.
	slowInclusion, oldAttempt float64
	shorterFork               float64
	// missedSlot is the chance that a slow chain skips a block.
	missedSlot float64
}

var calmRates = rates{latency: time.Millisecond, diskLatency: time.Millisecond, signLatency: time.Millisecond}

// shape is a cluster's size and settings.
type shape struct {
	storeCount, signerCount, executorCount, keys int
	// inFlight bounds each lane's unmined slots.
	inFlight int
	// chainInFlight, unless zero, limits all the lanes of a chain together.
	chainInFlight int
	savePeriod    time.Duration
	// gossip passes transactions from one RPC node to another.
	gossip bool
}

// universe is what the shards of one run share. All its randomness comes from rand.
type universe struct {
	seed    uint64
	rand    *rand.Rand
	rates   rates
	now     time.Duration
	agenda  agenda
	planned uint64
	trace   io.Writer
	// phase is how far into a second the run begins, and so how much its blocks' timestamps round off.
	phase time.Duration
	// ending, unless zero, is every ledger's.
	ending ledger.Ending

	shards     []*world
	chains     []*modelChain
	signatures []*signature
	coroutines []func()
	// venue is nil in a run without a watch.
	venue  *venue
	counts map[string]int
	// labels counts the calls that have been made up.
	labels int

	// healed means that no fault is to come, and that the promises of progress hold. They have since healedAt.
	healed   bool
	healedAt time.Duration
	// measuresLines lets a run go on past a late line, so that its length is known. Its test then fails it.
	measuresLines bool
	// beyondRemedy means that a script has miners take no transaction at all, so that nothing could fill a gap.
	beyondRemedy bool
	// bearsLateness means that the run goes on past what open bugs make late. See open_lateness_test.go.
	bearsLateness bool
	// pace stretches outages and the orders' times, to suit slow blocks.
	pace int
}

// world is one shard, and in most runs the only one. See shards_test.go.
type world struct {
	archive archive
	// deadKey is one with which no signer can sign.
	deadKey common.Address
	// enforces makes clients declare conditions that the venue enforces.
	enforces bool
	// strained means that every leader is always short of time.
	strained bool
	// foundedAt, unless zero, is the ledger's version.
	foundedAt uint8
	// newKey, unless zero, is a key whose lanes do not start, as if it were yet to be added.
	newKey common.Address
	// unaccepted, unless zero, is a key whose earlier use no operator accepts unless a story does.
	unaccepted common.Address

	*universe
	shard int

	// treasury is nil in a world without one.
	treasury *treasuryModel
	// namedOnly are the keys that are kept for the orders which name them.
	namedOnly []common.Address

	shape
	// afterIncluded is every chain's setting of that name. Odd seeds have it, unless a scenario chooses.
	afterIncluded bool
	// once gives each new order a single try, for scenarios that are about what becomes of one nonce.
	once bool
	// plainShare is the share of calls that do not go through the guard, in a world that has one.
	plainShare float64
	// relayCount is how many relays each chain has.
	relayCount int
	// confirmations make a block final, unless its chain is given another number.
	confirmations uint64

	// formerHosts are the machines of stores whose names have been started elsewhere.
	formerHosts []*host
	// partSizes are taken in turn by a chain's followers, so that one cuts a block otherwise than the last.
	partSizes []int
	tuning    config.Tuning
	// limits, unless zero, are every leader's.
	limits schedule.Limits
	// stepTime is the least time between two steps that a leader asks for.
	stepTime time.Duration
	// signerPolicy is stricter than the executors' policy, as after a change that only signers have.
	policy, signerPolicy policy.Rules
	// tradesForbidden means that it has at some time refused every trade.
	tradesForbidden bool

	hosts     []*host
	stores    []*storeHost
	signers   []*host
	executors []*executorHost
	lanes     []order.LaneID

	ends      []*end
	ambushes  map[step]func(*host)
	snapshots map[string]disk

	clients clients
	checker *checker
	files   files
	// timeError is the most by which a majority of the stores' clocks may have been wrong.
	timeError time.Duration
	// recovery is how long settle took.
	recovery time.Duration
}

func newWorld(seed uint64) *world {
	w := &world{
		shape:         shape{storeCount: 3, signerCount: 2, executorCount: 2, keys: 1, inFlight: 5000, savePeriod: time.Second},
		universe:      &universe{seed: seed, rand: rand.New(rand.NewPCG(seed, 0)), rates: calmRates, pace: 1, counts: map[string]int{}},
		afterIncluded: seed%2 == 1, tuning: config.DefaultTuning(), partSizes: []int{1, 2, 3, follow.PartSize},
		ambushes: map[step]func(*host){}, snapshots: map[string]disk{}, confirmations: finalityBlocks,
	}
	w.phase = time.Duration(rand.New(rand.NewPCG(seed, 1)).Int64N(1000)) * time.Millisecond
	allow := policy.Allow{To: exchange, MaxValue: uint256.Int{params.Ether}}
	w.policy = policy.Rules{Allow: []policy.Allow{allow}, Ceilings: order.Ceilings{Call: 50 * gwei, Noop: 100 * gwei}, MaxGas: params.MaxTxGas, Updates: updates}
	w.signerPolicy = w.policy
	w.signerPolicy.Allow = []policy.Allow{allow}
	w.allowTrades()
	w.checker, w.shards = newChecker(w), []*world{w}
	return w
}

// found starts a new cluster on the world's chains.
func (w *world) found() {
	var members []consensus.Member
	for i := range w.storeCount {
		s := new(storeHost)
		s.host = w.newHost(fmt.Sprint("store-", i+1), pki.Store, s.bootStore)
		w.stores, members = append(w.stores, s), append(members, consensus.Member{Name: s.Name})
	}
	for _, s := range w.stores {
		s.log.Write(consensus.Found(members))
	}
	for i := range w.signerCount {
		w.signers = append(w.signers, w.newHost(fmt.Sprint("signer-", i+1), pki.Signer, bootSigner))
	}
	for i := range w.executorCount {
		e := new(executorHost)
		e.host = w.newHost(fmt.Sprint("executor-", i+1), pki.Executor, e.bootExecutor)
		w.executors = append(w.executors, e)
	}
	w.startAll()
	w.subscribe()
}

func (w *world) startAll() {
	for _, h := range w.hosts {
		h.start()
	}
}

func (w *world) chain(id uint64) *modelChain { return w.chains[id-1] }

// leader returns the running store that leads the highest term, or nil.
func (w *world) leader() (leader *storeHost) {
	for _, s := range w.stores {
		if s.process != nil && s.running.leader != nil && (leader == nil || s.running.term > leader.running.term) {
			leader = s
		}
	}
	return leader
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

// paced picks a duration, and stretches it by the world's pace.
func (w *world) paced(among ...time.Duration) time.Duration {
	return time.Duration(w.pace) * pick(w, among...)
}

func pick[T any](w *world, among ...T) T { return among[w.rand.IntN(len(among))] }

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		if w.shard > 0 {
			format = fmt.Sprintf("[shard %d] %s", w.shard, format)
		}
		_, _ = fmt.Fprintf(w.trace, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// violation is a broken promise, as opposed to a panic in the code under test.
type violation string

func require(holds bool, format string, args ...any) {
	if !holds {
		panic(violation(fmt.Sprintf(format, args...)))
	}
}

// play runs a script, and returns what went wrong, or "".
func (w *world) play(script func()) (failure string) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			failure = fmt.Sprintf("at %s: %s", w.now, cause)
		default:
			failure = fmt.Sprintf("at %s: panic: %v\n%s", w.now, cause, debug.Stack())
		}
		// One that is stopped may start others as it ends, and any that is left would keep the whole world in memory.
		for len(w.coroutines) > 0 {
			stop := w.coroutines[0]
			w.coroutines = w.coroutines[1:]
			stop()
		}
	}()
	script()
	return ""
}
