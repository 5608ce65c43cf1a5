package follow

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// LastReading returns what the trigger call with a wire.WatchName last gave, or nil if that was no value. Any goroutine may call it.
func (f *Follower) LastReading(name common.Hash, now time.Duration) *wire.LastReading {
	p := &f.probes
	p.shown.Lock()
	defer p.shown.Unlock()
	one := p.byDigest[name]
	if one == nil || one.valueAt == 0 {
		return nil
	}
	return &wire.LastReading{Value: one.value, Block: one.valueIn, Age: max(now-one.valueAt, 0)}
}
