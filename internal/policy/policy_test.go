package policy

import (
	"errors"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestTx(t *testing.T) {
	exchange, vault, stranger := common.Address{1}, common.Address{2}, common.Address{3}
	rules := Rules{
		Allow: []Allow{
			{To: exchange, Selectors: [][4]byte{{1, 1, 1, 1}}},
			{To: exchange, Selectors: [][4]byte{{2, 2, 2, 2}}, MaxValue: *uint256.NewInt(10)},
			{To: vault},
		},
		Ceilings: order.Ceilings{Call: 100, Noop: 200}, MaxGas: 50_000,
	}
	call := func(to common.Address, value uint64, data ...byte) order.Call {
		return order.Call{To: to, Value: *uint256.NewInt(value), Data: data}
	}
	usual := order.Fees{Gas: 50_000, Tip: 100, Cap: 100}
	for _, c := range []struct {
		name string
		kind order.Kind
		call order.Call
		fees order.Fees
		// want starts the refusal, and is empty if there is none.
		want string
	}{
		{"at every limit", order.Original, call(exchange, 0, 1, 1, 1, 1, 9), usual, ""},
		{"a second rule for the address", order.Original, call(exchange, 10, 2, 2, 2, 2), usual, ""},
		{"any data", order.FeeBump, call(vault, 0, 7), usual, ""},
		{"unlisted address", order.Original, call(stranger, 0), usual, "to:"},
		{"unlisted address in a bump", order.FeeBump, call(stranger, 0), usual, "to:"},
		{"unlisted address of no known kind", 0, call(stranger, 0), usual, "to:"},
		{"unlisted function", order.Original, call(exchange, 0, 3, 3, 3, 3), usual, "data:"},
		{"short data", order.Original, call(exchange, 0, 1, 1, 1), usual, "data:"},
		{"too much value", order.Original, call(exchange, 11, 2, 2, 2, 2), usual, "value:"},
		{"another rule's value", order.Original, call(exchange, 1, 1, 1, 1, 1), usual, "value:"},
		{"value by default", order.Original, call(vault, 1), usual, "value:"},
		{"too much gas", order.Original, call(vault, 0), order.Fees{Gas: 50_001}, "gas_limit:"},
		{"cap above the ceiling", order.FeeBump, call(vault, 0), order.Fees{Cap: 101}, "fees"},
		{"tip above the cap", order.Original, call(vault, 0), order.Fees{Tip: 2, Cap: 1}, "fees"},
		{"a no-op, whatever its call", order.Noop, call(stranger, 99), order.Fees{Gas: 21_000, Cap: 200}, ""},
		{"a no-op above its ceiling", order.Noop, order.Call{}, order.Fees{Cap: 201}, "fees"},
	} {
		err := rules.Tx(c.kind, c.call, c.fees)
		if (err == nil) != (c.want == "") || err != nil && !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
		if errors.Is(err, ErrFees) != (c.want == "fees") {
			t.Errorf("%s: %v blames the wrong one of price and call", c.name, err)
		}
	}
	if new(Rules).Call(order.Call{}) == nil {
		t.Error("an empty policy permits a call")
	}
}
