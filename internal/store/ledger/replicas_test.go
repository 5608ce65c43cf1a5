package ledger_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var replicaSeeds = flag.Int("seeds", 24, "how many random logs the replicas apply")

// Each seed draws a log, with reorgs, leaps, outside transactions, recoveries and raises. Half also have commands that no sound node sends.
func TestReplicasAgreeWhereverTheyRestart(t *testing.T) {
	t.Parallel()
	for seed := range *replicaSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newShard(t, seed)
			for range 400 {
				if seed%2 == 1 && s.oneIn(5) {
					s.misbehave()
				} else {
					s.act()
				}
			}
		})
	}
}

// shard applies one log to three replicas. Its own never saves, the second restarts after every command, and the third saves and evicts at leisure.
type shard struct {
	*testing.T
	*ledger.Ledger
	*rand.Rand
	others [2]*ledger.Ledger
	disks  [2]memdisk.Disk
	saving *ledger.Checkpoint
	began  uint8
	now    order.Time
	specs  []*order.Spec
	chains [2]*toyChain
	hashes uint64
}

func newShard(t *testing.T, seed int) *shard {
	s := &shard{T: t, Ledger: must.Get(ledger.Open(new(memdisk.Disk), 0, 1)), Rand: rand.New(rand.NewPCG(uint64(seed), 0)), now: order.TimeOf(time.Unix(1e9, 0))}
	s.reopen(0)
	s.reopen(1)
	s.began = anyOf[uint8](s, 3, 4, 4, ledger.Format, ledger.Format, ledger.Format)
	s.do(ledger.Op{Raise: s.began})
	for i := range s.chains {
		s.chains[i] = newToyChain(s, uint64(i+1))
	}
	return s
}

func anyOf[T any](s *shard, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s *shard) oneIn(n int) bool { return s.IntN(n) == 0 }

func (s *shard) newHash() common.Hash {
	s.hashes++
	return uint256.NewInt(s.hashes).Bytes32()
}

func (s *shard) reopen(i int) { s.others[i] = must.Get(ledger.Open(&s.disks[i], 0, 1)) }

func (s *shard) do(op ledger.Op) ledger.Outcome {
	entry := ledger.Encode(&ledger.Command{Time: s.now, Ops: []ledger.Op{op}, Margin: order.Margin{Disputed: s.oneIn(40)}})
	outcomes, _ := s.Apply(s.Applied()+1, must.Get(ledger.Decode(entry)))
	if broken := s.Broken(s.began); broken != "" {
		s.Fatalf("after entry %d at version %d, it is not so that %s: %s", s.Applied(), s.Version(), broken, must.Get(json.Marshal(op)))
	}
	records := s.Records()
	for i, other := range s.others {
		if other.Apply(s.Applied(), must.Get(ledger.Decode(entry))); other.Checksum() != s.Checksum() || !bytes.Equal(other.Records(), records) {
			s.Fatalf("replica %d differs after entry %d at version %d: %s", i, s.Applied(), s.Version(), must.Get(json.Marshal(op)))
		}
	}
	s.others[0].Checkpoint().Write(s.disks[0].Table())
	s.reopen(0)
	switch {
	case !s.oneIn(4):
	case s.saving == nil:
		s.saving = s.others[1].Checkpoint()
	default:
		s.saving.Write(s.disks[1].Table())
		s.others[1].Saved(s.saving)
		s.saving = nil
	}
	return outcomes[0]
}

func (s *shard) act() {
	c := s.chains[s.IntN(5)/4]
	switch n := s.IntN(100); {
	case n < 16:
		s.do(ledger.Op{Submit: []ledger.Submission{{Spec: s.drawSpec(c)}}, By: anyOf(s, "desk", "bot")})
	case n < 18:
		s.do(ledger.Op{Cancel: []string{s.recentKey()}, By: "desk"})
	case n < 40:
		s.signNext(s.Order(anyOf(s, s.recentKey(), s.recentKey(), order.SuccessorKey(s.recentKey()))))
	case n < 52:
		c.mine()
	case n < 55:
		c.reorg()
	case n < 57:
		c.outage()
	case n < 80:
		c.follow()
	case n < 83:
		if o := s.Order(s.recentKey()); o != nil {
			s.do(ledger.Op{Rulings: []ledger.Ruling{{Order: o.ID, Revision: o.Spec.Revision, Block: 1 << 20, Failure: order.Failure{Reason: order.PreconditionFailed}}}})
		}
	case n < 88:
		s.now = s.now.Add(time.Second)
		s.do(ledger.Op{})
	case n < 89 && s.oneIn(12):
		s.flood(c)
	case n < 90 && s.Recovering():
		s.fenceAll()
	default:
		s.operate(c)
	}
}

func (s *shard) recentKey() string {
	if len(s.specs) == 0 || s.oneIn(20) {
		return fmt.Sprint("{t}", len(s.specs)) // It is yet to come.
	}
	return anyOf(s, s.specs[max(0, len(s.specs)-8):]...).Key
}

var toyProbe = order.Probe{To: common.Address{0xd}}

func (s *shard) drawCall() order.Call {
	return order.Call{To: common.Address{0xc}, Data: fmt.Append(nil, "call", s.IntN(12))}
}

func (s *shard) drawSpec(c *toyChain) *order.Spec {
	drawn := &order.Spec{Key: fmt.Sprint("{t}", len(s.specs)), ChainID: c.id, Call: s.drawCall(), Exclusive: s.oneIn(6), Rearm: uint8(s.IntN(5) / 3)}
	if s.Version() >= 6 {
		drawn.RetryReverts = uint8(len(s.specs) % 2)
	}
	if len(s.specs) > 0 && s.oneIn(4) {
		old := anyOf(s, s.specs[max(0, len(s.specs)-8):]...)
		if s.oneIn(2) {
			return old
		}
		drawn.Key, drawn.Revision = old.Key, old.Revision+1
	}
	if after := s.recentKey(); after != drawn.Key && s.oneIn(3) {
		drawn.After = after
	}
	if s.oneIn(4) {
		drawn.OCO = fmt.Sprint("set", len(s.specs)/5)
	}
	if s.oneIn(4) {
		drawn.Trigger = &order.Condition{Probe: toyProbe, Op: order.Gt, Value: *uint256.NewInt(s.Uint64N(3))}
	}
	if s.oneIn(4) {
		drawn.NotBefore, drawn.ExpiresAt = s.now.Add(time.Duration(s.IntN(3))*time.Second), s.now.Add(time.Duration(3+s.IntN(20))*time.Second)
	}
	if s.oneIn(8) {
		drawn.Signer = new(anyOf(s, c.lanes...).Signer)
	}
	s.specs = append(s.specs, drawn)
	return drawn
}

func (s *shard) lane(id order.LaneID) *order.Lane {
	return s.Lanes()[2*(int(id.ChainID)-1)+int(id.Signer[0]-laneA.Signer[0])]
}

func (s *shard) journal(id order.LaneID, txs ...wire.Unsigned) {
	write := &wire.Journal{Lane: id, Epoch: s.lane(id).Epoch, Checked: s.Chain(id.ChainID).Cursor}
	for _, tx := range txs {
		var call order.Call
		if o := s.OrderByID(tx.Order); o != nil {
			call = o.Call()
		}
		signed := wire.Signed{Tx: tx, Signature: [65]byte{id.Signer[0]}}
		signed.Hash = order.NewTx(order.Slot{Lane: id, Nonce: tx.Nonce}, tx.Kind, call, tx.Fees).Hash(&signed.Signature)
		write.Txs = append(write.Txs, signed)
	}
	s.do(ledger.Op{Journal: write})
}

// signNext draws its fees from so few that attempts repeat.
func (s *shard) signNext(o *order.Order) {
	if o == nil || o.Spec.ChainID == 0 {
		return
	}
	item, _ := s.Item(o)
	id := anyOf(s, s.chains[o.Spec.ChainID-1].lanes...)
	tx := wire.Unsigned{
		Order: o.ID, Revision: o.Spec.Revision, Turn: item.Turn, Position: len(o.Attempts), Kind: order.Original, Nonce: s.lane(id).Next,
		Fees: order.Fees{Gas: 21_000, Cap: 1 + s.Uint64N(3)},
	}
	if o.HasSlot() {
		id, tx.Nonce, tx.Kind = o.Slot().Lane, o.Nonce, anyOf(s, order.FeeBump, order.Noop)
	}
	s.journal(id, tx)
}

// flood has more orders become final together than one command ends, with a stop behind the last.
func (s *shard) flood(c *toyChain) {
	id, first := c.lanes[0], order.ID(s.Keys()+1)
	var submissions []ledger.Submission
	var txs []wire.Unsigned
	for i := range order.ID(300) {
		submissions = append(submissions, ledger.Submission{Spec: &order.Spec{Key: fmt.Sprint("{t}flood", first+i), ChainID: c.id}})
		txs = append(txs, wire.Unsigned{Order: first + i, Kind: order.Original, Nonce: s.lane(id).Next + order.Nonce(i), Fees: order.Fees{Gas: 21_000, Cap: 1}})
	}
	stop := &order.Spec{Key: fmt.Sprint("{t}", len(s.specs)), ChainID: c.id, After: submissions[len(txs)-1].Spec.Key, Trigger: &order.Condition{Probe: toyProbe, Op: order.Gt, Value: *uint256.NewInt(9)}}
	s.specs = append(s.specs, stop)
	s.do(ledger.Op{Submit: append(submissions, ledger.Submission{Spec: stop})})
	s.journal(id, txs...)
	c.grow(c.pending(id, len(txs)*2)...)
	c.outage()
}

func (s *shard) windows() (windows []wire.LaneWindow) {
	for _, ln := range s.Lanes() {
		windows = append(windows, wire.LaneWindow{Lane: ln.ID, Window: 1})
	}
	return windows
}

func (s *shard) signFence(id order.LaneID) {
	s.journal(id, wire.Unsigned{Kind: order.Noop, Nonce: s.lane(id).Next, Fees: order.Fees{Gas: 21_000, Cap: 1}})
}

// fenceAll takes the steps that end a recovery, which chance alone seldom would.
func (s *shard) fenceAll() {
	s.do(ledger.Op{Recover: &wire.Recover{Fence: true, Lanes: s.windows()}})
	last := &wire.Recover{}
	for _, c := range s.chains {
		for _, id := range c.lanes {
			s.signFence(id)
			c.grow(c.pending(id, 1000)...)
		}
		for range toyDepth {
			c.grow()
		}
		c.catchUp(c.head(), true)
		for _, tx := range s.Outside(c.id) {
			last.Dismiss = append(last.Dismiss, tx.Inclusion.Hash)
		}
	}
	s.do(ledger.Op{Recover: last})
	s.do(ledger.Op{Recover: &wire.Recover{Resume: true, AcceptUnwatched: true, Lanes: s.windows()}})
}

func (s *shard) operate(c *toyChain) {
	id, step := anyOf(s, c.lanes...), &wire.Recover{AcceptUnwatched: true, Lanes: s.windows()}
	switch n := s.IntN(40); {
	case n < 12:
		s.do(ledger.Op{Configure: &wire.Configure{Lane: anyOf(s, id, order.WholeChain(c.id)), Mode: order.Active}})
		return
	case n < 20:
		for _, tx := range s.Outside(c.id) {
			step.Adopt = append(step.Adopt, wire.Adopt{Key: s.recentKey(), Hash: anyOf(s, tx.Inclusion.Hash, common.Hash{}), OtherCall: s.oneIn(2), AnyRevision: s.oneIn(2), Indexed: true})
			if s.oneIn(2) {
				step.Dismiss = append(step.Dismiss, tx.Inclusion.Hash)
			}
		}
		s.ListOutside(&wire.ListOutside{Limit: 10})
	case n < 27:
		step.Fence, step.Resume = s.oneIn(2), true
	case n < 29:
		step.Release = new("")
	case n < 36:
		s.signFence(id)
		return
	case n < 38:
		s.do(anyOf(s, ledger.Op{Raise: min(s.Version()+1, ledger.Format)}, ledger.Op{Restarted: true}, ledger.Op{AfterRule: &ledger.AfterRule{ChainID: c.id, Included: s.oneIn(2)}}))
		return
	case s.oneIn(2):
		step = ledger.BeginRecovery("drawn", s.now, anyOf(s, 0, s.now)).Recover
	}
	s.do(ledger.Op{Recover: step})
}

// misbehave sends what only a faulty executor would, at times so often that readings are believed.
func (s *shard) misbehave() {
	c := anyOf(s, s.chains[:]...)
	if s.oneIn(5) {
		id := anyOf(s, c.lanes...)
		s.journal(id, wire.Unsigned{
			Order: order.ID(s.Uint64N(s.Keys() + 2)), Kind: order.Kind(s.IntN(5)), Nonce: order.Nonce(s.IntN(int(s.lane(id).Next) + 2)), Position: s.IntN(4) - 1,
		})
		return
	}
	seen := c.nonsense()
	for range anyOf(s, 1, 1, 1, 1, 16) {
		c.report(seen)
	}
}
