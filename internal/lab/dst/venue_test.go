package dst

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/contracts/resolver"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// The first chain may have a venue that keeps its traders' stops on chain, with a resolver. Its trades are the exchange's, which
// refuses no repeat and logs none. So only Kestrel keeps a version from trading twice.

var stopChanged = common.Hash{0xc4}

// stop is one of a venue's.
type stop struct {
	// opening counts how often its ID has been opened, and edits the changes since.
	opening, edits int
	// trades is how many it is owed, one after another, as a loan may be. It is zero once cancelled.
	trades int
	// below is its trigger, unless it is due at once.
	below     int64
	dueAtOnce bool
	// limited means that its call reverts at a price that is more than slippage under its trigger.
	limited bool
	// oblivious means that the resolver goes on owing the first trade after it has taken effect.
	oblivious bool
	// accrues means that its terms change in every block, with no log. intent says what the resolver then declares.
	accrues bool
	intent  intent
	// lasts, unless zero, is how many seconds after the answer's block its order expires.
	lasts uint64
	// flaw, unless nil, is what the resolver does in place of an answer.
	flaw *resolver.Reply
}

type intent uint8

const (
	noIntent intent = iota
	// wholeIntent covers all that a trader can change, and falseIntent none of it.
	wholeIntent
	falseIntent
)

// stopBook is immutable once a block may have taken it.
type stopBook map[uint64]stop

type venue struct {
	chain *modelChain
	// books are what traders have made of the venue. Each counts for the blocks that were made after so many.
	books []datedBook
	// definition is the operator's last.
	definition *order.Watch
	// unwantedUntil is when the operator wants the watch back, after removing it.
	unwantedUntil time.Duration
	faults        map[*node]logFaults
	watchers      map[*follower]*watcher
	// resolverTakes is added to each of the resolver's calls.
	resolverTakes time.Duration
	// firstSigned has when each run's call was, and signedBehind the most trades of its stop that any block had shown at a signature of it.
	firstSigned  map[string]time.Duration
	signedBehind map[string]int
	// trades, audited and encoded only save time.
	trades  map[*block]map[string]int
	audited map[*block]bool
	encoded map[owed]resolver.Reply
}

type datedBook struct {
	after int
	stopBook
}

// logFaults are a node's. span, unless zero, is the most blocks whose logs it gives at once.
type logFaults struct {
	drops, invents bool
	span           uint64
}

func (w *world) addVenue() *venue {
	w.venue = &venue{
		chain: w.chains[0], books: []datedBook{{0, stopBook{}}}, faults: map[*node]logFaults{}, watchers: map[*follower]*watcher{},
		trades: map[*block]map[string]int{}, audited: map[*block]bool{}, encoded: map[owed]resolver.Reply{},
		firstSigned: map[string]time.Duration{}, signedBehind: map[string]int{},
		definition: &order.Watch{
			Name: "stops", ChainID: w.chains[0].ID, Contract: exchange, Resolver: common.Address{1}, ResolverGas: 1, MaxRuns: order.DefaultMaxRuns, Round: time.Hour,
			Events: []order.WatchedEvent{{Topic: stopChanged, Subject: []order.LogWord{{Topic: 1}}}},
		},
	}
	return w.venue
}

func (v *venue) book() stopBook { return v.books[len(v.books)-1].stopBook }

func (v *venue) bookAt(b *block) stopBook {
	for _, dated := range slices.Backward(v.books) {
		if dated.after <= int(binary.BigEndian.Uint32(b.Hash[4:])) {
			return dated.stopBook
		}
	}
	return nil
}

// put has the next block take a book.
func (v *venue) put(book stopBook) {
	c := v.chain
	if v.books = append(v.books, datedBook{len(c.blocks), book}); !c.EmptyBlocks {
		c.mine(true)
		c.publish()
	}
}

func (v *venue) set(id uint64, s stop) {
	book := maps.Clone(v.book())
	book[id] = s
	v.chain.w.logf("stop %d becomes %+v", id, s)
	v.put(book)
}

// undo is a reorg that takes away what traders have done in the blocks that it replaces.
func (v *venue) undo(depth uint64, kept bool) {
	c := v.chain
	fork := c.head.ancestor(c.head.Number - min(depth, c.head.Number-c.final.Number))
	v.books = append(v.books, datedBook{len(c.blocks), v.bookAt(fork)})
	c.reorg(depth, kept)
}

// owed is an answer in the model's terms. Its zero value is nothing.
type owed struct {
	id, version uint64
	stop
	// by is the resolver, each of which writes its calls differently.
	by                  byte
	interest, expiresAt uint64
}

// tradeName is the start of the label of each call that makes a version's trade.
func tradeName(id, version uint64) string { return fmt.Sprintf("stop %d version %d ", id, version) }

// tradesBy counts the trades of each version on a block's chain.
func (v *venue) tradesBy(b *block) map[string]int {
	if b == nil || v.trades[b] != nil {
		return v.trades[b]
	}
	trades := map[string]int{}
	maps.Copy(trades, v.tradesBy(b.parent))
	for _, r := range b.receipts {
		for _, call := range r.effects() {
			if name, _, isRun := strings.Cut(string(call.Data[min(len(call.Data), 6):]), "edit "); isRun {
				trades[name]++
			}
		}
	}
	v.trades[b] = trades
	return trades
}

// callsMade returns all that have taken effect.
func (v *venue) callsMade() (calls []order.Call) {
	for b := v.chain.head; b != nil; b = b.parent {
		for _, r := range b.receipts {
			calls = append(calls, r.effects()...)
		}
	}
	return calls
}

const versionsPerOpening = 8

func (v *venue) owedAt(b *block, id uint64, by common.Address) owed {
	s, interest := v.bookAt(b)[id], uint64(0)
	if s.accrues {
		interest = b.Number
	}
	for made := range s.trades {
		if version := uint64(s.opening*versionsPerOpening + made); s.oblivious || s.flaw != nil || v.tradesBy(b)[tradeName(id, version)] == 0 {
			return owed{id, version, s, by[0], interest, min(s.lasts, 1) * (b.Time + s.lasts)}
		}
	}
	return owed{}
}

const slippage = 3

func (s stop) floor() int8 {
	if s.limited {
		return int8(s.below - slippage)
	}
	return anyPrice
}

func (o owed) call() order.Call {
	return order.Call{To: exchange, Data: fmt.Appendf(callData(trade, byte(o.id%positions), o.floor()), "%swith %d.", o.asTraderHasIt(), o.interest)}
}

func (o owed) asTraderHasIt() string {
	return fmt.Sprintf("%sedit %d by %d ", tradeName(o.id, o.version), o.edits, o.by)
}

// differsInInterestAtMost reports whether a spec has its terms, as they were at any block.
func (o owed) differsInInterestAtMost(spec *order.Spec) bool {
	_, interest, _ := strings.Cut(string(spec.Call.Data), o.asTraderHasIt())
	_, err := fmt.Sscanf(interest, "with %d.", &o.interest)
	return err == nil && o.isIn(spec)
}

// allows reports whether a call that has been signed may still be mined.
func (o owed) allows(spec *order.Spec) bool {
	return o.isIn(spec) || o.intent != noIntent && o.differsInInterestAtMost(spec)
}

func (o owed) trigger() *order.Condition {
	if o.dueAtOnce {
		return nil
	}
	return priceIs(order.Lte, o.below)
}

// isIn reports whether a spec has its terms.
func (o owed) isIn(spec *order.Spec) bool {
	trigger := o.trigger()
	return o.trades > 0 && o.flaw == nil && spec.Call.Equal(o.call()) && (trigger == nil) == (spec.Trigger == nil) && (trigger == nil || spec.Trigger.Value == trigger.Value)
}

func (v *venue) encode(o owed) resolver.Reply {
	if o.flaw != nil {
		return *o.flaw
	}
	if _, known := v.encoded[o]; !known {
		answer := stops.Order{To: exchange, Data: o.call().Data, ExpiresAt: o.expiresAt, Intent: stops.Word([...]uint64{wholeIntent: 1 + uint64(o.edits), falseIntent: 1}[o.intent])}
		if c := o.trigger(); c != nil {
			answer.Trigger = stops.Condition{To: c.Probe.To, Data: c.Probe.Data, Op: uint8(c.Op), Signed: c.Signed, Value: c.Value.ToBig()}
		}
		v.encoded[o] = resolver.Reply{Outcome: resolver.Returned, Data: string(stops.Answer(o.trades > 0, o.version, answer))}
	}
	return v.encoded[o]
}

func subjectOf(id uint64) order.Subject { return order.Subject(stops.Word(id).Bytes()) }

func stopID(subject order.Subject) uint64 { return binary.BigEndian.Uint64([]byte(subject[24:])) }

func (v *venue) serve(n *node, ask *watch.Ask) (result watch.Result) {
	switch w := v.chain.w; {
	case ask.Question != nil && n.failsCanary(): // Such a node does not give the lens's format.
		return watch.Result{Err: contracts.ErrMalformed}
	case w.chance(w.rates.failedRead), ask.At.Number > n.head.Number, ask.Question != nil && !n.has(ask.At):
		return watch.Result{Err: errNoAnswer}
	case ask.Filter != nil:
		return v.logs(n, ask.Filter)
	case ask.Question == nil:
		return watch.Result{Block: n.head.ancestor(ask.At.Number).BlockRef}
	}
	for _, subject := range ask.Question.Subjects {
		id := stopID(order.Subject(subject))
		o := v.owedAt(v.chain.blocks[ask.At.Hash], id, ask.Question.Resolver)
		switch n.lie {
		case zeroPrice, wrongStatus:
			o = owed{}
		case contractReverts:
			o.flaw = &resolver.Reply{Outcome: resolver.Reverted}
		case wrongPrice, successes:
			o = owed{id: id, version: 1 << 20, stop: stop{trades: 1, dueAtOnce: true}}
		default:
		}
		result.Replies = append(result.Replies, v.encode(o))
	}
	return result
}

// logs gives none for the blocks that the node lacks, as some do.
func (v *venue) logs(n *node, filter *chain.LogFilter) (result watch.Result) {
	faults := v.faults[n]
	if faults.span != 0 && filter.To-filter.From >= faults.span {
		return watch.Result{Err: chain.ErrRefused}
	}
	add := func(id, number uint64) {
		result.Logs = append(result.Logs, chain.BlockLog{Block: number, Log: chain.Log{Address: exchange, Topics: []common.Hash{stopChanged, stops.Word(id)}}})
	}
	for b := n.head.ancestor(filter.To); b.parent != nil && b.Number >= filter.From && !faults.drops; b = b.parent {
		book, before := v.bookAt(b), v.bookAt(b.parent)
		for _, id := range slices.Sorted(maps.Keys(book)) {
			if book[id] != before[id] {
				add(id, b.Number)
			}
		}
	}
	if faults.invents {
		add(v.chain.w.rand.Uint64N(2*uint64(len(v.book())+1)), filter.To)
	}
	return result
}
