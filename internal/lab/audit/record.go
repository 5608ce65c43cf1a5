package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/klauspost/compress/s2"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	// shardCount spreads recording over locks, and checking over cores.
	shardCount = 256
	// chunkSize is how much a shard gathers before it compresses.
	chunkSize = 32 << 10

	defaultMaxCheckAge = 500 * time.Millisecond
	defaultCeiling     = 50e9

	recordFormat = 6
	runFile      = "run.json"
)

// Chain says where a simulated chain keeps its history, and what Kestrel was told about it.
type Chain struct {
	ID uint64 `json:"chain_id"`
	// Dir is the chain's data directory.
	Dir           string `json:"dir"`
	FinalityDepth uint64 `json:"finality_depth"`
	// Endpoints is how many serve reads, or zero if that is not known.
	Endpoints int `json:"endpoints,omitempty"`
	// MaxHeadAge is how long Kestrel may take a block for the head.
	MaxHeadAge time.Duration `json:"max_head_age"`
	// Ceiling is the most wei that Kestrel may pay for a call's gas.
	Ceiling uint64 `json:"ceiling"`
	// Slot is the time between blocks of a chain that sometimes misses one, and otherwise zero.
	Slot time.Duration `json:"slot,omitempty"`
	// L1FeePerByte is what a transaction pays for each of its bytes, beside its gas.
	L1FeePerByte uint64 `json:"l1_fee_per_byte,omitempty"`
	// Relays, if there are any, are the only endpoints that may be sent a call.
	Relays []int `json:"relays,omitempty"`
}

// realHeadAges holds the documented max_head_age of the chains that have models.
var realHeadAges = map[uint64]time.Duration{1: 40 * time.Second, 8453: 10 * time.Second, 42161: 10 * time.Second}

// ChainOf describes a simulated chain that Kestrel knows by its default profile.
func ChainOf(c simchain.Config, dir string) Chain {
	var slot time.Duration
	if c.Rules().Missed > 0 {
		slot = time.Duration(c.BlockTime)
	}
	return Chain{
		ID: c.ChainID, Dir: dir, FinalityDepth: c.FinalityDepth, Ceiling: cmp.Or(c.Rules().Ceiling, defaultCeiling), Slot: slot, L1FeePerByte: c.L1FeePerByte,
		MaxHeadAge: cmp.Or(realHeadAges[c.ChainID], 2*time.Second+3*time.Duration(c.BlockTime)), Relays: c.Relays(),
	}
}

// Setup is what the audit needs to know about the cluster.
type Setup struct {
	Chains []Chain `json:"chains"`
	// MaxCheckAge is 500 ms unless it is set.
	MaxCheckAge time.Duration `json:"max_check_age"`
	// ClockError is the most by which the clocks of clients, stores and chains differ.
	ClockError time.Duration `json:"clock_error"`
	// Used means that the cluster had orders before the record began. Those are checked only for
	// their slots.
	Used bool `json:"used"`
	// Prompt means that endpoints serve each block as it is made, except under a fault that Lags.
	Prompt bool `json:"prompt,omitempty"`
	// RecoveredAt is when a recovery ended. The journals lack its lost transactions, and have a fence of no-ops.
	RecoveredAt int64 `json:"recovered_at,omitempty"`
}

// Fault is something that the harness did, and undid at End.
type Fault struct {
	Name  string    `json:"name"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// Blocking means that a lane may stand still meanwhile, so that a gap's 60 seconds start at End.
	// ChainID narrows that to one chain.
	Blocking bool   `json:"blocking,omitempty"`
	ChainID  uint64 `json:"chain_id,omitempty"`
	// Suspends means that those 60 seconds only stand still, and go on at End from where they were.
	Suspends bool `json:"suspends,omitempty"`
	// Lags means that endpoints may serve blocks late meanwhile, or that executors may not ask for the newest.
	Lags bool `json:"lags,omitempty"`
	// Hides means that an executor may not reach endpoints meanwhile. Endpoint narrows this, and Lags, to one.
	Hides    bool `json:"hides,omitempty"`
	Endpoint *int `json:"endpoint,omitempty"`
	// Upgrades means that the cluster was at version 7 until End.
	Upgrades bool `json:"upgrades,omitempty"`
	// Restarts means that every store and executor restarted, so that a fence may follow.
	Restarts bool `json:"restarts,omitempty"`
	// Forbids means that the policy in force forbade the load's calls meanwhile, on ChainID or on every chain.
	Forbids bool `json:"forbids,omitempty"`
	// Skew is how far it moved a node's clock.
	Skew time.Duration `json:"skew,omitempty"`
	// Misdates means that the node was a store, which as a leader then dates entries by its followers' clocks.
	Misdates bool `json:"misdates,omitempty"`
}

func (f Fault) strikes(chainID uint64) bool { return f.ChainID == 0 || f.ChainID == chainID }

// Lane is one signer on one chain.
type Lane struct {
	ChainID uint64         `json:"chain_id"`
	Signer  common.Address `json:"signer"`
}

func (l Lane) String() string { return fmt.Sprintf("%d/%s", l.ChainID, l.Signer) }

// sweep is one try at cancelling by prefix.
type sweep struct {
	Start  int64 `json:"start"`
	End    int64 `json:"end"`
	Status int   `json:"status"`
}

// run is the part of a record that is not about one key.
type run struct {
	Format int                `json:"format"`
	Setup  Setup              `json:"setup"`
	Faults []Fault            `json:"faults"`
	Sweeps map[string][]sweep `json:"sweeps"`
	Terms  []term             `json:"terms,omitempty"`
	// Loss is zero if the stores lost nothing, or did so before the record began.
	Loss Loss `json:"loss,omitzero"`
	// Lanes are those whose journals were collected, at CollectedAt.
	Lanes       []Lane `json:"lanes"`
	CollectedAt int64  `json:"collected_at"`
	// Followed means that the event stream was read from its beginning.
	Followed bool `json:"followed"`
}

// Record holds every request and reply of a run, and what was collected after it. It is safe for
// concurrent use. Its entries are compressed bytes, which cost the garbage collector nothing.
type Record struct {
	shards [shardCount]shard
	// streamed and streamedEnds count all events, and those that end an order.
	streamed, streamedEnds atomic.Uint64

	mu  sync.Mutex
	run run
}

// shard holds the entries of some keys, and all keys of a tag together.
type shard struct {
	mu     sync.Mutex
	chunks [][]byte // each a length and a compressed run of entries
	open   []byte
}

// NewRecord returns an empty record of a run against the cluster that setup describes.
func NewRecord(setup Setup) *Record {
	setup.MaxCheckAge = cmp.Or(setup.MaxCheckAge, defaultMaxCheckAge)
	return &Record{run: run{Format: recordFormat, Setup: setup, Sweeps: map[string][]sweep{}}}
}

// Intend notes when the load meant to submit a key, which is where the key's waits start.
// Without it they start at the first try.
func (r *Record) Intend(key string, at time.Time) {
	r.add(&entry{Kind: intended, Key: key, Start: at.UnixNano()})
}

// NoteFault notes a fault once it has been undone.
func (r *Record) NoteFault(f Fault) { r.update(func(n *run) { n.Faults = append(n.Faults, f) }) }

// NoteRecovery notes that a recovery ended during the record.
func (r *Record) NoteRecovery(ended time.Time) {
	r.update(func(n *run) { n.Setup.RecoveredAt = nanos(ended) })
}

func (r *Record) snapshot() run {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.run
}

func (r *Record) update(change func(*run)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.run)
}

// tagOf returns what a key's first braces enclose. The audit does not borrow Kestrel's reading of a key, or a mistake
// in it would pass unseen.
func tagOf(key string) string {
	_, rest, _ := strings.Cut(key, "{")
	if tag, _, closed := strings.Cut(rest, "}"); closed {
		return tag
	}
	return ""
}

func (r *Record) shardOf(key string) *shard {
	return &r.shards[crc32.ChecksumIEEE([]byte(cmp.Or(tagOf(key), key)))%shardCount]
}

func (r *Record) add(e *entry) {
	s := r.shardOf(e.Key)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open, _ = e.MarshalMsg(s.open) // Every field has an encoding.
	if len(s.open) >= chunkSize {
		s.seal()
	}
}

func (s *shard) seal() {
	packed := s2.Encode(nil, s.open)
	s.chunks = append(s.chunks, append(binary.AppendUvarint(nil, uint64(len(packed))), packed...))
	s.open = s.open[:0]
}

// sealed returns all that the shard holds so far.
func (s *shard) sealed() [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) > 0 {
		s.seal()
	}
	return s.chunks
}

// visit decodes each entry in the order recorded.
func (s *shard) visit(use func(*entry)) error {
	for _, chunks := range s.sealed() {
		for len(chunks) > 0 {
			size, n := binary.Uvarint(chunks)
			if n <= 0 || size > uint64(len(chunks)-n) {
				return errors.New("the record is cut short")
			}
			if err := visitChunk(chunks[n:n+int(size)], use); err != nil {
				return fmt.Errorf("the record is damaged: %w", err)
			}
			chunks = chunks[n+int(size):]
		}
	}
	return nil
}

func visitChunk(packed []byte, use func(*entry)) error {
	rest, err := s2.Decode(nil, packed)
	for err == nil && len(rest) > 0 {
		e := new(entry)
		if rest, err = e.UnmarshalMsg(rest); err == nil {
			use(e)
		}
	}
	return err
}

func shardFile(dir string, i int) string { return filepath.Join(dir, fmt.Sprintf("keys-%03d", i)) }

// Save writes the record into dir. It refers to the chains' directories by relative paths, so a
// directory that holds them all can be moved.
func (r *Record) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for i := range r.shards {
		if err := os.WriteFile(shardFile(dir, i), bytes.Join(r.shards[i].sealed(), nil), 0o600); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	saved := r.run
	saved.Setup.Chains = slices.Clone(saved.Setup.Chains)
	for i, c := range saved.Setup.Chains {
		base, baseErr := filepath.Abs(dir)
		target, targetErr := filepath.Abs(c.Dir)
		relative, err := filepath.Rel(base, target)
		if err := errors.Join(baseErr, targetErr, err); err != nil {
			return err
		}
		saved.Setup.Chains[i].Dir = relative
	}
	text, err := json.MarshalIndent(saved, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, runFile), text, 0o600)
}

// Load reads a record that Save wrote.
func Load(dir string) (*Record, error) {
	text, err := os.ReadFile(filepath.Join(dir, runFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a saved run: %w", dir, err)
	}
	r := new(Record)
	if err := json.Unmarshal(text, &r.run); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, runFile), err)
	}
	if r.run.Format != recordFormat {
		return nil, fmt.Errorf("%s has format %d, and this build reads format %d", dir, r.run.Format, recordFormat)
	}
	for i, c := range r.run.Setup.Chains {
		if !filepath.IsAbs(c.Dir) {
			r.run.Setup.Chains[i].Dir = filepath.Join(dir, c.Dir)
		}
	}
	for i := range r.shards {
		chunks, err := os.ReadFile(shardFile(dir, i))
		if err != nil {
			return nil, err
		}
		r.shards[i].chunks = [][]byte{chunks}
	}
	return r, nil
}

// MoveChain says that a chain's data directory is now at dir, as when it was copied from another machine.
func (r *Record) MoveChain(chainID uint64, dir string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.run.Setup.Chains, func(c Chain) bool { return c.ID == chainID })
	if i < 0 {
		return fmt.Errorf("the run had no chain %d", chainID)
	}
	r.run.Setup.Chains[i].Dir = dir
	return nil
}

// Merge adds the requests and replies of another process's record.
func (r *Record) Merge(other *Record) {
	for i := range r.shards {
		chunks := other.shards[i].sealed()
		r.shards[i].mu.Lock()
		r.shards[i].chunks = append(r.shards[i].chunks, chunks...)
		r.shards[i].mu.Unlock()
	}
	for prefix, sweeps := range other.snapshot().Sweeps {
		r.update(func(n *run) { n.Sweeps[prefix] = append(n.Sweeps[prefix], sweeps...) })
	}
}
