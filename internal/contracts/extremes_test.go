package contracts_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/math"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// Under Amsterdam, clearing a slot that the same transaction has filled gives its gas back at once. So a member can end with more than it had.
func TestAMemberThatGainsGasSpoilsNoRecord(t *testing.T) {
	onEachNode(t, func(r *rig) {
		open, shut := r.call("trade", 1, 1), r.call("trade", 1, math.MaxBig256)
		for way := range 2 {
			c := carrierOf(r.bothWays(open)[way], r.bothWays(shut)[way], r.member(r.call("idle")))
			if _, err := r.simulate(c, ample); err != nil {
				r.Fatal(err)
			}
			if reports := r.expect(c, ran, ran, ran); reports[1].GasUsed > allowance || r.cell(1) != 0 {
				r.Errorf("the cell holds %d, and the reports are %+v", r.cell(1), reports)
			}
		}
		sight := r.read(&contracts.Reading{Updates: []contracts.Update{{Call: open}, {Call: shut}}}, ample)
		if got := sight.Updates[1]; got.Outcome != ran || got.GasUsed > allowance {
			r.Errorf("the lens reports %+v", got)
		}
	})
}

// Under Amsterdam every transfer of value is logged, and the carrier's own comes first.
func TestTheCarriersOwnValueIsInNoMembersLogs(t *testing.T) {
	onEachNode(t, func(r *rig) {
		for _, first := range []contracts.Outcome{contracts.TimePassed, ran} {
			c := carrierOf(r.member(r.call("idle")), r.member(r.call("idle")))
			if first == contracts.TimePassed {
				c.Members[0].Until = 1
			}
			c.Members[1].Value.SetUint64(5)
			if logs := r.expect(c, first, ran)[0].Logs; len(logs) != 0 {
				r.Errorf("a member that logs nothing has %+v", logs[0])
			}
		}
	})
}

func TestAnUpdateThatGivesChangeRunsInTheLensAsInTheGuard(t *testing.T) {
	onEachNode(t, func(r *rig) {
		c := carrierOf(r.member(r.call("idle")))
		c.Updates, c.Members[0].Needs = []contracts.Update{{Call: r.call("payBack"), Value: *uint256.NewInt(3)}}, 1
		r.expect(c, ran)
		if got := r.read(&contracts.Reading{Updates: c.Updates}, ample).Updates[0]; got.Outcome != ran {
			r.Errorf("the lens reports %+v", got)
		}
	})
}

func TestTheLargestThatIsEncodedMeansTheSameOnChain(t *testing.T) {
	onEachNode(t, func(r *rig) {
		last := contracts.MaxConditions - 1
		lastIsFalse := append(slices.Repeat(r.cellIs(0, contracts.Equal, 0), last), r.cellIs(0, contracts.Greater, 0)...)
		long := r.call("trade", 1, 0)
		long.Tail = append(word(7), bytes.Repeat([]byte{1}, 1<<16-1-32)...)
		c := carrierOf(r.member(r.call("trade", 2, 1)), r.member(r.call("trade", 2, 1)), r.bothWays(long)[1], r.member(r.call("idle")))
		c.Members[0].Conditions, c.Members[1].Postconditions = lastIsFalse, lastIsFalse
		c.Members[2].Ticket = contracts.Ticket{Series: 1<<64 - 1, Number: 1<<32 - 1}
		c.Updates = slices.Repeat([]contracts.Update{{Call: r.call("trade", 3, 1)}}, contracts.MaxUpdates)
		c.Updates[contracts.MaxUpdates-1].Call = r.call("fail", 3, 4)
		c.Members[2].Needs, c.Members[3].Needs = 1<<31-1, 1<<31
		reports := r.expect(c, contracts.ConditionFalse, contracts.PostconditionFalse, ran, contracts.UpdateFailed)
		if reports[0].Index != last || reports[1].Index != last || r.cell(1) != 7 || r.cell(2) != 0 || r.cell(3) != 31 || !r.used(c.Members[2].Ticket) {
			r.Errorf("the cells hold %d, %d and %d, and the reports are %+v", r.cell(1), r.cell(2), r.cell(3), reports)
		}
	})
}
