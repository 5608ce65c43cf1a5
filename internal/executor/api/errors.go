package api

import (
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts/custom"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Custom errors are spelt out as an order is read, and not as it fails. So a signature that is added later explains past reverts too.

// speller puts a custom error in the place of its selector.
type speller custom.Errors

func (s *server) speller(chainID uint64) speller {
	if c := s.Node.Current().Chain(chainID); c != nil {
		return speller(c.Errors)
	}
	return nil
}

func (sp speller) text(text, revertData string) string {
	spelt := custom.Errors(sp).Spell([]byte(revertData))
	if spelt == "" {
		return text
	}
	return strings.Replace(text, hexutil.Encode([]byte(revertData[:4])), chain.Printable(spelt), 1)
}

func (sp speller) failure(f order.Failure) order.Failure {
	f.Detail = sp.text(f.Detail, f.RevertData)
	return f
}

func (sp speller) inclusion(in order.Inclusion) order.Inclusion {
	in.Revert = sp.text(in.Revert, in.RevertData)
	return in
}

// withErrorsSpelt returns an order as it is shown.
func (s *server) withErrorsSpelt(saved *order.Order) *order.Order {
	sp := s.speller(saved.Spec.ChainID)
	if len(sp) == 0 {
		return saved
	}
	o := *saved
	if o.Failure != nil {
		o.Failure = new(sp.failure(*o.Failure))
	}
	if o.LastCheck != nil {
		o.LastCheck = new(*o.LastCheck)
		o.LastCheck.Failure = sp.failure(o.LastCheck.Failure)
	}
	if o.Inclusion != nil {
		o.Inclusion = new(sp.inclusion(*o.Inclusion))
	}
	o.Tries = slices.Clone(o.Tries)
	for i := range o.Tries {
		try := &o.Tries[i]
		try.Failure, try.Inclusion = sp.failure(try.Failure), sp.inclusion(try.Inclusion)
	}
	return &o
}
