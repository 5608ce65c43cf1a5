package ledger

import (
	"cmp"
	"slices"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A mined transaction that has our mark, and that the journal lacks, was signed in a history that is lost. Its mark stands for
// its key, its revision and its oco set, but cannot be turned back into them. So once its block is final the ledger keeps it
// for ever, and looks it up whenever it meets a key. That waits until the recovery has ended, when no more can be mined.

// tableRan holds a key's mark → its lost calls, one after another, and a set's mark → the call that won it.
const tableRan = 'h'

func ranKey(mark order.KeyMark) string { return string(append([]byte{tableRan, 'k'}, mark[:]...)) }
func wonKey(mark order.SetMark) string { return string(append([]byte{tableRan, 's'}, mark[:]...)) }

// cachedCalls is a row of that table which no saved checkpoint holds as it is.
type cachedCalls struct {
	calls      []lostCall
	checkpoint uint64
}

func (l *Ledger) lostCalls(row string) (calls []lostCall) {
	if cached := l.ran[row]; cached != nil {
		return slices.Clone(cached.calls)
	}
	for value := l.disk.Get([]byte(row)); len(value) > 0; {
		var call lostCall
		value = mustDecode(value, &call)
		calls = append(calls, call)
	}
	return calls
}

func (l *Ledger) putLostCalls(row string, calls []lostCall) {
	l.ran[row] = &cachedCalls{calls: calls, checkpoint: l.checkpoints + 1}
}

func (cp *Checkpoint) takeLostCalls(rows map[string]*cachedCalls) {
	for row, cached := range rows {
		value := []byte{}
		for i := range cached.calls {
			value = encode(value, &cached.calls[i])
		}
		cp.set([]byte(row), value)
	}
}

// rows returns those that list a call.
func (call *lostCall) rows() []string {
	if call.isNoop() {
		return []string{noopsKey(call.Name.Key)}
	}
	if call.Name.Set == (order.SetMark{}) || !call.Tx.succeeded() {
		return []string{ranKey(call.Name.Key)}
	}
	return []string{ranKey(call.Name.Key), wonKey(call.Name.Set)}
}

func (call *lostCall) is(other lostCall) bool {
	return call.Tx.Inclusion.Hash == other.Tx.Inclusion.Hash
}

// openMark returns what a transaction's mark names, or nil unless this cluster sealed it for that slot and call.
func (l *Ledger) openMark(ln *lane, tx *wire.Transaction) *order.Name {
	if l.version < 6 || tx == nil {
		return nil
	}
	name, ours := l.MarkSecret().Open(tx.Mark, order.Slot{Lane: ln.ID, Nonce: tx.Nonce}, tx.Call)
	if !ours {
		return nil
	}
	return &name
}

// noteLostCall adds one to the newest block, with which a reorg takes it away.
func (l *Ledger) noteLostCall(c *chain, call lostCall) {
	call.Since8 = l.givesNewTerms()
	b := c.changed(c.newest())
	b.Lost = append(b.Lost, call)
	if b.Ref.Number <= c.Final {
		l.keepLostCalls([]lostCall{call})
	}
}

// keepLostCalls takes those of a block that has become final.
func (l *Ledger) keepLostCalls(calls []lostCall) {
	for _, call := range calls {
		for _, row := range call.rows() {
			l.putLostCalls(row, append(slices.DeleteFunc(l.lostCalls(row), call.is), call))
		}
		if !call.isNoop() {
			l.recovery.Marked++
		}
		l.meta.LostCalls++
	}
}

// undoLostCalls takes the reorg of a block. If it was final, each of its calls holds what it may yet run, until its nonce is final again.
func (l *Ledger) undoLostCalls(c *chain, b *block) {
	for _, call := range b.Lost {
		if !slices.ContainsFunc(l.lostCalls(call.rows()[0]), call.is) {
			continue
		}
		for _, row := range call.rows() {
			l.putLostCalls(row, slices.DeleteFunc(l.lostCalls(row), call.is))
		}
		if call.Tx.Undone = true; !call.isNoop() {
			c.setOutside(call.Tx.Inclusion.Hash, &call.Tx)
		}
	}
}

// awaitsMarked reports whether a block that is not final yet has a lost call.
func (l *Ledger) awaitsMarked() bool {
	return slices.ContainsFunc(l.sortedChains(), func(c *chain) bool {
		return slices.ContainsFunc(c.unfinal(), func(b block) bool { return len(b.Lost) > 0 })
	})
}

// LostHistory returns what has shown that the shard has gone back in time, if no recovery has begun since, or else "".
func (l *Ledger) LostHistory() string {
	var first cause
	for _, c := range l.chains {
		if c.LostHistory != none && (first == none || c.ID < first.Chain) {
			first = c.LostHistory
		}
	}
	return first.String()
}

// callsOf returns the lost calls that ran a key, in the order in which they became final.
func (l *Ledger) callsOf(key string) []lostCall {
	if l.meta.LostCalls == 0 {
		return nil
	}
	return l.lostCalls(ranKey(l.MarkSecret().Key(key)))
}

// successOf returns the lost call with which a key succeeded, or nil.
func (l *Ledger) successOf(key string) *lostCall {
	calls := l.callsOf(key)
	if i := slices.IndexFunc(calls, func(call lostCall) bool { return call.Tx.succeeded() }); i >= 0 {
		return &calls[i]
	}
	return nil
}

// mayAdopt reports whether an order, which may be nil, has not run and has no try that can.
func mayAdopt(o *order.Order) bool {
	return o == nil || !callRan(o) && (o.Ended() || !o.HasSlot() && !o.HasOpenTry())
}

// MayLookUp reports whether a key must be looked up before it is read: a lost history has run some, or may yet be found to have.
func (l *Ledger) MayLookUp() bool { return l.meta.LostCalls > 0 || l.Recovering() && l.Version() >= 6 }

// HasLostCalls reports whether a lost history has run a key.
func (l *Ledger) HasLostCalls(key string) bool { return len(l.callsOf(key)) > 0 }

// lookUp confirms a key that succeeded in a lost history. It returns the order if it has ended it, or else nil.
func (l *Ledger) lookUp(key string) *order.Order {
	success := l.successOf(key)
	if success == nil || l.Recovering() || !mayAdopt(l.newest(key)) {
		return nil
	}
	return l.endAsLost(key, success, nil)
}

// lookUpFor is lookUp for an order that is about to go on, or to end, under some terms. Only those tell how many reverts it may have.
// It also looks up what the order depends on.
func (l *Ledger) lookUpFor(terms *order.Spec) *order.Order {
	if l.meta.LostCalls == 0 || l.Recovering() {
		return nil
	}
	calls, saved := l.callsOf(terms.Key), l.newest(terms.Key)
	if len(calls) > 0 && mayAdopt(saved) {
		if success := l.successOf(terms.Key); success != nil {
			return l.endAsLost(terms.Key, success, terms)
		}
		if saved != nil && saved.Spec.Revision >= terms.Revision && !saved.CancelledInAdvance() {
			terms = saved.Spec
		}
		if last := l.lastLostTry(calls, saved, terms); last != nil && (saved == nil || saved.Shrunk == nil) { // That has lost its terms, and has failed already.
			return l.endAsLost(terms.Key, last, terms)
		}
	}
	if terms.After != "" {
		l.lookUp(terms.After)
	}
	if terms.OCO != "" && !l.group(ocoGroup(terms)).Won && len(l.lostCalls(wonKey(l.MarkSecret().Set(terms)))) > 0 {
		l.putGroup(ocoGroup(terms), group{Won: true})
	}
	return nil
}

// countsAsRevert is Try.CountsAsRevert.
func (call *lostCall) countsAsRevert() bool { return call.Tx.Inclusion.RanInVain() && !call.Behind }

// lastLostTry returns the one of a key's lost calls, which took no effect, that leaves it no further try under some terms, or nil. saved may be nil.
func (l *Ledger) lastLostTry(calls []lostCall, saved *order.Order, terms *order.Spec) (last *lostCall) {
	reverts := 0
	if saved != nil {
		reverts = saved.Reverts() - amends(saved).LostReverts
	}
	for i := range calls {
		call := &calls[i]
		if call.countsAsRevert() {
			reverts++
		}
		// A guarded order takes a revision beside an open try, and the fate of an earlier revision does not end a later one.
		revisedSince := l.version >= sumsTriesFrom && call.Tx.Inclusion.Record != nil && call.Name.Revision < terms.Revision
		if call.countsAsRevert() && reverts > terms.Retries() && !revisedSince || terms.Once && call.Name.Revision == terms.Revision {
			last = call
		}
	}
	return last
}

// countLostReverts edits an order that goes on, so that its lost calls count against its limits as earlier tries do.
func (l *Ledger) countLostReverts(o *order.Order) {
	calls, paid := l.callsOf(o.Spec.Key), l.lostPaid(o.Spec.Key, nil)
	if len(calls) == 0 && paid.IsZero() {
		return
	}
	amend(o, func(a *order.Amends) {
		a.LostReverts, a.LostFees, a.LostPaid = 0, uint256.Int{}, paid
		for i := range calls {
			if calls[i].countsAsRevert() {
				a.LostReverts++
			}
			a.LostFees.Add(&a.LostFees, calls[i].Tx.Inclusion.Spent(!calls[i].Behind, l.paysSkips(o), o.Spec.CountsOverhead))
		}
	})
}

// ranAs reports whether a lost call was signed for a spec, as far as its mark and its bytes show.
func (l *Ledger) ranAs(call *lostCall, spec *order.Spec) bool {
	tx := &call.Tx
	return spec.ChainID == tx.Slot.Lane.ChainID && spec.Makes(tx.Call, tx.Start) && l.MarkSecret().Name(spec) == call.Name
}

// endAsLost ends a key as a lost call did. Unless the saved spec, the kept or the offered one is the revision that ran, the order shows no call until that is submitted.
func (l *Ledger) endAsLost(key string, call *lostCall, offered *order.Spec) *order.Order {
	tx, saved := &call.Tx, l.newest(key)
	adoption := &order.Adoption{By: byRecovery, Slot: tx.Slot, Call: tx.Call, Start: tx.Start, Indexed: true, Listed: true, Marked: true}
	adoption.Shared = tx.Inclusion.Record != nil && l.version >= sumsTriesFrom
	var spec *order.Spec
	key = order.FirstKey(key)
	switch {
	case saved != nil && (l.ranAs(call, saved.Spec) || saved.HasSlot()): // The journal rebuilds a slot's bytes from the spec.
		spec = saved.Spec
	case amends(saved).Kept != nil && l.ranAs(call, amends(saved).Kept):
		spec = amends(saved).Kept
	case offered != nil && l.ranAs(call, offered) && (saved == nil || saved.Spec.Key == offered.Key):
		spec = offered
	case saved != nil:
		key = saved.Spec.Key
	}
	adoption.Bare = spec == nil
	spec = cmp.Or(spec, &order.Spec{Key: key, ChainID: tx.Slot.Lane.ChainID, Revision: call.Name.Revision})
	return l.endAs(saved, spec, adoption, tx, l.ranBeforePrerequisite(spec, tx))
}

// ranBeforePrerequisite reports whether a lost call ran although the order that its spec was to follow had not succeeded.
func (l *Ledger) ranBeforePrerequisite(spec *order.Spec, tx *Outside) bool {
	if spec.After == "" {
		return false
	}
	if before := l.successOf(spec.After); before != nil {
		return l.mustFollow(before.Tx.Slot, before.Tx.Inclusion.Block, tx)
	}
	return l.ranFirst(spec, tx)
}

// repeatLost answers the submission of a key that ended as a lost call, whose mark says which revision ran.
func (l *Ledger) repeatLost(saved *order.Order, spec *order.Spec) wire.Result {
	adoption := *saved.Adoption
	ran := func(call lostCall) bool {
		return call.Tx.Inclusion.Hash == saved.Inclusion.Hash && l.ranAs(&call, spec)
	}
	if adoption.Bare && slices.ContainsFunc(l.callsOf(spec.Key), ran) {
		adoption.Bare = false
		saved = l.update(saved, func(o *order.Order) { o.Spec, o.Adoption = spec, &adoption })
	}
	return wire.Result{Status: l.compareSaved(saved, spec), Order: order.Redact(saved)}
}
