package contracts

import (
	_ "embed" // for the bytecode
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

//go:embed lens.hex
var lensHex string

const (
	// MaxViews is the most views and updates that one reading may have.
	MaxViews = 1000
	// MaxWords is the most words that a view may ask for.
	MaxWords = MaxCopy / wordSize
)

// LensAddress is where a state override installs the lens, and so the sender that every view sees. It spells
// "Kestrel lens", and nobody can have its key.
var LensAddress = common.BytesToAddress([]byte("Kestrel lens"))

// LensCode returns the lens's runtime bytecode.
func LensCode() []byte { return code(lensHex) }

// View is a STATICCALL, of whose result Words words are wanted, from FirstWord on.
type View struct {
	Call
	FirstWord uint32
	Words     int
	// Rehearsal, unless nil, makes it a call with this value instead, whose effects are undone at once. It returns no words.
	Rehearsal *uint256.Int
}

// rehearsal stands for the number of words in one.
const rehearsal = 255

// Reading is one call of the lens. Its updates run first, and every view sees what they store.
// The lens's address must hold the sum of their values.
type Reading struct {
	Updates []Update
	Views   []View
}

// Encode returns the reading's calldata.
func (r *Reading) Encode() ([]byte, error) {
	var p packer
	if count := len(r.Updates) + len(r.Views); count > MaxViews {
		p.refuse("the number of views", count)
	}
	p.section(func() {
		for i := range r.Updates {
			p.share(&r.Updates[i].Call)
		}
		for i := range r.Views {
			p.share(&r.Views[i].Call)
		}
	})
	for i := range r.Updates {
		p.call(&r.Updates[i].Call)
		p.data = append(p.data, 0)
		p.value(&r.Updates[i].Value)
	}
	for i := range r.Views {
		v := &r.Views[i]
		if v.Rehearsal != nil {
			p.call(&v.Call)
			p.data = append(p.data, rehearsal)
			p.value(v.Rehearsal)
			continue
		}
		if v.Words < 1 || v.Words > MaxWords {
			p.refuse("the number of a view's words", v.Words)
		}
		p.call(&v.Call)
		p.data = append(p.data, byte(v.Words))
		p.number("a view's first word", uint64(v.FirstWord), 2)
	}
	return p.data, p.err
}

// Sight is what the lens saw.
type Sight struct {
	// BaseFee and Time are the block's, as the views saw them. A node that drops a call's price shows a base fee of zero.
	BaseFee uint256.Int
	Time    uint64
	// Updates and Views have a result for each of the reading's. A view that returned too little has fewer words than it asked for.
	Updates, Views []Result
}

// ErrNoLens means that a reading met no code, so the endpoint has ignored the state override.
var ErrNoLens = errors.New("the endpoint did not install the lens")

// Decode reads the lens's answer to this reading. The results share its bytes.
func (r *Reading) Decode(answer []byte) (*Sight, error) {
	if len(answer) == 0 {
		return nil, ErrNoLens
	}
	if len(answer) < 2*wordSize {
		return nil, ErrMalformed
	}
	sight := &Sight{Time: new(uint256.Int).SetBytes(answer[wordSize : 2*wordSize]).Uint64()}
	sight.BaseFee.SetBytes(answer[:wordSize])
	results, rest := make([]Result, len(r.Updates)+len(r.Views)), answer[2*wordSize:]
	for i := range results {
		if i > 0 && results[i-1].Outcome == NotReached {
			results[i].Outcome = NotReached
			continue
		}
		var err error
		if results[i], _, rest, err = cutRecord(rest); err != nil {
			return nil, err
		}
	}
	if len(rest) > 0 {
		return nil, ErrMalformed
	}
	sight.Updates, sight.Views = results[:len(r.Updates)], results[len(r.Updates):]
	return sight, nil
}
