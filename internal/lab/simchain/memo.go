package simchain

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/archive"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
)

// A real chain's endpoints have a machine each, and these share one with the cluster. So a call that several are asked
// runs once. Each is still charged its units, and its gas in time. See journal/tenfold.md.
const (
	memoSlots = 4096
	// memoBytes is the longest answer that is kept.
	memoBytes = 32 << 10
)

// memo holds some of the last calls. A block belongs to one chain, so all chains of a process share it.
var memo [memoSlots]struct {
	sync.Mutex
	block  *archive.Ref
	key    [sha256.Size]byte
	answer []byte
	gas    uint64
}

// ethCallOnce is ethCall, unless an honest endpoint has just answered the same words at the same block.
func (x *exchange) ethCallOnce(p *ethjson.Params, out []byte) ([]byte, error) {
	probe, ordinary := *p, x.fault.Lie == "" && x.fault.Dialect == ""
	block, _, err := x.state(&probe, 1)
	if err != nil || !ordinary || !probe.Block(1).ByHash {
		return x.ethCall(p, out)
	}
	x.words = p.AppendTo(binary.BigEndian.AppendUint64(x.words[:0], x.terms.Load().ExtraGas))
	key := sha256.Sum256(x.words)
	slot := &memo[binary.BigEndian.Uint32(key[:])%memoSlots]
	slot.Lock()
	defer slot.Unlock()
	if slot.block == block && slot.key == key {
		x.gas += slot.gas
		return append(out, slot.answer...), nil
	}
	gasBefore := x.gas
	whole, err := x.ethCall(p, out)
	if err == nil && len(whole)-len(out) <= memoBytes {
		slot.block, slot.key = block, key
		slot.answer, slot.gas = append(slot.answer[:0], whole[len(out):]...), x.gas-gasBefore
	}
	return whole, err
}
