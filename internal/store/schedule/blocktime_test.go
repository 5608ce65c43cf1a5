package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// blocksEvery follows empty blocks that come at another pace than the profile's.
func (r *rig) blocksEvery(pace, span time.Duration) {
	for range span / pace {
		r.pass(pace - r.profile.BlockTime)
		r.block(wire.Load{BaseFee: baseFee})
	}
}

func TestTheSchedulerGoesByTheBlockTimeThatItSees(t *testing.T) {
	signedAhead := func(configured time.Duration) int {
		r := newRig(16)
		r.profile.BlockTime = configured
		r.blocksEvery(200*time.Millisecond, time.Minute)
		r.flood("flood", 2000, order.Spec{})
		return len(r.sign())
	}
	if right, wrong := signedAhead(200*time.Millisecond), signedAhead(2*time.Second); wrong != right {
		t.Errorf("with a preset of 2 s it signs %d orders ahead, and with the right one %d", wrong, right)
	}
}

func TestAHaltOrABurstOfBlocksIsNoNewBlockTime(t *testing.T) {
	r := newRig(1)
	for _, stretch := range []struct{ pace, span time.Duration }{
		{12 * time.Second, 5 * time.Minute}, {time.Hour, time.Hour}, {10 * time.Millisecond, 15 * time.Second}, {12 * time.Second, time.Minute},
	} {
		if r.blocksEvery(stretch.pace, stretch.span); r.queue.profile.BlockTime != 12*time.Second {
			t.Fatalf("after %+v it goes by %s", stretch, r.queue.profile.BlockTime)
		}
	}
}

func TestTwiceAsMuchIsSignedAheadWhileBlocksComeEarly(t *testing.T) {
	signedAhead := func(paces ...time.Duration) int {
		r := newRig(16)
		r.profile.BlockTime = 250 * time.Millisecond
		for _, pace := range paces {
			r.blocksEvery(pace, 2*time.Second)
		}
		r.flood("flood", 4000, order.Spec{GasLimit: 1_000_000})
		return len(r.sign())
	}
	const usual, early = 250 * time.Millisecond, 125 * time.Millisecond
	calm := signedAhead(usual)
	if during, after := signedAhead(usual, early), signedAhead(early, usual); during < calm*3/2 || after != calm {
		t.Errorf("it signs %d orders ahead, %d while blocks come early, and then %d", calm, during, after)
	}
}
