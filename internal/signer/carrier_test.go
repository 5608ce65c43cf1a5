package signer

import (
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestACarrierIsSignedOnlyIfThePolicyPermitsAllThatItsBytesDo(t *testing.T) {
	guard, unguarded, trade := common.Address{7}, common.Address{8}, [4]byte{1, 2, 3, 4}
	rules := &policy.Rules{
		Guard: guard, Ceilings: rules.Ceilings, MaxGas: 100_000,
		Allow: []policy.Allow{{To: contract, Selectors: [][4]byte{trade}, MaxValue: uint256.Int{5}, Guarded: true}, {To: unguarded}, {To: guard, Guarded: true}},
	}
	oracle := common.Address{0x0a}
	for _, to := range []common.Address{oracle, guard} {
		rules.Updates = append(rules.Updates, policy.Update{Call: order.Call{To: to, Value: uint256.Int{3}, Data: trade[:]}})
	}
	update := func(change func(*contracts.Carrier, *contracts.Update)) func(*contracts.Carrier) {
		return func(c *contracts.Carrier) {
			c.Members[1].Needs = c.Need(rules.UpdateWith(order.Feed{}, 1e6).With([]byte("price")))
			change(c, &c.Updates[0])
		}
	}
	for name, c := range map[string]struct {
		carrier func(*contracts.Carrier)
		tx      func(*wire.Unsigned)
		refusal string
	}{
		"sound":                   {},
		"a bump":                  {tx: func(tx *wire.Unsigned) { tx.Kind = order.FeeBump }},
		"an unlisted address":     {carrier: func(c *contracts.Carrier) { c.Members[1].Call.To = common.Address{1} }, refusal: "allow list"},
		"an unguarded address":    {carrier: func(c *contracts.Carrier) { c.Members[1].Call.To, c.Members[1].Value = unguarded, uint256.Int{} }, refusal: "not guarded"},
		"the guard as a member":   {carrier: func(c *contracts.Carrier) { c.Members[1].Call.To = guard }, refusal: "guard"},
		"another function":        {carrier: func(c *contracts.Carrier) { c.Members[1].Call.Data = []byte{4, 3, 2, 1} }, refusal: "selector"},
		"a function in a tail":    {carrier: func(c *contracts.Carrier) { c.Members[1].Call.Data, c.Members[1].Call.Tail = trade[:3], []byte{9} }, refusal: "selector"},
		"a member's value":        {carrier: func(c *contracts.Carrier) { c.Members[1].Value = uint256.Int{6} }, refusal: "value"},
		"a member's gas":          {carrier: func(c *contracts.Carrier) { c.Members[1].Call.Gas = 4*rules.MaxGas + 1 }, refusal: "gas_limit"},
		"an unlisted update":      {carrier: func(c *contracts.Carrier) { c.Updates = []contracts.Update{{Call: c.Members[0].Call}} }, refusal: "update"},
		"a listed update":         {carrier: update(func(_ *contracts.Carrier, _ *contracts.Update) {})},
		"an update to the guard":  {carrier: update(func(_ *contracts.Carrier, u *contracts.Update) { u.To = guard }), refusal: "addressed to the guard"},
		"an update elsewhere":     {carrier: update(func(_ *contracts.Carrier, u *contracts.Update) { u.To = contract }), refusal: "[[source.update]]"},
		"an update's value":       {carrier: update(func(_ *contracts.Carrier, u *contracts.Update) { u.Value[0]++ }), refusal: "[[source.update]]"},
		"an update's gas":         {carrier: update(func(_ *contracts.Carrier, u *contracts.Update) { u.Gas = 4*rules.MaxGas + 1 }), refusal: "[[source.update]]"},
		"an update's function":    {carrier: update(func(_ *contracts.Carrier, u *contracts.Update) { u.Data = trade[:3] }), refusal: "[[source.update]]"},
		"an update without bytes": {carrier: update(func(_ *contracts.Carrier, u *contracts.Update) { u.Tail = nil }), refusal: "bytes of its source"},
		"an update for nobody":    {carrier: update(func(c *contracts.Carrier, _ *contracts.Update) { c.Members[1].Needs = 0 }), refusal: "needs it"},
		"an update twice": {carrier: update(func(c *contracts.Carrier, u *contracts.Update) {
			c.Updates, c.Members[1].Needs = append(c.Updates, *u), 3
		}), refusal: "once"},
		"more value":            {tx: func(tx *wire.Unsigned) { tx.Call.Value[0]++ }, refusal: "value"},
		"more gas":              {tx: func(tx *wire.Unsigned) { tx.Fees.Gas = 1<<24 + 1 }, refusal: "gas_limit"},
		"more gas for the mark": {tx: func(tx *wire.Unsigned) { tx.Fees.MarkGas = 1 << 24 }, refusal: "gas_limit"},
		"a higher price":        {tx: func(tx *wire.Unsigned) { tx.Fees.Cap++ }, refusal: "ceiling"},
		"a byte more":           {tx: func(tx *wire.Unsigned) { tx.Call.Data = append(tx.Call.Data, 0) }, refusal: "no carrier"},
		"an owner's call":       {tx: func(tx *wire.Unsigned) { tx.Call.Data = contracts.AcceptOwnership() }, refusal: "no carrier"},
		"a payment":             {tx: func(tx *wire.Unsigned) { tx.Call.Data = nil }, refusal: "no carrier"},
		"another guard":         {tx: func(tx *wire.Unsigned) { tx.Call.To = common.Address{6} }, refusal: "allow list"},
	} {
		member := contracts.Member{Call: contracts.Call{To: contract, Gas: rules.MaxGas, Data: trade[:]}, Value: uint256.Int{5}}
		carrier := contracts.Carrier{Members: slices.Repeat([]contracts.Member{member}, 3)}
		if c.carrier != nil {
			c.carrier(&carrier)
		}
		sign := request(1, 1)
		tx := &sign.Txs[0]
		tx.Call, tx.Fees.Gas = order.Call{To: guard, Value: carrier.Value(), Data: must.Get(carrier.Encode())}, 400_000
		if c.tx != nil {
			c.tx(tx)
		}
		roomy := *rules
		roomy.MaxGas = 4 * rules.MaxGas
		journal, refusal := Decide(t.Context(), sign, keys.Local(private), &roomy)
		if signed := journal != nil; signed != (c.refusal == "") || !signed && !strings.Contains(refusal.Detail, c.refusal) {
			t.Errorf("%s: signed is %t, and the refusal is %+v", name, signed, refusal)
		}
		if journal, _ := Decide(t.Context(), sign, keys.Local(private), rules); journal != nil { // Bug 245.
			t.Errorf("%s: it is signed with four times max_gas", name)
		}
	}
}

// Bug 324.
func TestOnlyTheKeysOwnCarrierIsBumpedOnAFormerRoute(t *testing.T) {
	former := &policy.Rules{Guard: common.Address{7}, Ceilings: rules.Ceilings, MaxGas: 1e6, Allow: []policy.Allow{{To: contract, Guarded: true}}}
	carrier := contracts.Carrier{Members: []contracts.Member{{Call: contracts.Call{To: contract, Gas: 100_000}}}}
	for name, c := range map[string]struct {
		change func(*policy.Rules, *wire.Unsigned)
		signed bool
	}{
		"a new guard": {func(*policy.Rules, *wire.Unsigned) {}, true},
		"off the guard": {func(r *policy.Rules, _ *wire.Unsigned) {
			r.Guard, r.Allow = former.Guard, []policy.Allow{{To: contract}}
		}, true},
		"a forbidden call": {func(r *policy.Rules, _ *wire.Unsigned) { r.Allow = nil }, false},
		"over the ceiling": {func(r *policy.Rules, tx *wire.Unsigned) { tx.Fees.Cap = r.Ceilings.Call + 1 }, false},
		"no proof":         {func(_ *policy.Rules, tx *wire.Unsigned) { tx.Replaces = nil }, false},
		"another nonce":    {func(_ *policy.Rules, tx *wire.Unsigned) { tx.Nonce++ }, false},
		"another address":  {func(_ *policy.Rules, tx *wire.Unsigned) { tx.Call.To[1]++ }, false},
	} {
		sign := request(1, 1)
		tx := &sign.Txs[0]
		tx.Call, tx.Fees.Gas = order.Call{To: former.Guard, Data: must.Get(carrier.Encode())}, 400_000
		first, _ := Decide(t.Context(), sign, keys.Local(private), former)
		tx.Kind, tx.Replaces = order.FeeBump, &wire.Replaced{Fees: tx.Fees, Signature: first.Txs[0].Signature, Mark: tx.Mark}
		now := *former
		now.Guard = common.Address{8}
		c.change(&now, tx)
		if bump, refusal := Decide(t.Context(), sign, keys.Local(private), &now); (bump != nil) != c.signed {
			t.Errorf("%s: the refusal is %+v", name, refusal)
		}
	}
}
