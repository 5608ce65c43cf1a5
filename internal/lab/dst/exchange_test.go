package dst

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The model's one contract has a price, which may be negative, and a few positions. A call's data
// is a selector, a position and the lowest price at which a trade goes through. The rest is a label.
var exchange = common.Address{0xee}

const (
	readPrice byte = iota + 1
	readPosition
	// trade adds one to its position.
	trade
	// broken always reverts, and trap does so only in a block.
	broken
	trap
	// forbidden is a trade that only the signers' policy refuses.
	forbidden
)

const (
	positions = 4
	anyPrice  = -128
	// onlyFlat, in place of a price, makes a trade that reverts once another has added to its position.
	onlyFlat = -127
	// unlessNegative, in place of a price, makes a trade that succeeds without a fill while the price is negative.
	unlessNegative = -126
	// whileOpen, in place of a position, makes a read of the price that reverts while that is negative.
	whileOpen = positions
	plainGas  = 21_000
	tradeGas  = 60_000
)

type market struct {
	price     int64
	positions [positions]int64
}

// execute returns a call's result, and whether it went through. It changes m only in a block.
func (m *market) execute(call order.Call, gas uint64, inBlock bool) (result int64, ok bool) {
	if call.To != exchange {
		return 0, true
	}
	switch function, position, floor := call.Data[0], positionOf(call), int64(int8(call.Data[5])); {
	case function == readPrice:
		return m.price, !m.refusesRead(call)
	case function == readPosition:
		return m.positions[position], true
	case function == broken, function == trap && inBlock, m.price < floor, floor == onlyFlat && m.positions[position] != 0, gas != 0 && gas < tradeGas:
		return 0, false
	case inBlock && (floor != unlessNegative || m.price >= 0):
		m.positions[position]++
	}
	return 0, true
}

// refusesRead reports whether a call is a view that reverts. Unlike any other failure, that leaves it gas.
func (m *market) refusesRead(call order.Call) bool {
	return call.To == exchange && call.Data[0] == readPrice && positionOf(call) == whileOpen && m.price < 0
}

// permits reports whether an order's check is true of m. It shares nothing with package check.
func (m market) permits(spec *order.Spec) bool {
	for i := range spec.Preconditions {
		if !m.satisfies(&spec.Preconditions[i]) {
			return false
		}
	}
	if _, canRun := m.execute(spec.Call, 0, false); canRun && !m.leavesTrue(spec) {
		return false
	}
	_, runs := m.execute(spec.Call, spec.GasLimit, false)
	return (runs || !simulates(spec)) && (spec.Trigger == nil || m.satisfies(spec.Trigger))
}

// leavesTrue reports whether an order's postconditions hold after its trade.
func (m market) leavesTrue(spec *order.Spec) bool {
	return !slices.ContainsFunc(spec.Postconditions, func(c order.Condition) bool {
		left := m
		left.positions[positionOf(spec.Call)]++
		return !left.satisfies(&c)
	})
}

func simulates(spec *order.Spec) bool { return !spec.SkipSimulate || spec.GasLimit == 0 }

func (m market) satisfies(c *order.Condition) bool {
	is, read := m.execute(order.Call{To: c.Probe.To, Data: c.Probe.Data}, 0, false)
	value := int64(c.Value.Uint64())
	return read && [...]bool{
		order.Eq: is == value, order.Ne: is != value, order.Lt: is < value,
		order.Lte: is <= value, order.Gt: is > value, order.Gte: is >= value,
	}[c.Op]
}

func word(n int64) uint256.Int {
	high := uint64(n >> 63)
	return uint256.Int{uint64(n), high, high, high}
}

func condition(function, position byte, op order.Op, value int64) *order.Condition {
	probe := order.Probe{To: exchange, Data: callData(function, position, 0)}
	return &order.Condition{Probe: probe, Op: op, Signed: op >= order.Lt, Value: word(value)}
}

func priceIs(op order.Op, value int64) *order.Condition { return condition(readPrice, 0, op, value) }

// isOpen is true, unless its call reverts.
func isOpen() order.Condition { return *condition(readPrice, whileOpen, order.Gte, anyPrice) }

func callData(function, position byte, floor int8) []byte {
	return []byte{function, 0, 0, 0, position, byte(floor)}
}

func positionOf(call order.Call) byte { return call.Data[4] }

func isForbidden(spec *order.Spec) bool {
	return len(spec.Call.Data) > 0 && spec.Call.Data[0] == forbidden
}
