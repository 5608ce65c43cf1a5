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

// once makes a method whose second argument is a block repeat what an honest endpoint has just answered to the same words.
func once(name string, run handler) handler {
	return func(x *exchange, p *ethjson.Params, out []byte) ([]byte, error) { return x.runOnce(name, run, p, out) }
}

func (x *exchange) runOnce(name string, run handler, p *ethjson.Params, out []byte) ([]byte, error) {
	if ordinary := x.fault.Lie == "" && x.fault.Dialect == "" && x.fault.GasCap == 0; !ordinary || !p.NamesHash(1) {
		return run(x, p, out)
	}
	probe := *p
	block, _, err := x.state(&probe, 1)
	if err != nil {
		return run(x, p, out)
	}
	x.words = p.AppendTo(binary.BigEndian.AppendUint64(append(x.words[:0], name...), x.terms.Load().ExtraGas))
	key := sha256.Sum256(x.words)
	slot := &memo[binary.BigEndian.Uint32(key[:])%memoSlots]
	slot.Lock()
	defer slot.Unlock()
	if slot.block == block && slot.key == key {
		x.gas += slot.gas
		return append(out, slot.answer...), nil
	}
	gasBefore := x.gas
	whole, err := run(x, p, out)
	if err == nil && len(whole)-len(out) <= memoBytes {
		slot.block, slot.key = block, key
		slot.answer, slot.gas = append(slot.answer[:0], whole[len(out):]...), x.gas-gasBefore
	}
	return whole, err
}
