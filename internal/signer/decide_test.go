package signer

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var (
	private  = must.Get(crypto.GenerateKey())
	lane     = order.LaneID{ChainID: 9001, Signer: crypto.PubkeyToAddress(private.PublicKey)}
	contract = common.Address{9}
	rules    = &policy.Rules{
		Allow:    []policy.Allow{{To: contract, MaxValue: *uint256.NewInt(5)}},
		Ceilings: order.Ceilings{Call: 100, Noop: 200}, MaxGas: 100_000,
	}
)

// request asks for count permitted transactions, of the orders from 1.
func request(write uint64, count int) *wire.Sign {
	sign := &wire.Sign{Lane: lane, Epoch: 7, Write: write, Stamp: wire.Stamp{Term: 3}, Checked: order.BlockRef{Number: 12}}
	for i := range count {
		sign.Txs = append(sign.Txs, wire.Unsigned{
			Order: order.ID(i + 1), Nonce: order.Nonce(40 + i), Kind: order.Original, Fees: order.Fees{Gas: 90_000, Tip: 1, Cap: 100},
			Call: order.Call{To: contract, Value: *uint256.NewInt(5), Data: make([]byte, 100+i)},
		})
	}
	return sign
}

// The oracle is go-ethereum's own transaction type, which shares no code with order.Tx.
func TestSignaturesAreThoseOfTheRequestedTransactions(t *testing.T) {
	for _, count := range []int{1, 3, 67} {
		sign := request(1, count)
		sign.Txs[0].Kind = order.Noop
		journal, refusal := Decide(t.Context(), sign, keys.Local(private), rules)
		if refusal != nil || len(journal.Txs) != count {
			t.Fatalf("got %v and %v", journal, refusal)
		}
		if journal.Lane != lane || journal.Epoch != 7 || journal.Write != 1 || journal.Stamp != sign.Stamp || journal.Checked != sign.Checked {
			t.Errorf("the journal's fence differs from the request's: %+v", journal)
		}
		for i, signed := range journal.Txs {
			asked := sign.Txs[i]
			want := &types.DynamicFeeTx{Nonce: uint64(asked.Nonce), Gas: 90_000, GasTipCap: big.NewInt(1), GasFeeCap: big.NewInt(100), To: &lane.Signer}
			if i > 0 {
				want.To, want.Value, want.Data = &contract, big.NewInt(5), make([]byte, 100+i)
			}
			if tx := types.MustSignNewTx(private, types.LatestSignerForChainID(big.NewInt(9001)), want); tx.Hash() != signed.Hash {
				t.Errorf("transaction %d of %d is not the one requested", i, count)
			}
			if order.NewTx(order.Slot{Lane: lane, Nonce: asked.Nonce}, asked.Kind, asked.Call, asked.Fees).Hash(&signed.Signature) != signed.Hash {
				t.Errorf("signature %d of %d does not give its hash", i, count)
			}
			if asked.Call = (order.Call{}); !reflect.DeepEqual(signed.Tx, asked) {
				t.Errorf("got %+v, want %+v", signed.Tx, asked)
			}
		}
	}
}

func TestNothingIsSignedFromTheFirstForbiddenTransactionOn(t *testing.T) {
	for _, c := range []struct {
		at     int
		forbid func(*wire.Unsigned)
		fees   bool
	}{
		{0, func(tx *wire.Unsigned) { tx.Call.To = lane.Signer }, false},
		{2, func(tx *wire.Unsigned) { tx.Call.Value.SetUint64(6) }, false},
		{3, func(tx *wire.Unsigned) { tx.Fees.Cap++ }, true},
	} {
		sign := request(1, 5)
		c.forbid(&sign.Txs[c.at])
		journal, refusal := Decide(t.Context(), sign, keys.Local(private), rules)
		if (journal == nil) != (c.at == 0) || journal != nil && len(journal.Txs) != c.at {
			t.Errorf("forbidden at %d: signed %+v", c.at, journal)
		}
		if refusal == nil || refusal.Order != sign.Txs[c.at].Order || refusal.Fees != c.fees || refusal.Write != 1 || refusal.Epoch != 7 {
			t.Errorf("forbidden at %d: refused %+v", c.at, refusal)
		}
	}
}

type brokenKey struct{}

func (brokenKey) Sign(context.Context, []common.Hash) ([]keys.Signature, error) {
	return nil, errors.New("unreachable")
}

func TestASignerThatCannotServeBlamesNoOrder(t *testing.T) {
	sign := request(1, 2)
	sign.Txs[1].Call.To = common.Address{}
	for name, c := range map[string]struct {
		key   keys.Key
		rules *policy.Rules
	}{"unknown key": {nil, rules}, "unknown chain": {keys.Local(private), nil}, "failed key store": {brokenKey{}, rules}} {
		lacks := c.key == nil || c.rules == nil // An abstention names the order only to pass it to another signer.
		if journal, refusal := Decide(t.Context(), sign, c.key, c.rules); journal != nil || refusal == nil || refusal.Abstains != lacks || (refusal.Order != 0) != lacks {
			t.Errorf("%s: got %+v and %+v", name, journal, refusal)
		}
	}
}

func BenchmarkDecide(b *testing.B) {
	for _, count := range []int{1, 4, 8, 16, 64, 256} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			sign, key := request(1, count), keys.Local(private)
			for b.Loop() {
				Decide(b.Context(), sign, key, rules)
			}
		})
	}
}

func TestARefusedNoopOfAFenceIsNotTakenForAnOutage(t *testing.T) {
	sign := request(1, 1)
	sign.Txs[0] = wire.Unsigned{Kind: order.Noop, Fees: order.Fees{Gas: 21_000, Cap: 1000}}
	if _, refusal := Decide(t.Context(), sign, keys.Local(private), rules); refusal.Kind() != wire.PolicyForbids {
		t.Errorf("above the ceiling, the refusal is %+v", refusal)
	}
	if _, refusal := Decide(t.Context(), sign, nil, rules); refusal.Kind() != wire.SignerAbstains {
		t.Errorf("without the key, the refusal is %+v", refusal)
	}
}

func TestANoopPassesALoweredCeilingOnlyToReplaceTheKeysOwnCall(t *testing.T) {
	earlier := func(key keys.Key, nonce order.Nonce, call order.Call) *wire.Replaced {
		tx := order.Tx{Slot: order.Slot{Lane: lane, Nonce: nonce}, Call: call, Fees: order.Fees{Gas: 90_000, Tip: 1, Cap: 1000}}
		return &wire.Replaced{Call: call, Fees: tx.Fees, Signature: must.Get(key.Sign(t.Context(), []common.Hash{tx.Digest()}))[0]}
	}
	own, call := keys.Local(private), order.Call{To: contract}
	for name, c := range map[string]struct {
		kind     order.Kind
		tip, cap uint64
		replaces *wire.Replaced
		signed   bool
	}{
		"its own call":       {order.Noop, 200, 1250, earlier(own, 40, call), true},
		"nothing":            {order.Noop, 2, 1100, nil, false},
		"by more than needs": {order.Noop, 2, 1251, earlier(own, 40, call), false},
		"with a great tip":   {order.Noop, 201, 1100, earlier(own, 40, call), false},
		"another nonce's":    {order.Noop, 2, 1100, earlier(own, 39, call), false},
		"another key's":      {order.Noop, 2, 1100, earlier(keys.Local(must.Get(crypto.GenerateKey())), 40, call), false},
		"its own no-op":      {order.Noop, 2, 1100, earlier(own, 40, order.Call{To: lane.Signer}), false},
		"with a call":        {order.FeeBump, 2, 1100, earlier(own, 40, call), false},
	} {
		sign := request(1, 1)
		tx := &sign.Txs[0]
		tx.Kind, tx.Fees.Tip, tx.Fees.Cap, tx.Replaces = c.kind, c.tip, c.cap, c.replaces
		if journal, refusal := Decide(t.Context(), sign, own, rules); (journal != nil) != c.signed || (refusal == nil) != c.signed {
			t.Errorf("%s: got %v and %v", name, journal, refusal)
		}
	}
}

// short signs only so many digests of a request, and is throttled if that is none.
type short int

func (n short) Sign(ctx context.Context, digests []common.Hash) ([]keys.Signature, error) {
	if n == 0 || keys.PriorityOf(ctx) != order.Urgent {
		return nil, keys.ErrThrottled
	}
	return keys.Local(private).Sign(ctx, digests[:n])
}

func TestAKeyStoreThatIsShortOfQuotaBlamesNoOrder(t *testing.T) {
	sign := request(1, 5)
	sign.Priority, sign.Txs[4].Call.To = order.Urgent, common.Address{1}
	if journal, refusal := Decide(t.Context(), sign, short(2), rules); refusal != nil || len(journal.Txs) != 2 {
		t.Errorf("got %+v and %+v", journal, refusal)
	}
	if journal, refusal := Decide(t.Context(), sign, short(0), rules); journal != nil || !refusal.Throttled || refusal.Kind() != wire.SignerUnavailable {
		t.Errorf("got %+v and %+v", journal, refusal)
	}
}
