package contracts

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

const (
	// MaxUpdates is the most that a carrier may have.
	MaxUpdates = 32
	// MaxConditions is the most conditions that a member may have, and the most postconditions.
	MaxConditions = 128
	// ofUpdate is added to the index in an update's record.
	ofUpdate     = 128
	selectorSize = 4
)

var carrySelector = crypto.Keccak256([]byte("carry()"))[:selectorSize]

// Ticket is one bit in the guard, which a success uses up for good. The zero Ticket is none.
// 256 consecutive numbers of a series share a storage slot.
type Ticket struct {
	Series uint64
	Number uint32
}

func (t Ticket) appendTo(data []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(data, t.Series), t.Number)
}

// Mark names a member's order. The guard only repeats it.
type Mark [52]byte

// Accepts says how a condition's word may compare with its bound.
type Accepts uint8

// The bits of Accepts. With Signed, both are in two's complement.
const (
	Less Accepts = 1 << iota
	Equal
	Greater
	Signed
)

// Condition compares one word of a view with a bound.
type Condition struct {
	Call
	Word    uint32
	Accepts Accepts
	Bound   uint256.Int
}

// Member is one try of one order.
type Member struct {
	Mark Mark
	// A success uses Ticket and Set. The member is skipped if either is used, or if Prerequisite is not.
	Ticket, Set, Prerequisite Ticket
	// Until is the last timestamp of a block in which the member may run.
	Until uint64
	// Needs has a bit for each of the carrier's updates that must succeed first.
	Needs      uint32
	Conditions []Condition
	Call       Call
	Value      uint256.Int
	// Postconditions undo the call unless they all hold after it.
	Postconditions []Condition
}

// Carrier is one transaction to the guard.
type Carrier struct {
	// Opened puts the opener ahead of its members.
	Opened bool
	// Reserve is the gas that each call must leave. ReserveFor gives it.
	Reserve uint64
	Updates []Update
	Members []Member
}

// ReserveFor returns a carrier's reserve on a chain where filling a storage slot costs this much gas.
func ReserveFor(newSlot uint64) uint64 {
	const recordsAndRefund = 30_000
	return 2*newSlot + recordsAndRefund
}

// Need adds an update, unless the carrier has an equal one. It returns that one's bit, for a member's Needs.
func (c *Carrier) Need(update Update) uint32 {
	i := slices.IndexFunc(c.Updates, update.Equal)
	if i < 0 {
		i, c.Updates = len(c.Updates), append(c.Updates, update)
	}
	return 1 << i
}

// Value is what the carrier's transaction must send. The guard returns what it does not pay.
func (c *Carrier) Value() (sum uint256.Int) {
	for i := range c.Updates {
		sum.Add(&sum, &c.Updates[i].Value)
	}
	for i := range c.Members {
		sum.Add(&sum, &c.Members[i].Value)
	}
	return sum
}

// Encode returns the carrier's calldata. Equal carriers give equal bytes.
func (c *Carrier) Encode() ([]byte, error) {
	size, calls := CarrierBytes, 0
	for i := range c.Members {
		size, calls = size+c.Members[i].Size(), calls+len(c.Members[i].Conditions)
	}
	p := packer{data: append(make([]byte, 0, min(size, MaxInput)), carrySelector...), views: make(map[string]int, calls)}
	if len(c.Updates) > MaxUpdates {
		p.refuse("the number of updates", len(c.Updates))
	}
	p.number("the reserve", c.Reserve, 3)
	var places []int
	p.section(func() { places = c.share(&p) })
	p.section(func() {
		for i := range c.Updates {
			p.value(&c.Updates[i].Value)
			p.call(&c.Updates[i].Call)
		}
	})
	if c.Opened {
		p.data = append(p.data, opener[:]...)
	}
	for i := range c.Members {
		m := &c.Members[i]
		if uint64(m.Needs)>>len(c.Updates) != 0 {
			p.refuse("a member's set of updates", m.Needs)
		}
		p.section(func() { places = p.member(m, places) })
	}
	if 2*len(p.data) < cap(p.data) { // Its members share much, and the result may be kept for long.
		p.data = slices.Clone(p.data)
	}
	return slices.Clip(p.data), p.err
}

// share writes the shared bytes, and returns the place of each condition's call in them.
func (c *Carrier) share(p *packer) (places []int) {
	for i := range c.Updates {
		p.share(&c.Updates[i].Call)
	}
	for i := range c.Members {
		m := &c.Members[i]
		p.share(&m.Call)
		for _, conditions := range [][]Condition{m.Conditions, m.Postconditions} {
			for j := range conditions {
				places = append(places, p.shareView(&conditions[j].Call))
			}
		}
	}
	return places
}

// shareView writes a whole call, unless an equal one is there, and returns its place.
func (p *packer) shareView(c *Call) int {
	p.share(c)
	place := len(p.data)
	p.call(c)
	if earlier, shared := p.views[string(p.data[place:])]; shared {
		p.data = p.data[:place]
		return earlier
	}
	p.views[string(p.data[place:])] = place
	return place
}

// short writes a big-endian number behind its size, without leading zeros.
func (p *packer) short(number []byte) {
	number = bytes.TrimLeft(number, "\x00")
	p.data = append(append(p.data, byte(len(number))), number...)
}

// member takes the places of its conditions' calls from the front of places, and returns the rest.
func (p *packer) member(m *Member, places []int) []int {
	p.data = m.Ticket.appendTo(append(p.data, m.Mark[:]...))
	p.number("a member's time", m.Until, 5)
	p.number("the number of conditions", uint64(len(m.Conditions)), 1)
	p.short(binary.BigEndian.AppendUint32(m.Set.appendTo(m.Prerequisite.appendTo(make([]byte, 0, wordSize))), m.Needs))
	places = p.conditions(m.Conditions, places)
	value := p.wei(&m.Value)
	p.short(value[:])
	p.call(&m.Call)
	return p.conditions(m.Postconditions, places)
}

func (p *packer) conditions(conditions []Condition, places []int) []int {
	if len(conditions) > MaxConditions {
		p.refuse("the number of conditions", len(conditions))
	}
	for i := range conditions {
		c := &conditions[i]
		p.number("the place of a condition's call", uint64(places[i]), 3)
		p.number("a condition's word", uint64(c.Word), 2)
		bound := c.Bound.Bytes32()
		p.data = append(p.data, byte(c.Accepts))
		p.short(bound[:])
	}
	return places[len(conditions):]
}

// Report is the guard's record of one member or update.
type Report struct {
	Result
	// Index is the place of an update in its carrier, or of the condition that stopped a member.
	Index int
	// Mark is nil for an update.
	Mark *Mark
	// Logs are those that its call emitted. They are known only from a receipt.
	Logs []*types.Log
}

func cutReport(records []byte) (report Report, rest []byte, err error) {
	result, index, rest, err := cutRecord(records)
	switch {
	case err != nil:
		return Report{}, nil, err
	case index >= ofUpdate:
		return Report{Result: result, Index: int(index - ofUpdate)}, rest, nil
	case len(result.Data) < len(Mark{}):
		return Report{}, nil, ErrMalformed
	}
	mark := Mark(result.Data)
	result.Data = result.Data[len(mark):]
	return Report{Result: result, Index: int(index), Mark: &mark}, rest, nil
}

// ReportsOfCall reads what a simulation of a carrier returned.
func ReportsOfCall(returned []byte) (reports []Report, err error) {
	for returned = returned[openingSize(returned):]; len(returned) > 0; {
		var report Report
		if report, returned, err = cutReport(returned); err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	return reports, nil
}

// isPayment reports whether a log is the chain's own note of a value or a fee that from has paid. Chains log those under
// EIP-7708's address or a reserved one, and their last topics are the payer and the payee.
func isPayment(log *types.Log, from common.Address) bool {
	const reservedBits = 16
	payer := len(log.Topics) - 2
	byChain := log.Address == params.SystemAddress || log.Address.Big().BitLen() <= reservedBits
	return byChain && payer > 0 && log.Topics[payer] == common.BytesToHash(from[:])
}

// ReportsOfLogs reads the receipt of a carrier that a keeper has sent. Only the guard can log under its address.
// What comes before the opening record is no member's. A carrier of version 7 has none, so only the chain's known notes can be left out of it.
func ReportsOfLogs(guard, keeper common.Address, logs []*types.Log) (reports []Report, err error) {
	for len(logs) > 0 && isPayment(logs[0], keeper) { // It is the whole carrier's.
		logs = logs[1:]
	}
	var own []*types.Log
	for _, log := range logs {
		if log.Address != guard || len(log.Topics) > 0 {
			own = append(own, log)
			continue
		}
		if reports == nil && len(log.Data) > 0 && openingSize(log.Data) == len(log.Data) {
			own = nil
			continue
		}
		report, rest, err := cutReport(log.Data)
		if err != nil || len(rest) > 0 {
			return nil, ErrMalformed
		}
		report.Logs, own = own, nil
		reports = append(reports, report)
	}
	return reports, nil
}

// MemberReports returns one report for each member, with those that were not reached, unless the reports are of another carrier.
func (c *Carrier) MemberReports(reports []Report) ([]Report, error) {
	members := slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return r.Mark == nil })
	stopped := len(members) > 0 && members[len(members)-1].Outcome == NotReached
	if stopped && c.Opened && *members[0].Mark == (Mark{}) && len(members) == 1 { // The gas ran out before the opener.
		members = nil
	}
	if len(members) > len(c.Members) || len(members) < len(c.Members) && !stopped {
		return nil, ErrMalformed
	}
	for i := range c.Members {
		mark := c.Members[i].Mark
		if i == len(members) {
			members = append(members, Report{Result: Result{Outcome: NotReached}, Mark: &mark})
		} else if *members[i].Mark != mark {
			return nil, ErrMalformed
		}
	}
	return members, nil
}
