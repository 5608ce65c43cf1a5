package bench

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/ideal"
)

// floorStart is what a floor allows for reading the trigger, the check and the signature.
const floorStart = 500 * time.Millisecond

// floor is the p99 wait of some entrants, if each of all took the gas that Kestrel's landed orders did on average, and that
// were packed perfectly into the ideal sender's share of each block. What Kestrel spent on skips and no-ops does not raise it.
func (c *race) floor(entrants []entrant, gas float64, counts func(*entrant) bool) (floor float64) {
	packer, packed := c.ideal(), slices.Clone(entrants)
	packer.Packed = true
	for i := range packed {
		packed[i].gas = cmp.Or(uint64(gas), packed[i].gas)
	}
	for _, from := range []ideal.Reference{ideal.Without, ideal.Before} {
		played, _ := c.playAs(packer, from, packed)
		floor = max(floor, percentile(c.waits(packed, played, counts), 99))
	}
	return floor + millis(floorStart)
}

// limit is the longer of a time and some blocks, in milliseconds.
func (c *race) limit(d time.Duration, blocks int) float64 {
	return millis(max(d, time.Duration(blocks)*c.rules.BlockTime))
}

// nearFloor is the longest wait that is within a share of a floor, or within a block of it.
func (c *race) nearFloor(floor, share float64) float64 {
	return math.Round(floor + max(share*floor, c.limit(0, 1)))
}
