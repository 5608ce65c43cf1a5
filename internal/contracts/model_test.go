package contracts_test

import (
	"bytes"
	"flag"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var (
	seed     = flag.Uint64("seed", 1, "of the carriers that are held against the model")
	carriers = flag.Int("carriers", 150, "how many are held against it on each node")
)

const cells = 4

// state is all that the model knows of a chain. Cells are small signed numbers.
type state struct {
	cells [cells]int64
	used  map[contracts.Ticket]bool
	paid  int64
}

// deed is a call of the puppet: a trade, unless it fails.
type deed struct {
	cell          int
	amount, value int64
	fails         bool
}

// test is a condition on a cell.
type test struct {
	cell    int
	accepts contracts.Accepts
	bound   int64
}

func (c test) holds(s *state) bool {
	value := s.cells[c.cell]
	less := value < c.bound
	if c.accepts&contracts.Signed == 0 {
		less = uint64(value) < uint64(c.bound)
	}
	switch {
	case value == c.bound:
		return c.accepts&contracts.Equal != 0
	case less:
		return c.accepts&contracts.Less != 0
	}
	return c.accepts&contracts.Greater != 0
}

// try is a member, with what it means.
type try struct {
	contracts.Member
	deed          deed
	before, after []test
}

// forecast is the model's report. Its data is a false condition's word.
type forecast struct {
	outcome contracts.Outcome
	index   int
	data    []byte
}

func (s *state) do(d deed) bool {
	if !d.fails {
		s.cells[d.cell] += d.amount
		s.paid += d.value
	}
	return !d.fails
}

func (s *state) firstFalse(tests []test, outcome contracts.Outcome) (forecast, bool) {
	i := slices.IndexFunc(tests, func(c test) bool { return !c.holds(s) })
	if i < 0 {
		return forecast{}, false
	}
	return forecast{outcome, i, signedWord(s.cells[tests[i].cell])}, true
}

func (s *state) serve(t *try, updated func(needs uint32) bool) forecast {
	none := contracts.Ticket{}
	switch {
	case s.used[t.Ticket]:
		return forecast{outcome: contracts.TicketUsed}
	case t.Set != none && s.used[t.Set]:
		return forecast{outcome: contracts.SetWon}
	case t.Prerequisite != none && !s.used[t.Prerequisite]:
		return forecast{outcome: contracts.PrerequisiteUnmet}
	case t.Until != forever:
		return forecast{outcome: contracts.TimePassed}
	case !updated(t.Needs):
		return forecast{outcome: contracts.UpdateFailed}
	}
	if skip, found := s.firstFalse(t.before, contracts.ConditionFalse); found {
		return skip
	}
	next := *s
	if !next.do(t.deed) {
		return forecast{outcome: contracts.Reverted}
	}
	if undo, found := next.firstFalse(t.after, contracts.PostconditionFalse); found {
		return undo
	}
	*s = next
	s.used[t.Ticket], s.used[t.Set] = true, t.Set != none
	return forecast{outcome: contracts.Succeeded}
}

func (s *state) carry(updates []deed, tries []*try) (forecasts []forecast) {
	succeeded := map[int]bool{}
	updated := func(needs uint32) bool {
		all := true
		for i, update := range updates {
			if needs>>i&1 == 0 {
				continue
			}
			if _, tried := succeeded[i]; !tried {
				succeeded[i] = s.do(update)
			}
			all = all && succeeded[i]
		}
		return all
	}
	for _, t := range tries {
		forecasts = append(forecasts, s.serve(t, updated))
	}
	return forecasts
}

func signedWord(n int64) []byte {
	word, _ := uint256.FromBig(big.NewInt(n))
	return word.PaddedBytes(32)
}

// dealer draws carriers from few tickets and cells, so that members meet.
type dealer struct {
	*rig
	*rand.Rand
	model  state
	recent []contracts.Ticket
}

func (d *dealer) deed() (deed, contracts.Call) {
	drawn := deed{cell: d.IntN(cells), amount: d.Int64N(7) - 3, value: d.Int64N(3), fails: d.IntN(6) == 0}
	switch {
	case drawn.fails && d.IntN(2) == 0:
		return drawn, d.call("burn")
	case drawn.fails:
		return drawn, d.call("fail", drawn.cell, 0)
	}
	call := d.call("trade", drawn.cell, 0)
	if d.IntN(2) == 0 {
		call.Tail = signedWord(drawn.amount)
	} else {
		copy(call.Data[36:], signedWord(drawn.amount))
	}
	return drawn, call
}

func (d *dealer) tests() (tests []test, conditions []contracts.Condition) {
	for range max(d.IntN(5)-2, 0) {
		cell := d.IntN(cells)
		repeats := len(tests) > 0 && d.IntN(2) == 0
		if repeats {
			cell = tests[0].cell
		}
		c := test{cell, contracts.Accepts(d.IntN(16) | 1<<d.IntN(3)), []int64{0, d.model.cells[cell]}[d.IntN(2)] + d.Int64N(3) - 1}
		condition := contracts.Condition{Call: d.call("cells", cell), Accepts: c.accepts}
		condition.Bound.SetBytes(signedWord(c.bound))
		if cut := d.IntN(40); cut < len(condition.Data) {
			condition.Data, condition.Tail = condition.Data[:cut], condition.Data[cut:]
		}
		if repeats {
			condition.Call = conditions[0].Call
		}
		tests, conditions = append(tests, c), append(conditions, condition)
	}
	return tests, conditions
}

// anyTicket is often one of the last few. New ones lie at the edges of words, and differ in one field only.
func (d *dealer) anyTicket() contracts.Ticket {
	if len(d.recent) == 0 || d.IntN(3) > 0 {
		d.recent = append(d.recent, contracts.Ticket{Series: 1 << d.IntN(64), Number: uint32(1<<d.IntN(32) - d.IntN(2))})
		return d.recent[len(d.recent)-1]
	}
	return d.recent[len(d.recent)-1-d.IntN(min(len(d.recent), 8))]
}

func (d *dealer) try(updates int) *try {
	deed, call := d.deed()
	t := &try{Member: d.member(call), deed: deed}
	t.Value.SetUint64(uint64(deed.value))
	t.Ticket, t.Needs = d.anyTicket(), uint32(d.IntN(1<<updates)&d.IntN(1<<updates))
	t.before, t.Conditions = d.tests()
	t.after, t.Postconditions = d.tests()
	switch d.IntN(10) {
	case 0, 1, 2:
		t.Set = d.anyTicket()
	case 3, 4:
		t.Prerequisite = d.anyTicket()
	case 5:
		t.Until = 1
	}
	return t
}

func (d *dealer) play(seen map[contracts.Outcome]int) {
	c := carrierOf()
	var updates []deed
	for range d.IntN(4) {
		deed, call := d.deed()
		updates, c.Updates = append(updates, deed), append(c.Updates, contracts.Update{Call: call, Value: *uint256.NewInt(uint64(deed.value))})
	}
	var tries []*try
	for range 1 + d.IntN(12) {
		t := d.try(len(updates))
		tries, c.Members = append(tries, t), append(c.Members, t.Member)
	}
	simulated := must.Get(c.MemberReports(must.Get(d.simulate(c, ample))))
	all, _ := d.carry(c, ample)
	mined := must.Get(c.MemberReports(all))
	for i, want := range d.model.carry(updates, tries) {
		seen[want.outcome]++
		for _, got := range []contracts.Report{simulated[i], mined[i]} {
			if got.Outcome != want.outcome || got.Index != want.index || !bytes.Equal(got.Data, want.data) {
				d.Fatalf("seed %d: member %d is reported as %+v, and the model says %+v", *seed, i, got, want)
			}
		}
		traded := slices.ContainsFunc(mined[i].Logs, func(log *types.Log) bool { return log.Address == d.puppet })
		if traded != (want.outcome == contracts.Succeeded) {
			d.Fatalf("seed %d: member %d has outcome %d and logs %+v", *seed, i, want.outcome, mined[i].Logs)
		}
	}
}

func TestTheGuardDoesWhatItsModelDoes(t *testing.T) {
	onEachNode(t, func(r *rig) {
		d := &dealer{rig: r, Rand: rand.New(rand.NewPCG(*seed, 0)), model: state{used: map[contracts.Ticket]bool{}}}
		seen := map[contracts.Outcome]int{}
		for range *carriers {
			d.play(seen)
		}
		for cell, want := range d.model.cells {
			if got := r.cell(cell); got != want {
				r.Errorf("cell %d holds %d, and the model's %d", cell, got, want)
			}
		}
		for _, ticket := range d.recent {
			if r.used(ticket) != d.model.used[ticket] {
				r.Errorf("ticket %+v is used: %v", ticket, r.used(ticket))
			}
		}
		if r.balance(r.puppet).Int64() != d.model.paid || r.balance(r.guard).Sign() != 0 {
			r.Errorf("the venue has %v for %d, and the guard %v", r.balance(r.puppet), d.model.paid, r.balance(r.guard))
		}
		if len(seen) != 9 {
			r.Errorf("the only outcomes were %v", slices.Sorted(maps.Keys(seen)))
		}
	})
}
