package resolver_test

import (
	"math/big"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/contracts/resolver"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const allowance, nodeCap = 1_000_000, 50_000_000

var parrot, trader = common.Address{1, 1}, common.Address{2, 2}

// machine is go-ethereum's EVM, with the venue, both resolvers and the lens.
type machine struct {
	testing.TB
	state *state.StateDB
}

func start(t testing.TB) machine {
	m := machine{t, must.Get(state.New(types.EmptyRootHash, state.NewDatabaseForTesting()))}
	accounts := stops.Genesis()
	accounts[contracts.LensAddress] = types.Account{Code: resolver.LensCode()}
	accounts[parrot] = types.Account{Code: common.FromHex(strings.TrimSpace(string(must.Get(os.ReadFile("testdata/parrot.hex")))))}
	for address, account := range accounts {
		m.state.SetCode(address, account.Code, tracing.CodeChangeUnspecified)
		for slot, value := range account.Storage {
			m.state.SetState(address, slot, value)
		}
	}
	return m
}

func (m machine) call(to common.Address, data []byte, gas uint64) ([]byte, error) {
	result, _, err := runtime.Call(to, data, &runtime.Config{State: m.state, Origin: trader, GasLimit: gas})
	return result, err
}

func (m machine) send(data []byte) {
	m.Helper()
	_, err := m.call(stops.Venue, data, allowance)
	must.Do(m, err)
}

func (m machine) ask(at common.Address, gas uint64, subjects ...string) []resolver.Reply {
	q := resolver.Question{Resolver: at, Gas: allowance, Subjects: subjects}
	return must.Get(q.Decode(must.Get(m.call(contracts.LensAddress, q.Encode(), gas))))
}

func (m machine) stop(id uint64) *order.Spec {
	return must.Get(m.ask(stops.Resolver, nodeCap, subject(id))[0].Answer()).Spec
}

func subject(words ...uint64) (s string) {
	for _, word := range words {
		s += string(stops.Word(word).Bytes())
	}
	return s
}

func priceIs(op order.Op, value uint64) order.Condition {
	return order.Condition{Probe: order.Probe{To: stops.Venue, Data: stops.Price(3), ViewGas: 20_000}, Op: op, Value: *uint256.NewInt(value), Enforced: true}
}

func TestAStopResolvesToItsPresentTerms(t *testing.T) {
	m := start(t)
	expect := func(when string, id uint64, want *order.Spec) {
		t.Helper()
		if got := m.stop(id); !reflect.DeepEqual(got, want) {
			t.Fatalf("%s: got %+v, want %+v", when, got, want)
		}
	}
	expect("before it is placed", 1, nil)
	m.send(stops.Place(3, -5, 2400, 0))
	want := &order.Spec{Call: order.Call{To: stops.Venue, Data: stops.Execute(1)}, Trigger: new(priceIs(order.Lte, 2400))}
	expect("once placed", 1, want)
	m.send(stops.Update(1, 2300, 2200))
	want.Trigger, want.Preconditions = new(priceIs(order.Lte, 2300)), []order.Condition{priceIs(order.Gte, 2200)}
	expect("once updated", 1, want)
	m.send(stops.Cancel(1))
	expect("once cancelled", 1, nil)
}

// The resolver declares both of its conditions as enforced.
func TestTheVenueExecutesExactlyWhenTheConditionsHold(t *testing.T) {
	for _, c := range []struct {
		size           int64
		trigger, limit uint64
	}{{-5, 2400, 2398}, {5, 2398, 2400}, {-5, 2399, 0}, {5, 2399, 0}} {
		for price := uint64(2396); price <= 2402; price++ {
			m := start(t)
			m.send(stops.Place(3, c.size, c.trigger, c.limit))
			m.send(stops.SetPrice(3, price))
			spec := m.stop(1)
			hold := !slices.ContainsFunc(append(spec.Preconditions, *spec.Trigger), func(c order.Condition) bool {
				word, _ := c.Probe.Read(must.Get(m.call(c.Probe.To, c.Probe.Data, uint64(c.Probe.ViewGas))))
				return !c.Holds(&word)
			})
			_, err := m.call(spec.Call.To, spec.Call.Data, allowance)
			if (err == nil) != hold || (m.stop(1) == nil) != hold {
				t.Errorf("%+v at %d: the conditions gave %v, the call %v, and %+v is owed", c, price, hold, err, m.stop(1))
			}
		}
	}
}

func TestABadAnswerHarmsOnlyItsSubject(t *testing.T) {
	for _, c := range []struct {
		mode, n uint64
		want    string
	}{
		{0, 0, "reverted: no such market"}, {1, 0, "all of its gas"}, {2, 1, "change state"}, {3, 0, "no reason"}, {3, 600_000, "reverted: 0x00000000"},
		{4, 0, "no data"}, {4, 32, "too short"}, {4, resolver.MaxAnswer, "not in its place"}, {4, resolver.MaxAnswer + 1, "more than 16384"}, {4, 600_000, "more than 16384"},
	} {
		replies := start(t).ask(parrot, nodeCap, subject(5, 0), subject(c.mode, c.n), subject(5, 0))
		if _, err := replies[1].Answer(); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("mode %d with %d: got %v, want %q", c.mode, c.n, err, c.want)
		}
		if len(replies) != 3 || replies[0].Outcome != resolver.Returned || replies[2] != replies[0] {
			t.Errorf("mode %d with %d: its neighbours had different gas: %q", c.mode, c.n, replies)
		}
	}
	if _, err := start(t).ask(common.Address{9}, nodeCap, subject(1))[0].Answer(); err == nil || !strings.Contains(err.Error(), "no code") {
		t.Errorf("an address with no code gave %v", err)
	}
}

func TestASubjectGetsItsWholeGasOrIsNotReached(t *testing.T) {
	m := start(t)
	whole, reached := m.ask(parrot, nodeCap, subject(5, 0))[0], map[int]bool{}
	for gas := uint64(allowance); gas < 2_200_000; gas += 4_999 {
		replies := m.ask(parrot, gas, subject(4, resolver.MaxAnswer), subject(1, 0), subject(5, 0))
		if reached[len(replies)] = true; len(replies) == 3 && replies[2] != whole {
			t.Fatalf("with %d gas, the last subject got less", gas)
		}
	}
	if !reached[0] || !reached[2] || !reached[3] {
		t.Errorf("the gas reached only these counts: %v", reached)
	}
	if replies := m.ask(parrot, nodeCap, slices.Repeat([]string{subject(4, resolver.MaxAnswer)}, 100)...); len(replies) != 16 {
		t.Errorf("a reply took %d of the longest answers, want 16", len(replies))
	}
}

// encoded is an answer with every field, as go-ethereum encodes it from the compiler's description of Watch.sol.
func encoded(change func(*stops.Order)) resolver.Reply {
	o := stops.Order{
		To: common.Address{1}, Data: []byte{2}, Value: big.NewInt(3), GasLimit: 4, MaxFee: big.NewInt(5), Priority: 2, Intent: stops.Word(16), NotBefore: 6, ExpiresAt: 7, Append: stops.Feed{Source: "a", ID: "b"},
		Trigger:       stops.Condition{To: common.Address{8}, Data: []byte{9}, Word: 10, Op: 3, Signed: true, Value: big.NewInt(11), ViewGas: 12, Append: stops.Feed{Source: "c", ID: "d"}},
		Preconditions: []stops.Condition{{Op: 1, Signed: true, Value: big.NewInt(13)}, {Op: 6, Enforced: true, Value: big.NewInt(14), Data: make([]byte, 32)}},
	}
	change(&o)
	return resolver.Reply{Outcome: resolver.Returned, Data: string(stops.Answer(true, 15, o))}
}

func TestEveryFieldIsDecoded(t *testing.T) {
	n := func(n uint64) uint256.Int { return *uint256.NewInt(n) }
	want := resolver.Answer{Version: n(15), Intent: n(16), Spec: &order.Spec{
		Call: order.Call{To: common.Address{1}, Data: []byte{2}, Value: n(3)}, GasLimit: 4, MaxFee: n(5), Priority: order.Low,
		NotBefore: 6e6, ExpiresAt: 7e6, Append: &order.Feed{Source: "a", ID: "b"},
		Trigger: &order.Condition{
			Probe: order.Probe{To: common.Address{8}, Data: []byte{9}, Word: 10, ViewGas: 12, Append: &order.Feed{Source: "c", ID: "d"}},
			Op:    order.Lt, Signed: true, Value: n(11),
		},
		Preconditions: []order.Condition{{Op: order.Eq, Value: n(13)}, {Op: order.Gte, Enforced: true, Value: n(14), Probe: order.Probe{Data: make([]byte, 32)}}},
	}}
	if got := must.Get(encoded(func(*stops.Order) {}).Answer()); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got.Spec, want.Spec)
	}
}

func TestNonsenseIsRefusedWithItsCause(t *testing.T) {
	for want, change := range map[string]func(*stops.Order){
		"order.trigger has a call and no op":      func(o *stops.Order) { o.Trigger.Op = 0 },
		"order.trigger has the number 7":          func(o *stops.Order) { o.Trigger.Op = 7 },
		"order.preconditions has one with no op":  func(o *stops.Order) { o.Preconditions[1].Op = 0 },
		"order.priority has the number 3":         func(o *stops.Order) { o.Priority = 3 },
		"order.expiresAt has the number 18000000": func(o *stops.Order) { o.ExpiresAt = 1_800_000_000_000 },
	} {
		if _, err := encoded(change).Answer(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	whole := encoded(func(*stops.Order) {}).Data
	for size := range len(whole) + 64 {
		if _, err := (resolver.Reply{Outcome: resolver.Returned, Data: (whole + string(make([]byte, 64)))[:size]}).Answer(); (err == nil) != (size == len(whole)) {
			t.Fatalf("%d of %d bytes gave %v", size, len(whole), err)
		}
	}
}

// Bug 868.
func TestTheOrderOfAnAnswerThatOwesNothingMayBeHalfFilled(t *testing.T) {
	half := encoded(func(o *stops.Order) { o.Trigger.Op, o.Preconditions[1].Op, o.ExpiresAt = 0, 0, 1<<63 })
	half.Data = string(make([]byte, 32)) + half.Data[32:]
	if answer, err := half.Answer(); err != nil || answer.Spec != nil {
		t.Errorf("got %+v, %v", answer, err)
	}
}

// Whatever is accepted is exactly what a compiler would have written.
func FuzzAnswer(f *testing.F) {
	whole := []byte(encoded(func(*stops.Order) {}).Data)
	for i := range whole {
		if i%32 == 0 || i%32 > 29 {
			f.Add(slices.Concat(whole[:i], []byte{whole[i] ^ 0x20}, whole[i+1:]))
		}
	}
	outputs := stops.ResolverABI.Methods["resolve"].Outputs
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := (resolver.Reply{Outcome: resolver.Returned, Data: string(data)}).Answer(); err == nil {
			if again := must.Get(outputs.Pack(must.Get(outputs.Unpack(data))...)); !slices.Equal(again, data) {
				t.Errorf("%x was accepted in place of %x", data, again)
			}
		}
	})
}

func TestAFalseReplyOfTheLensIsRefused(t *testing.T) {
	q := resolver.Question{Subjects: []string{subject(1)}}
	for _, result := range []string{"", "00", "0101", "01010001", "01050000", "01010000010000"} {
		if replies, err := q.Decode(common.FromHex(result)); err == nil {
			t.Errorf("%s gave %v", result, replies)
		}
	}
}
