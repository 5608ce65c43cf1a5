package schedule

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// minedAt is a call whose last attempt was mined.
func minedAt(tips ...uint64) *order.Order {
	o := &order.Order{Inclusion: &order.Inclusion{Hash: common.Hash{byte(len(tips))}}}
	for i, tip := range tips {
		o.Attempts = append(o.Attempts, order.Attempt{Hash: common.Hash{byte(i + 1)}, Fees: order.Fees{Tip: tip, Cap: 4*baseFee + tip}})
	}
	return o
}

func TestAFloorThatSufficesDoesNotClimb(t *testing.T) {
	m, lesson := marketAfter(1, baseFee/2, blocks{1, 0, 30, 0}), floorLesson{hadRoom: true}
	first := m.leastTip()
	// Every other block takes only a call that was raised by chance.
	for block := range 1000 {
		tips := []uint64{m.leastTip(), 2 * m.leastTip()}
		lesson.mined(minedAt(tips[:1+block%2]...), m)
		if lesson.conclude(m, time.Hour+time.Duration(block)*m.profile.BlockTime); m.leastTip() > 2*first {
			t.Fatalf("after %d blocks the least tip has gone from %d to %d", block, first, m.leastTip())
		}
	}
}

func TestAFloorThatNoLongerSufficesRises(t *testing.T) {
	m, lesson := marketAfter(1, baseFee/2, blocks{1, 0, 30, 0}), floorLesson{hadRoom: true}
	wanted := 4 * m.leastTip()
	for block := range 12 {
		if block == 3 {
			wanted *= 4
		}
		if m.leastTip() < wanted {
			lesson.mined(minedAt(m.leastTip(), wanted), m)
		} else {
			lesson.mined(minedAt(m.leastTip()), m)
		}
		lesson.conclude(m, time.Hour+time.Duration(block)*m.profile.BlockTime)
	}
	if m.leastTip() != wanted {
		t.Errorf("the least tip is %d, and miners want %d", m.leastTip(), wanted)
	}
}

func TestALearntFloorNeverPricesOutTheCeiling(t *testing.T) {
	m := marketAfter(1, baseFee, blocks{1, 0, 30, 0})
	m.ceiling, m.TipFloor = 50*baseFee, 50*baseFee
	if tips := m.under(m.prices(orderGas)).Tip; m.BaseFee+max(tips[order.Normal], tips[order.Urgent]) > m.ceiling {
		t.Errorf("the tips are %v", tips)
	}
}
