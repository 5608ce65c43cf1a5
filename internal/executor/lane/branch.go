package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// That a stop has fired, or that a prerequisite has succeeded, is the store's word, and holds only on the branch that it has
// followed. A lane sees a reorg several round trips sooner. So it takes that word only for a block that is on the same branch.

// headsKept bounds how far apart two blocks may be and still be compared.
const headsKept = 128

// historyRest is how long a chain that gave no link is not asked for one.
const historyRest = 2 * time.Second

// lineage holds the latest heads, for their parents.
type lineage []chain.Head

// kinship is what is known of two blocks.
type kinship uint8

const (
	// unlinked means that the lane did not see a block between them.
	unlinked kinship = iota
	sameBranch
	forked
)

func (g *lineage) note(head *chain.Head) {
	if g.find(head.BlockRef) == nil {
		*g = append((*g)[max(len(*g)+1-headsKept, 0):], *head)
	}
}

func (g *lineage) find(ref order.BlockRef) *chain.Head {
	for i := range slices.Backward(*g) {
		if (*g)[i].BlockRef == ref {
			return &(*g)[i]
		}
	}
	return nil
}

func (g *lineage) relate(a, b order.BlockRef) kinship {
	if a.Number < b.Number {
		a, b = b, a
	}
	for a.Number > b.Number {
		head := g.find(a)
		if head == nil {
			// A head with that number and another hash shows that the chain has changed branch.
			if slices.ContainsFunc(*g, func(h chain.Head) bool { return h.Number == a.Number }) {
				return forked
			}
			return unlinked
		}
		a = order.BlockRef{Number: a.Number - 1, Hash: head.Parent}
	}
	if a != b {
		return forked
	}
	return sameBranch
}

func restsOnStore(o *order.Order) bool { return o.Spec.Trigger != nil || o.Dependency != order.Met }

// link is a question, in a job's plan, of whether its block descends from the store's cursor. The chain answers it where the lane has missed a head.
type link struct {
	to      order.BlockRef
	probes  []order.Probe
	answers []int
	holds   bool
}

// askLink asks for a link to the store's cursor, if the job's block has none. It reports whether it has asked.
func (l *Lane) askLink(j *job, cursor order.BlockRef) bool {
	if l.now < l.historyAt || cursor.Hash == (common.Hash{}) || cursor.Number >= j.head.Number || l.lineage.relate(j.head.BlockRef, cursor) != unlinked {
		return false
	}
	if k := &j.link; k.probes == nil {
		k.to, k.probes = cursor, chain.AncestorProbes(cursor.Number)
		for i := range k.probes {
			k.answers = append(k.answers, j.plan.Probe(&k.probes[i]))
		}
	}
	return true
}

// noteLink takes a job's answers. If the link does not hold, checks do without for a while, and so read their triggers again.
func (l *Lane) noteLink(j *job, answers []chain.Answer) {
	k := &j.link
	for i, at := range k.answers {
		word, _ := k.probes[i].Read(answers[at].Data)
		k.holds = k.holds || answers[at].Status == chain.Answered && !answers[at].Short && word.Bytes32() == k.to.Hash
	}
	if k.probes != nil && !k.holds {
		l.historyAt = l.now + historyRest
	}
}

// followed reports whether the store's word on a slot holds at a job's block. A link is to the cursor as of which the job took that word.
// No reorg can remove what is final.
func (l *Lane) followed(s *openSlot, j *job) bool {
	kin := l.lineage.relate(j.head.BlockRef, l.chain.Cursor)
	return kin == sameBranch || kin == unlinked && (s.Order.Attempts[0].Checked.Number <= l.final || j.link.holds)
}

// stillOnBranch reports whether a call that rests on the store's word may go out on its last check. Where the lane
// has missed a block, that check is good for one send, since a fast chain may never stand still for long enough.
func (l *Lane) stillOnBranch(s *openSlot) bool {
	if !restsOnStore(s.Order) {
		return true
	}
	kin := l.lineage.relate(l.head.BlockRef, s.checkedOn)
	if l.chain.Cursor.Number >= s.checkedOn.Number && l.lineage.relate(l.chain.Cursor, s.checkedOn) == forked {
		return false
	}
	return kin == sameBranch || kin == unlinked && s.offeredAt < s.checkedAt
}

// followsPrerequisite reports whether a job's block is on the branch on which an unsigned order's prerequisite,
// and the earlier exclusive orders of its tag, have succeeded.
func (l *Lane) followsPrerequisite(item *wire.Item, work *wire.Work, j *job) bool {
	return len(item.After) == 0 || j.link.holds ||
		l.lineage.relate(j.head.BlockRef, cmp.Or(work.Cursor, l.chain.Cursor)) == sameBranch
}
