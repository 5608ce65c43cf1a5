package order

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

func TestTxMatchesGoEthereum(t *testing.T) {
	key, err := crypto.GenerateKey()
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	number := func() uint64 { return random.Uint64() >> random.IntN(65) }
	// Enough signatures that some have a leading zero byte in r or s.
	for range 2000 {
		call := Call{To: common.Address{byte(number())}, Value: uint256.Int{number(), number()}, Data: bytes.Repeat([]byte{byte(number())}, random.IntN(300))}
		o := Order{Spec: &Spec{ChainID: number() | 1, Call: call}, Signer: crypto.PubkeyToAddress(key.PublicKey), Nonce: Nonce(number())}
		attempt := Attempt{Kind: Original, Fees: Fees{Gas: number(), Tip: number(), Cap: number()}}
		tx := NewTx(o.Slot(), attempt.Kind, call, attempt.Fees)
		signature, err := crypto.Sign(tx.Digest().Bytes(), key)
		if err != nil {
			t.Fatal(err)
		}
		attempt.Signature = [65]byte(signature)

		chainID := new(big.Int).SetUint64(o.Spec.ChainID)
		want := types.MustSignNewTx(key, types.LatestSignerForChainID(chainID), &types.DynamicFeeTx{
			ChainID: chainID, Nonce: uint64(o.Nonce), To: &call.To, Value: call.Value.ToBig(), Data: call.Data, Gas: attempt.Fees.Gas,
			GasTipCap: new(big.Int).SetUint64(attempt.Fees.Tip), GasFeeCap: new(big.Int).SetUint64(attempt.Fees.Cap),
		})
		raw, _ := want.MarshalBinary()
		if !bytes.Equal(o.Raw(&attempt), raw) || tx.Hash(&attempt.Signature) != want.Hash() {
			t.Fatalf("%+v encodes as %x, want %x", tx, o.Raw(&attempt), raw)
		}
	}
}

func TestNoopMovesNothing(t *testing.T) {
	slot := Slot{Lane: LaneID{ChainID: 1, Signer: common.Address{7}}}
	tx := NewTx(slot, Noop, Call{To: common.Address{8}, Value: *uint256.NewInt(5), Data: []byte{1}}, Fees{})
	if !tx.Call.Equal(Call{To: slot.Lane.Signer}) {
		t.Fatalf("a no-op makes the call %+v", tx.Call)
	}
}

func TestTag(t *testing.T) {
	for key, want := range map[string]string{"{a}b": "a", "x{a}{b}": "a", "{}{a}": "", "a": "", "{a": "", "}{a}": "a", "{{a}}": "{a"} {
		if got := Tag(key); got != want {
			t.Errorf("Tag(%q) = %q, want %q", key, got, want)
		}
	}
	if Bucket("{a}1") != Bucket("x{a}2") {
		t.Error("keys with one tag are in different buckets")
	}
	// Stored data depends on this value.
	if got := Bucket("123456789"); got != 0xCBF43926%Buckets {
		t.Errorf("the bucket hash is not CRC-32: %d", got)
	}
}

func TestConditionSign(t *testing.T) {
	minusOne, ten := new(uint256.Int).SetAllOne(), uint256.NewInt(10)
	for _, c := range []struct {
		op           Op
		signed, want bool
	}{{Lt, true, true}, {Lt, false, false}, {Gte, true, false}, {Gt, false, true}, {Lte, true, true}, {Eq, false, false}, {Ne, false, true}} {
		if got := (&Condition{Op: c.op, Signed: c.signed, Value: *ten}).Holds(minusOne); got != c.want {
			t.Errorf("all ones %s 10, signed %v: got %v", c.op, c.signed, got)
		}
	}
	if got := Decimal(minusOne, true); got != "-1" {
		t.Errorf("all ones, signed, is written %s", got)
	}
}

func TestRedactedLeavesTheOriginal(t *testing.T) {
	o := &Order{Attempts: []Attempt{{Signature: [65]byte{1}}}}
	if Redact(o).Order().Attempts[0].Signature[0] != 0 || o.Attempts[0].Signature[0] != 1 {
		t.Fatal("redacting must blank the copy's signature and only the copy's")
	}
}
