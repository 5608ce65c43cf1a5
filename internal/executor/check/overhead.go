package check

import (
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Overhead returns what a carrier of one member that has passed can cost beside that member's call. It also returns that carrier's bytes.
func (c *Carriage) Overhead(p *Passage) (overhead order.Overhead, bytes int) {
	bytes = contracts.CarrierBytes + p.size()
	size := uint64(bytes)
	gas := p.member.Overhead(c.Manifest.Reserve, p.Uses, p.Spec.OCO != "") + uint64(bytes-contracts.OpenerBytes)*params.TxDataNonZeroGasEIP2028
	for _, supply := range p.supplies {
		if supply.Update != nil {
			used := p.updateGas[supply.Feed]
			gas += used + used/growthPart + ownGasEach + spareSlots*params.SstoreSetGas
			overhead.Fee.Add(&overhead.Fee, &supply.Update.Call.Value)
		}
	}
	floor := params.TxGas + size*dearestByte
	overhead.Gas = max(gas, floor-min(floor, p.Result.Gas)) + size*c.ByteGas
	overhead.Gas = min(overhead.Gas, c.Signable-min(c.Signable, p.Result.Gas)) // No carrier has more.
	return overhead, bytes
}
