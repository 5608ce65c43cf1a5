package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// never is the time of what has not happened.
const never = math.MaxInt64

// place is a block's position in the order in which the chain made them, orphans included.
type place int

type block struct {
	number     uint64
	hash       common.Hash
	least      uint64 // the lowest price for gas that it would mine
	baseFee    uint64
	cheapest   uint64 // the lowest that it did mine
	gasUsed    uint64
	gasLimit   uint64
	timestamp  uint64 // as contracts see it
	made       int64
	outdated   int64 // when the next block was made
	final      int64
	orphanedBy place
	moves      int // how many transactions of others called the perps contract
}

// version is the value that one block left in a word of the state.
type version struct {
	at    place
	value common.Hash
}

type word struct {
	address common.Address
	field   history.Field
	slot    common.Hash
}

// chainFacts is everything that one chain did and saw. Once read, only the claims on its slots change.
type chainFacts struct {
	Chain
	blocks    []block
	path      []place // the canonical blocks, by number
	byHash    map[common.Hash]place
	state     map[word][]version
	effects   map[common.Hash][]place // the blocks, orphans too, that emitted each key's hash
	lanes     map[common.Address]*laneFacts
	malformed []common.Hash
	// blocksCalls holds the faults under which its orders may wait, by their starts, and blocksNoops those under which its nonces may.
	blocksCalls, blocksNoops []Fault
}

// laneFacts is what a chain saw of one signer.
type laneFacts struct {
	sent  map[uint64][]sighting // by nonce
	mined map[uint64]receipt    // by nonce, in the last block that mined it
	// undone holds, by nonce, what earlier blocks had mined there.
	undone map[uint64][]receipt
	// stays holds, by nonce, what the pool dropped or replaced.
	stays map[uint64][]history.Stay
	used  []int64 // when each nonce was first used up, in any branch
}

// sighting is one transaction that reached an endpoint, however often.
type sighting struct {
	hash                common.Hash
	call                callID
	noop                bool
	kept                bool // a pool took it
	public              bool // it reached an endpoint that is no relay
	rejections          int  // how often one did not
	gas, tipCap, feeCap uint64
	listed              listed
	carrier             *carrier
	arrived, lastKept   int64
	includable          int64
}

type receipt struct {
	hash      common.Hash
	at        place
	succeeded bool
	gasUsed   uint64
	price     uint64
	reverted  bool
	paid      uint64 // in all, with any L1 fee
	// records are those of a carrier's members, and record that of the one to which asMember has narrowed it.
	records []carried.Record
	record  *carried.Record
	// updates are those of its update calls.
	updates []carried.Record
	// logs has a digest of those of each member, or of the one plain call.
	logs []uint64
}

// callID tells calls apart by their target, value and data.
type callID uint64

var callSeed = maphash.MakeSeed()

func identify(to common.Address, value common.Hash, data []byte) callID {
	var h maphash.Hash
	h.SetSeed(callSeed)
	for _, part := range [][]byte{to[:], value[:], data} {
		_, _ = h.Write(part)
	}
	return callID(h.Sum64())
}

func readChain(c Chain, signers []common.Address) (*chainFacts, error) {
	f := &chainFacts{
		Chain: c, byHash: map[common.Hash]place{}, state: map[word][]version{},
		effects: map[common.Hash][]place{}, lanes: map[common.Address]*laneFacts{},
	}
	for _, signer := range signers {
		f.lanes[signer] = &laneFacts{sent: map[uint64][]sighting{}, mined: map[uint64]receipt{}, undone: map[uint64][]receipt{}, stays: map[uint64][]history.Stay{}}
	}
	var readers errgroup.Group
	readers.Go(func() error { return history.ReadBlocks(c.Dir, f.addBlock) })
	readers.Go(func() error { return history.ReadWitness(c.Dir, f.addArrival) })
	readers.Go(func() error { return history.ReadStays(c.Dir, f.addStay) })
	if err := readers.Wait(); err != nil {
		return nil, fmt.Errorf("chain %d: %w", c.ID, err)
	}
	if len(f.blocks) == 0 {
		return nil, fmt.Errorf("chain %d: %s holds no blocks", c.ID, c.Dir)
	}
	return f, nil
}

func (f *chainFacts) addBlock(b *history.Block) error {
	if b.Number > uint64(len(f.path)) {
		return fmt.Errorf("block %d has no parent", b.Number)
	}
	at := place(len(f.blocks))
	if at > 0 {
		f.blocks[at-1].outdated = b.Time
	}
	for _, orphan := range f.path[b.Number:] {
		f.blocks[orphan].orphanedBy = at
	}
	f.path = append(f.path[:b.Number], at)
	f.byHash[b.Hash] = at
	f.blocks = append(f.blocks, block{
		number: b.Number, hash: b.Hash, least: b.BaseFee + b.TipFloor, gasLimit: b.GasLimit, baseFee: b.BaseFee, gasUsed: b.GasUsed,
		timestamp: b.Timestamp(), made: b.Time, outdated: never, final: never, orphanedBy: never,
	})
	if b.Number >= f.FinalityDepth {
		buried := &f.blocks[f.path[b.Number-f.FinalityDepth]]
		buried.final = min(buried.final, b.Time)
	}
	for _, w := range b.Writes {
		f.addWrite(w, at)
	}
	for i := range b.Txs {
		f.addReceipt(&b.Txs[i], at)
	}
	return nil
}

func (f *chainFacts) addWrite(w history.Write, at place) {
	lane := f.lanes[w.Address]
	switch {
	case lane != nil && w.Field == history.Nonce:
		for uint64(len(lane.used)) < low64(w.Value) {
			lane.used = append(lane.used, f.blocks[at].made)
		}
	case w.Field != history.Storage:
		return
	}
	key := word{w.Address, w.Field, w.Slot}
	f.state[key] = append(f.state[key], version{at, w.Value})
}

func (f *chainFacts) addReceipt(r *history.Receipt, at place) {
	f.blocks[at].cheapest = min(cmp.Or(f.blocks[at].cheapest, r.Price), r.Price)
	if lane := f.lanes[r.From]; lane != nil {
		if earlier, mined := lane.mined[r.Nonce]; mined {
			lane.undone[r.Nonce] = append(lane.undone[r.Nonce], earlier)
		}
		lane.mined[r.Nonce] = receipt{
			hash: r.Hash, at: at, succeeded: r.Succeeded, reverted: !r.Succeeded, gasUsed: r.GasUsed, price: r.Price,
			paid: r.GasUsed*r.Price + f.L1FeePerByte*uint64(len(r.Raw)), records: recordsIn(r, false), updates: recordsIn(r, true),
			logs: digestCalls(r),
		}
	} else if r.To == perps.Address {
		f.blocks[at].moves++
	}
	for _, log := range r.Logs {
		if effect, ok := perps.DecodeExecuted(log.Address, log.Topics, log.Data); ok {
			f.effects[effect.KeyHash] = append(f.effects[effect.KeyHash], at)
		}
	}
}

func (f *chainFacts) addArrival(a *history.Arrival) error {
	if a.Verdict == history.Malformed {
		f.malformed = append(f.malformed, a.Hash)
		return nil
	}
	lane := f.lanes[a.From]
	if lane == nil || a.Verdict == history.Outside {
		return nil
	}
	seen := lane.sent[a.Nonce]
	i := slices.IndexFunc(seen, func(s sighting) bool { return s.hash == a.Hash })
	if i < 0 {
		i = len(seen)
		seen = append(seen, sighting{
			hash: a.Hash, call: identify(a.To, a.Value, a.Data()), arrived: a.At, includable: cmp.Or(a.IncludableAt, never),
			noop: !a.Creates && a.To == a.From && a.Value == common.Hash{} && a.DataLen == 0,
			gas:  a.Gas, tipCap: a.TipCap, feeCap: a.FeeCap, listed: listedIn(a.Raw), carrier: carrierIn(&a.Tx),
		})
		lane.sent[a.Nonce] = seen
	}
	seen[i].arrived = min(seen[i].arrived, a.At)
	seen[i].public = seen[i].public || !slices.Contains(f.Relays, a.Endpoint)
	if a.Verdict == history.Pooled || a.Verdict == history.Known {
		seen[i].kept, seen[i].lastKept = true, max(seen[i].lastKept, a.At)
	} else {
		seen[i].rejections++
	}
	return nil
}

func (f *chainFacts) addStay(stay history.Stay) {
	if lane := f.lanes[stay.Sender]; lane != nil {
		lane.stays[stay.Nonce] = append(lane.stays[stay.Nonce], stay)
	}
}

func (f *chainFacts) head() place { return place(len(f.blocks) - 1) }

// leadsTo reports whether block a is block b or one of its ancestors.
func (f *chainFacts) leadsTo(a, b place) bool { return a <= b && b < f.blocks[a].orphanedBy }

func (f *chainFacts) canonical(a place) bool { return f.leadsTo(a, f.head()) }

// headAt returns the block that was the head at a time, or the first block.
func (f *chainFacts) headAt(t int64) place {
	return place(sort.Search(len(f.blocks), func(i int) bool { return f.blocks[i].outdated > t }))
}

// read returns a word of the state as a block left it.
func (f *chainFacts) read(w word, at place) common.Hash {
	versions := f.state[w]
	for i := sort.Search(len(versions), func(i int) bool { return versions[i].at > at }) - 1; i >= 0; i-- {
		if f.leadsTo(versions[i].at, at) {
			return versions[i].value
		}
	}
	return common.Hash{}
}

// nonceAt returns a signer's first unused nonce at a block.
func (f *chainFacts) nonceAt(signer common.Address, at place) uint64 {
	return low64(f.read(word{address: signer, field: history.Nonce}, at))
}

// usedIn returns the canonical block that used up a nonce, with a transaction or without.
func (f *chainFacts) usedIn(signer common.Address, nonce uint64) (*block, bool) {
	if r, ok := f.receipt(signer, nonce); ok {
		return &f.blocks[r.at], true
	}
	n := sort.Search(len(f.path), func(i int) bool { return f.nonceAt(signer, f.path[i]) > nonce })
	if n == len(f.path) {
		return nil, false
	}
	return &f.blocks[f.path[n]], true
}

// receipt returns the canonical transaction at a nonce.
func (f *chainFacts) receipt(signer common.Address, nonce uint64) (receipt, bool) {
	r, ok := f.lanes[signer].mined[nonce]
	return r, ok && f.canonical(r.at)
}

// countEffects returns how often a key took effect in canonical blocks.
func (f *chainFacts) countEffects(keyHash common.Hash) (count int) {
	for _, at := range f.effects[keyHash] {
		if f.canonical(at) {
			count++
		}
	}
	return count
}

func low64(h common.Hash) uint64 { return binary.BigEndian.Uint64(h[common.HashLength-8:]) }

// compareWords orders two words as unsigned or as two's complement numbers.
func compareWords(a, b common.Hash, signed bool) int {
	if signed {
		a[0] ^= 0x80
		b[0] ^= 0x80
	}
	return bytes.Compare(a[:], b[:])
}
