package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	tick    = 10 * time.Millisecond
	callGas = 400_000
	// began is a new rig's time.
	began = time.Hour
	// ethereumID has 12 s blocks, baseID a private pool, arbitrumID a sequencer, and simulatedID 250 ms blocks.
	ethereumID, baseID, arbitrumID, simulatedID = 1, 8453, 42161, 9001
)

// rig is a lane's world. It makes a block at each block time, and answers each request at the next tick.
type rig struct {
	*Lane
	// blockAt is when the last block was due.
	clock, blockAt time.Duration
	head           chain.Head
	state          wire.LaneState
	orders         []*order.Order
	replies        []func()
	// node answers a send of these nonces, or hangs. mines says whether blocks take a slot.
	node  func(nonces []order.Nonce) (sent chain.Sent, hangs bool)
	mines func(o *order.Order) bool
	// slowChecks has every read with a simulation run out of time, and noSigner leaves every write unanswered.
	slowChecks, noSigner bool
	// slowTo, unless nil, limits slowChecks to the simulations of one contract.
	slowTo *common.Address
	// mostQueries, unless zero, is the largest read that a rate limit lets through.
	mostQueries int
	// stores, unless nil, keeps the lane's count.
	stores       *wire.Stall
	forbidsBumps bool
	// slowQuery, unless nil, picks queries that keep their read from being answered in time.
	slowQuery func(chain.Query) bool
	// confirms has cross-checks answered. noSpareQuota leaves out those that can wait.
	confirms, noSpareQuota bool
	// refuses, unless nil, picks the transactions that get no known answer, whatever node says. wholeSends then leaves none of their send answered.
	refuses    func(*types.Transaction) bool
	wholeSends bool
	// noHead leaves the lane with no current head, and alter, unless nil, changes each answer.
	noHead bool
	// storeLags keeps the store's cursor where it is, and branch tells the hashes of a reorg's blocks from the others.
	storeLags bool
	branch    byte
	alter     func(*chain.Query, *chain.Answer)

	ready                      wire.Ready
	sends, probes, simulations int
	missed                     bool
	passedOver                 []string
	// whys are the reasons for which no-ops were signed.
	whys map[order.Nonce]order.Reason
}

func newRig(chainID uint64) *rig {
	profile, ceilings, _ := chain.DefaultProfile(chainID)
	r := &rig{clock: began, blockAt: began, head: chain.Head{BlockRef: order.BlockRef{Number: 1, Hash: common.Hash{1}}, BaseFee: params.GWei / 200, GasLimit: 30_000_000}}
	r.node, r.mines = r.answering(chain.Acknowledged), func(*order.Order) bool { return false }
	r.state.Lane = order.Lane{ID: order.LaneID{ChainID: chainID}, Started: true, Balance: uint256.Int{params.Ether}}
	r.state.Chain.Cursor, r.whys = r.head.BlockRef, map[order.Nonce]order.Reason{}
	r.Lane = New(Config{Profile: profile, Policy: &policy.Rules{Ceilings: ceilings, MaxGas: 1 << 20}, MaxCheckAge: time.Second / 2}, r)
	r.tell()
	r.run(2 * tick)
	return r
}

// answering is a node that says the same of every transaction, and whose pending nonce counts those that it acknowledges.
func (r *rig) answering(class chain.Class) func([]order.Nonce) (chain.Sent, bool) {
	pending := r.state.Lane.Mined
	return func(nonces []order.Nonce) (chain.Sent, bool) {
		sent := chain.Sent{HasPending: r.cfg.Profile.PendingNonce || len(nonces) == 0}
		for _, nonce := range nonces {
			if sent.Classes = append(sent.Classes, class); class == chain.Acknowledged && nonce == pending {
				pending++
			}
		}
		if sent.Pending = r.state.Lane.Mined; r.cfg.Profile.PendingNonce {
			sent.Pending = max(pending, sent.Pending)
		}
		return sent, false
	}
}

func (r *rig) tell(orders ...*order.Order) {
	m := r.state
	m.Orders = orders
	r.State(&m, r.clock)
}

func (r *rig) extend() {
	r.head.Number, r.head.Parent = r.head.Number+1, r.head.Hash
	r.head.Hash = common.Hash{byte(r.head.Number), byte(r.head.Number >> 8), r.branch}
}

func (r *rig) run(d time.Duration) {
	for end := r.clock + d; r.clock < end; r.Step(r.clock) {
		if r.clock += tick; r.clock >= r.blockAt+r.cfg.Profile.BlockTime {
			r.blockAt += r.cfg.Profile.BlockTime
			if r.extend(); !r.storeLags {
				r.state.Chain.Cursor = r.head.BlockRef
			}
			for lane := &r.state.Lane; lane.Mined < lane.Next && r.mines(r.orders[lane.Mined]); {
				lane.Mined++
			}
			r.tell()
		}
		replies := r.replies
		r.replies = nil
		for _, reply := range replies {
			reply()
		}
	}
}

// offer hands the lane a batch, and lets it sign and send what it will.
func (r *rig) offer(count int) {
	work := &wire.Work{Batch: r.ready.Batch + 1}
	for i := range count {
		work.Items = append(work.Items, wire.Item{Order: order.ID(len(r.orders) + i + 1), Spec: &order.Spec{ChainID: r.cfg.Profile.ID, GasLimit: callGas}})
	}
	r.Work(work, r.clock)
	r.run(10 * tick)
}

func (r *rig) cancel(nonce order.Nonce) {
	o := *r.orders[nonce]
	o.Failure, r.orders[nonce] = &order.Failure{Reason: order.Cancelled}, &o
	r.tell(&o)
}

func (r *rig) hasNoop(nonce order.Nonce) bool { return r.orders[nonce].Newest().Kind == order.Noop }

func (r *rig) Head() (chain.Head, bool)      { return r.head, !r.noHead }
func (*rig) Stamp() (wire.Stamp, bool)       { return wire.Stamp{}, true }
func (*rig) Addresses() []common.Address     { return nil }
func (*rig) CheckRoom() int                  { return maxWindow }
func (*rig) ReserveChecks(uint64, int, bool) {}
func (*rig) OrderTime() time.Duration        { return 0 }
func (*rig) AwaitQuota()                     {}
func (*rig) IsQuotaAwaited() bool            { return false }
func (*rig) SendRoom() int                   { return maxWindow }
func (*rig) RelayPace() float64              { return 0 }
func (*rig) HasSpareRelay() bool             { return false }
func (*rig) HasRelays() bool                 { return false }
func (*rig) Relay(uint64, [][]byte, bool)    { panic("the chain has no relay") }
func (*rig) Withdraw(uint64, [][]byte)       { panic("the chain has no relay") }
func (r *rig) PassOver(signer string)        { r.passedOver = append(r.passedOver, signer) }
func (r *rig) Missed()                       { r.missed = true }

func (r *rig) Confirm(id uint64, kind quota.Kind, at order.BlockRef, queries []chain.Query) {
	if r.confirms && (kind != quota.Sweep || !r.noSpareQuota) {
		r.Read(id, at, queries)
	}
}

func (r *rig) Ready(ready *wire.Ready) {
	if r.ready = *ready; ready.Stall != nil && r.stores != nil {
		*r.stores = *ready.Stall
	}
}

// Signers counts one that is down, if the other forbids bumps.
func (r *rig) Signers() int {
	if r.forbidsBumps {
		return 2
	}
	return 1
}

func (r *rig) Read(id uint64, _ order.BlockRef, queries []chain.Query) {
	answers, slow := make([]chain.Answer, len(queries)), false
	for i, q := range queries {
		switch answers[i].Status = chain.Answered; q.Kind {
		case chain.Call:
			r.simulations, slow = r.simulations+1, slow || r.slowChecks && (r.slowTo == nil || q.Call.To == *r.slowTo)
		case chain.Nonce:
			answers[i].Number.SetUint64(uint64(r.state.Lane.Mined))
		case chain.Estimate:
			answers[i].Number.SetUint64(plainGas)
		case chain.Simulate:
			answers[i].Runs = []chain.Run{{Succeeded: true, GasUsed: plainGas}}
		default:
		}
		if r.alter != nil {
			r.alter(&q, &answers[i])
		}
	}
	if r.slowQuery != nil && slices.ContainsFunc(queries, r.slowQuery) {
		var await func()
		until := r.clock + r.cfg.MaxCheckAge
		await = func() {
			if r.clock < until {
				r.replies = append(r.replies, await)
			} else {
				r.Answered(id, make([]chain.Answer, len(queries)), r.clock)
			}
		}
		await()
		return
	}
	r.replies = append(r.replies, func() {
		if slow {
			r.clock += r.cfg.MaxCheckAge
		}
		if slow || r.mostQueries != 0 && len(queries) > r.mostQueries {
			clear(answers)
		}
		r.Answered(id, answers, r.clock)
	})
}

func (r *rig) Sign(request *wire.Sign, again bool, except []string) bool {
	if r.noSigner || again || len(except) > 0 {
		return false
	}
	if tx := request.Txs[0]; r.forbidsBumps && tx.Kind == order.FeeBump {
		r.replies = append(r.replies, func() {
			r.Refused(&wire.Refusal{Write: request.Write, Order: tx.Order, Signer: "signer-1", Forbidden: true})
		})
		return true
	}
	r.replies = append(r.replies, func() {
		m := r.state
		for _, tx := range request.Txs {
			if tx.Nonce == r.state.Lane.Next {
				r.orders = append(r.orders, &order.Order{ID: tx.Order, Nonce: tx.Nonce, State: order.Sent, SignedIn: 6, Spec: &order.Spec{ChainID: r.cfg.Profile.ID, GasLimit: callGas}})
				r.state.Lane.Next++
			}
			if tx.Why != nil {
				r.whys[tx.Nonce] = tx.Why.Reason
			}
			o := *r.orders[tx.Nonce]
			if tx.Why != nil && o.Failure == nil || tx.Kind == order.FeeBump {
				o.Failure = tx.Why
			}
			o.Attempts = append(slices.Clone(o.Attempts), order.Attempt{Kind: tx.Kind, Fees: tx.Fees, Hash: common.Hash{byte(tx.Position)}, Checked: request.Checked})
			r.orders[tx.Nonce], m.Orders = &o, append(m.Orders, &o)
		}
		m.Lane, m.Write = r.state.Lane, request.Write
		r.State(&m, r.clock)
	})
	return true
}

func (r *rig) Send(id uint64, raws [][]byte, _ bool) {
	var nonces []order.Nonce
	var refused []int
	for i, raw := range raws {
		var tx types.Transaction
		if must.Succeed(tx.UnmarshalBinary(raw)); r.refuses != nil && r.refuses(&tx) {
			refused = append(refused, i)
		} else {
			nonces = append(nonces, order.Nonce(tx.Nonce()))
		}
	}
	if r.sends += len(raws); len(raws) == 0 {
		r.probes++
	}
	if r.wholeSends && len(refused) > 0 {
		r.replies = append(r.replies, func() { r.Sent(id, chain.Sent{Classes: make([]chain.Class, len(raws))}, r.clock) })
	} else if sent, hangs := r.node(nonces); !hangs {
		for _, i := range refused {
			sent.Refused = sent.Refused || i == 0
			sent.Classes = slices.Insert(sent.Classes, i, chain.Unanswered)
		}
		r.replies = append(r.replies, func() { r.Sent(id, sent, r.clock) })
	}
}

func everything(*order.Order) bool { return true }

func TestALaneTakesAsMuchOfABatchAsItHasRoomFor(t *testing.T) {
	r := newRig(ethereumID)
	r.offer(10)
	if r.offer(10); len(r.orders) != 16 || r.ready.Room != 0 || r.ready.Health != wire.Healthy {
		t.Fatalf("it signed %d, and says %+v", len(r.orders), r.ready)
	}
}

func TestAFiftiethOfACoinFillsAWindowOnBase(t *testing.T) {
	r := newRig(baseID)
	r.state.Lane.Balance, r.state.Chain.Window = uint256.Int{params.Ether / 50}, 128
	r.tell()
	if r.offer(200); len(r.orders) != 128 {
		t.Fatalf("it signed %d", len(r.orders))
	}
}

func TestALaneThatIsShortOfFundsCanStillBumpEverySlot(t *testing.T) {
	r := newRig(ethereumID)
	r.head.BaseFee, r.state.Lane.Balance = 20*params.GWei, uint256.Int{params.Ether / 10}
	r.tell()
	if r.offer(16); len(r.orders) < 2 || len(r.orders) == 16 {
		t.Fatalf("it signed %d", len(r.orders))
	}
	r.state.Prices.Tip[order.Normal] = params.GWei
	r.run(r.cfg.Profile.BlockTime + time.Second)
	for nonce, o := range r.orders {
		if tip := o.Newest().Fees.Tip; tip < params.GWei {
			t.Errorf("nonce %d of %d still offers %d", nonce, len(r.orders), tip)
		}
	}
}

func TestAnOrderThatWaitsForItsBlockCostsNoMoreCalls(t *testing.T) {
	for _, chainID := range []uint64{ethereumID, baseID} {
		r := newRig(chainID)
		r.mines, r.probes = everything, 0
		r.offer(5)
		if r.run(time.Minute); r.sends != 5 || r.simulations != 5 || r.probes != 0 {
			t.Errorf("chain %d: %d sends, %d simulations and %d probes", chainID, r.sends, r.simulations, r.probes)
		}
	}
}

func TestCallsThatANodeKeepsRefusingAreNotAllCheckedOverAndOver(t *testing.T) {
	r := newRig(simulatedID)
	r.node = r.answering(chain.Unanswered)
	r.offer(200)
	if r.run(20 * time.Second); r.simulations > 3*200 {
		t.Fatalf("200 calls were simulated %d times", r.simulations)
	}
}

func TestAHolderThatHearsOfEachBlockFromTheStoreFirstStillClearsAGap(t *testing.T) {
	r := newRig(simulatedID)
	r.offer(2)
	for end := r.clock + 30*time.Second; r.clock < end; r.run(r.cfg.Profile.BlockTime) {
		r.state.Chain.Cursor.Number = r.head.Number + 1
		r.tell()
		r.Step(r.clock)
	}
	if !r.hasNoop(0) {
		t.Errorf("its attempts are %+v", r.orders[0].Attempts)
	}
}

func TestACallThatWaitsForItsRecheck(t *testing.T) {
	for name, c := range map[string]struct {
		mostQueries            int
		slow, own, sent, noops bool
	}{
		"goes out if small reads are served": {mostQueries: 3, sent: true},
		"waits if none is":                   {mostQueries: 1},
		"is given up if its own is too slow": {slow: true, own: true, noops: true},
		"waits if all are too slow":          {slow: true},
	} {
		r := newRig(baseID)
		r.mines = everything
		r.offer(1)
		r.run(3 * time.Second)
		// One holder fails to send it, and the next must check it first.
		r.mines, r.node = func(*order.Order) bool { return false }, r.answering(chain.Unanswered)
		r.offer(50)
		r.run(2 * time.Second)
		r.Lane, r.replies = New(r.cfg, r), nil
		r.state.Progress = &wire.Progress{Previous: r.orders[0]}
		r.tell(r.orders[1:]...)
		r.mostQueries, r.slowChecks, r.node = c.mostQueries, c.slow, r.answering(chain.Acknowledged)
		if r.slowTo = nil; c.own {
			r.orders[1].Spec.Call.To, r.slowTo = common.Address{1}, &common.Address{1}
		}
		r.run(10 * time.Second)
		if r.slots[1].Sent != c.sent {
			t.Errorf("%s: sent is %v", name, !c.sent)
		}
		if r.run(2 * time.Minute); !c.sent && r.hasNoop(1) != c.noops {
			t.Errorf("%s: its attempts are %+v", name, r.orders[1].Attempts)
		}
	}
}

func TestAPendingNonceThatOmitsOurSendsIsNoticed(t *testing.T) {
	r := newRig(ethereumID)
	r.mines, r.node = everything, func(nonces []order.Nonce) (chain.Sent, bool) {
		return chain.Sent{Classes: slices.Repeat([]chain.Class{chain.Acknowledged}, len(nonces)), HasPending: true, Pending: r.state.Lane.Mined}, false
	}
	r.offer(1)
	r.run(13 * time.Second)
	r.sends = 0
	r.offer(5)
	if r.run(5 * time.Second); r.sends != 5 || r.ready.Health != wire.Healthy {
		t.Fatalf("5 orders took %d sends, and the lane says %+v", r.sends, r.ready)
	}
}

func TestASendThatANodeKeepsDroppingIsRepeatedLessAndLessOften(t *testing.T) {
	r := newRig(ethereumID)
	r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
		return chain.Sent{Classes: slices.Repeat([]chain.Class{chain.Acknowledged}, len(nonces)), HasPending: true}, false
	}
	r.offer(1)
	if r.run(10 * time.Second); r.sends < 10 || r.sends > 20 {
		t.Fatalf("it was sent %d times in 10 s", r.sends)
	}
}

func TestASendThatASequencerHoldsDoesNotHideTheGapBeforeIt(t *testing.T) {
	r := newRig(simulatedID)
	r.offer(2)
	// It has forgotten both, and holds whatever comes ahead of them.
	forgetful, filled := r.answering(chain.Acknowledged), false
	r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
		filled = filled || slices.Equal(nonces, []order.Nonce{0, 1, 2})
		sent, _ := forgetful(nonces)
		return sent, len(nonces) > 0 && nonces[0] > 0
	}
	r.offer(1)
	if r.run(10 * tick); !filled {
		t.Fatal("the gap was not filled")
	}
}

func TestAReplacementDoesNotWaitOutTheRefusalsOfItsPredecessor(t *testing.T) {
	r := newRig(ethereumID)
	r.node = r.answering(chain.Cheap)
	r.offer(1)
	r.run(5 * time.Second)
	for sends := r.sends; r.sends == sends; {
		r.run(tick)
	}
	r.run(2 * tick)
	sends := r.sends
	r.cancel(0)
	if r.run(5 * tick); !r.hasNoop(0) || r.sends == sends {
		t.Fatal("the no-op was not sent at once")
	}
}

func TestASlowRecheckDoesNotKeepAnEarlierSlotFromItsNoop(t *testing.T) {
	r := newRig(simulatedID)
	r.offer(2)
	r.slowChecks, r.head.BaseFee = true, 20*params.GWei
	r.run(time.Second)
	r.cancel(0)
	if r.run(2 * time.Second); !r.hasNoop(0) {
		t.Fatal("no no-op was signed")
	}
}

func TestANoopThatWaitsForASignerDoesNotKeepACallFromBeingResent(t *testing.T) {
	r := newRig(simulatedID)
	r.offer(2)
	r.noSigner = true
	r.cancel(1)
	r.run(2 * time.Second)
	r.node, r.sends = r.answering(chain.Acknowledged), 0
	if r.run(2 * time.Second); r.sends == 0 {
		t.Fatal("the dropped call was not sent again")
	}
}

func TestWhichRepeatsAreHeldAgainstAnEndpoint(t *testing.T) {
	for name, c := range map[string]struct {
		chainID uint64
		class   chain.Class
		gasUsed uint64
		want    bool
	}{
		"its pool holds it":              {simulatedID, chain.Acknowledged, 0, false},
		"it is too cheap":                {simulatedID, chain.Cheap, 0, false},
		"it is refused":                  {simulatedID, chain.NodeLimit, 0, true},
		"a private pool and full blocks": {baseID, chain.Acknowledged, 30_000_000, false},
		"a private pool and room":        {baseID, chain.Acknowledged, 0, true},
	} {
		r := newRig(c.chainID)
		r.node, r.head.GasUsed = r.answering(c.class), c.gasUsed
		r.offer(2)
		if r.run(2 * time.Duration(r.cfg.Profile.InclusionBlocks) * r.cfg.Profile.BlockTime); r.missed != c.want || r.sends <= 2 {
			t.Errorf("%s: after %d sends, missed is %t", name, r.sends, r.missed)
		}
	}
}

func TestALaneThatHasSpentItsBalanceSaysSo(t *testing.T) {
	r := newRig(simulatedID)
	r.mines = everything
	r.offer(1)
	r.state.Lane.Balance.SetUint64(r.view.Reserve() + r.view.Price()*callGas/2)
	if r.run(time.Second); r.ready.Health != wire.Unfunded || r.ready.Room != 1 {
		t.Errorf("with enough for half an order, it says %+v", r.ready)
	}
}

func TestAStrandedCallIsDisplacedFirstHoweverLongItHasWaited(t *testing.T) {
	r := newRig(ethereumID)
	r.offer(3)
	r.orders[1].Spec.Key, r.orders[2].Spec.After = "entry", "entry"
	r.state.Progress = &wire.Progress{Stranded: []order.Nonce{2}}
	r.mines = func(o *order.Order) bool { return o.Nonce == 0 }
	r.cancel(0) // Its no-op has the lane look at the stranded call.
	r.run(displacePatience + time.Second)
	var sent []order.Nonce
	node := r.node
	r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
		sent = append(sent, nonces...)
		return node(nonces)
	}
	r.cancel(1)
	r.cancel(2)
	if r.run(time.Second / 2); len(sent) < 2 || sent[0] != 2 || sent[1] != 1 {
		t.Errorf("it sent the nonces %v", sent)
	}
}
