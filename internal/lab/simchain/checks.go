package simchain

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// A chain without a model takes millions of orders, so it keeps track of one in roomySample.
const roomySample = 8

// checks counts the orders whose call was simulated on more than one block.
type checks struct {
	mu sync.Mutex
	// firstOn has the block of each key's first simulation, or zero once it has had a second.
	firstOn  map[common.Hash]common.Hash
	repeated int
}

// note lets one key in so many stand for the rest.
func (c *checks) note(data []byte, block common.Hash, oneIn int) {
	key, isOrder := perps.KeyHashOf(data)
	if !isOrder || int(key[0])%oneIn != 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch first, seen := c.firstOn[key]; {
	case c.firstOn == nil:
		c.firstOn = map[common.Hash]common.Hash{key: block}
	case !seen:
		c.firstOn[key] = block
	case first != block && first != (common.Hash{}):
		c.firstOn[key] = common.Hash{}
		c.repeated += oneIn
	}
}

func (c *checks) repeats() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.repeated
}
