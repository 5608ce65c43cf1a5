// Package carried reads a carrier's calldata and the guard's records, for the lab's judges. It follows the formats at the top of
// Guard.sol and Calls.sol, and shares nothing with package contracts, which writes them.
package carried

import (
	"bytes"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// Selector returns the first four bytes of a call of the function with this signature.
func Selector(signature string) []byte { return crypto.Keccak256([]byte(signature))[:4] }

var carry = Selector("carry()")

// opener is a member without a ticket, which only has the guard log a record.
var opener = append([]byte{0, 0, 71}, make([]byte, 71)...)

// ErrMalformed means that bytes are not in the guard's format.
var ErrMalformed = errors.New("not in the guard's format")

type (
	// Ticket is one bit of a guard. Zero is none.
	Ticket [12]byte
	// Mark names a member's order, to whoever has the cluster's secret.
	Mark [52]byte
)

// Call is one call that the guard makes. Data includes its tail.
type Call struct {
	To    common.Address
	Gas   uint64
	Value common.Hash
	Data  []byte
}

// Condition compares one word of a view with a bound.
type Condition struct {
	Call
	Word                         uint64
	Less, Equal, Greater, Signed bool
	Bound                        common.Hash
}

// Op returns the API's name for the comparison, or "" if it has none.
func (c *Condition) Op() string {
	return map[[3]bool]string{
		{true, false, false}: "lt", {true, true, false}: "lte", {false, true, false}: "eq",
		{true, false, true}: "ne", {false, true, true}: "gte", {false, false, true}: "gt",
	}[[3]bool{c.Less, c.Equal, c.Greater}]
}

// Accepts reports whether the condition holds of a word.
func (c *Condition) Accepts(word common.Hash) bool {
	bound := c.Bound
	if c.Signed {
		word[0] ^= 0x80
		bound[0] ^= 0x80
	}
	return [...]bool{c.Less, c.Equal, c.Greater}[word.Cmp(bound)+1]
}

// Member is one try of one order.
type Member struct {
	Mark                      Mark
	Ticket, Set, Prerequisite Ticket
	// Until is the last timestamp at which it may run, and Needs has a bit for each update that must succeed first.
	Until, Needs               uint64
	Call                       Call
	Conditions, Postconditions []Condition
}

var used = crypto.Keccak256([]byte("used(uint256)"))[:4]

// Ticket returns the ticket that a condition needs a guard to have used, if that is what it does.
func (c *Condition) Ticket(guard common.Address) (ticket Ticket, ok bool) {
	argument, calls := bytes.CutPrefix(c.Data, slices.Concat(used, make([]byte, common.HashLength-len(ticket))))
	if c.To != guard || !calls || len(argument) != len(ticket) || c.Word != 0 || c.Accepts(common.Hash{}) || !c.Accepts(common.Hash{31: 1}) {
		return ticket, false
	}
	return Ticket(argument), true
}

// Split parts a member's conditions into its client's, and a last one on a second prerequisite, whose ticket may be zero.
func (m *Member) Split(guard common.Address) (own []Condition, second Ticket) {
	if last := len(m.Conditions) - 1; last >= 0 {
		if ticket, ok := m.Conditions[last].Ticket(guard); ok {
			return m.Conditions[:last], ticket
		}
	}
	return m.Conditions, second
}

// Carrier is one call of a guard's carry.
type Carrier struct {
	// Opened means that it has the guard begin with a record of no member.
	Opened  bool
	Reserve uint64
	Updates []Call
	Members []Member
}

// IsCarrier reports whether calldata calls carry.
func IsCarrier(data []byte) bool { return bytes.HasPrefix(data, carry) }

// Decode reads a carrier's calldata. The result may point into it.
func Decode(data []byte) (*Carrier, error) {
	if !IsCarrier(data) {
		return nil, ErrMalformed
	}
	r := &reader{whole: data, rest: data[len(carry):], short: new(bool)}
	c := &Carrier{Reserve: r.number(3)}
	r.section() // Calls name their parts of the shared bytes by place.
	for updates := r.section(); len(updates.rest) > 0; {
		c.Updates = append(c.Updates, updates.paidCall(common.BytesToHash(updates.take(16))))
	}
	r.rest, c.Opened = bytes.CutPrefix(r.rest, opener)
	for len(r.rest) > 0 {
		c.Members = append(c.Members, r.section().member())
	}
	if *r.short {
		return nil, ErrMalformed
	}
	return c, nil
}

// reader takes fields from rest, which is a part of whole. It sets short, and gives zeros, for one that is not there.
type reader struct {
	whole, rest []byte
	short       *bool
}

func (r *reader) take(size uint64) []byte {
	if size > uint64(len(r.rest)) {
		*r.short, r.rest = true, nil
		return make([]byte, size)
	}
	taken := r.rest[:size:size]
	r.rest = r.rest[size:]
	return taken
}

func (r *reader) number(size uint64) (n uint64) {
	for _, b := range r.take(size) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (r *reader) section() *reader { return &reader{r.whole, r.take(r.number(3)), r.short} }

func (r *reader) call() Call {
	c := Call{To: common.Address(r.take(common.AddressLength)), Gas: r.number(4)}
	size, tailAt, tailSize := r.number(3), r.number(3), r.number(2)
	c.Data = r.take(size)
	if tailSize > 0 {
		c.Data = slices.Concat(c.Data, r.at(tailAt).take(tailSize))
	}
	return c
}

func (r *reader) at(place uint64) *reader {
	there := &reader{r.whole, r.whole, r.short}
	there.take(place)
	return there
}

// starred reads a number that begins with its size.
func (r *reader) starred() common.Hash {
	size := r.number(1)
	*r.short = *r.short || size > common.HashLength
	return common.BytesToHash(r.take(size))
}

func (r *reader) paidCall(value common.Hash) Call {
	c := r.call()
	c.Value = value
	return c
}

func (r *reader) condition() Condition {
	c := Condition{Call: r.at(r.number(3)).call(), Word: r.number(2)}
	accepts := r.number(1)
	c.Less, c.Equal, c.Greater, c.Signed = accepts&1 != 0, accepts&2 != 0, accepts&4 != 0, accepts&8 != 0
	c.Bound = r.starred()
	return c
}

func (r *reader) ticket() Ticket { return Ticket(r.take(uint64(len(Ticket{})))) }
func (r *reader) mark() Mark     { return Mark(r.take(uint64(len(Mark{})))) }

func (r *reader) member() Member {
	m := Member{Mark: r.mark(), Ticket: r.ticket(), Until: r.number(5)}
	count := r.number(1)
	ties := &reader{rest: r.starred().Bytes(), short: r.short}
	if ties.number(4) != 0 {
		*r.short = true
	}
	m.Prerequisite, m.Set, m.Needs = ties.ticket(), ties.ticket(), ties.number(4)
	for range count {
		m.Conditions = append(m.Conditions, r.condition())
	}
	m.Call = r.paidCall(r.starred())
	for len(r.rest) > 0 {
		m.Postconditions = append(m.Postconditions, r.condition())
	}
	return m
}
