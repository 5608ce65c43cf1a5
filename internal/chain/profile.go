package chain

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// preset is a Profile with its default fee ceilings. Each open slot reserves a no-op's gas at the
// no-op ceiling, so a higher one asks for richer signers.
type preset struct {
	Profile
	ceilings order.Ceilings
}

func gwei(call, noop uint64) order.Ceilings {
	return order.Ceilings{Call: call * params.GWei, Noop: noop * params.GWei}
}

// A batch of 100 is the most that Erigon and proxyd take.
const providerBatch = 100

// usualFeeLift is for a chain whose market is not known.
const usualFeeLift = 4

var (
	// A pool guarantees each sender 16 places, and keeps 64 behind a gap.
	ethereum = preset{Profile{
		BlockTime: 12 * time.Second, EmptyBlocks: true, Replacement: true, PendingNonce: true,
		MaxHeadAge: 40 * time.Second, InclusionBlocks: 2, MaxInFlight: 1024, MaxInFlightPerSigner: 16,
		MaxBatch: providerBatch, MinTip: params.GWei / 100, FeeHeadroom: 8, MaxFeeLift: 16,
	}, gwei(500, 1000)}
	// Sends go to the sequencer's private pool, which the pending nonce of other nodes omits.
	opStack = preset{Profile{
		BlockTime: 2 * time.Second, EmptyBlocks: true, Replacement: true,
		MaxHeadAge: 10 * time.Second, InclusionBlocks: 2, MaxInFlight: 2048, MaxInFlightPerSigner: 64,
		MaxBatch: providerBatch, MinTip: params.GWei / 1000, FeeHeadroom: 50, L1FeeReserve: params.Ether / 10_000,
		Window: 128, MaxFeeLift: 64,
	}, gwei(20, 50)}
	base = quicker(opStack, 200*time.Millisecond, 5)
	// There is no pool, only the sequencer's queue, which goes by tip. There is no block without a transaction, yet it is never idle.
	arbitrum = preset{Profile{
		BlockTime: 250 * time.Millisecond, Idling: NeverIdles, Replacement: true, MaxHeadAge: 10 * time.Second, InclusionBlocks: 4,
		MaxInFlight: 900, MaxInFlightPerSigner: 64, MaxBatch: providerBatch, FeeHeadroom: 100, MaxFeeLift: 64, DataCostsGas: true,
	}, gwei(20, 50)}
	polygon = preset{Profile{
		BlockTime: 2 * time.Second, EmptyBlocks: true, Replacement: true, PendingNonce: true,
		MaxHeadAge: 12 * time.Second, InclusionBlocks: 3, MaxInFlight: 1024, MaxInFlightPerSigner: 16,
		MaxBatch: providerBatch, MinTip: 25 * params.GWei, FeeHeadroom: 8,
	}, gwei(5000, 10_000)}
	// The base fee is zero, so the tip is the whole price.
	bsc = preset{Profile{
		BlockTime: 450 * time.Millisecond, EmptyBlocks: true, Replacement: true, PendingNonce: true,
		MaxHeadAge: 6 * time.Second, InclusionBlocks: 4, MaxInFlight: 2048, MaxInFlightPerSigner: 200,
		MaxBatch: providerBatch, MinTip: params.GWei / 10, FeeHeadroom: 8,
	}, gwei(20, 50)}
	// anvil's pool has no limit, and it may mine only on demand. Its time for a block's receipts grows with
	// the square of the block's size, and one call for them all takes seconds, on one thread.
	anvil = preset{Profile{
		BlockTime: time.Second, Idling: Idles, SteadyFinality: true, Replacement: true, PendingNonce: true,
		MaxHeadAge: 5 * time.Second, InclusionBlocks: 3, MaxInFlight: 16_384, MaxInFlightPerSigner: 2048,
		MaxBatch: providerBatch, MaxBlockReceipts: 256, MinTip: params.GWei / 1000, FeeHeadroom: 8,
	}, gwei(200, 400)}
	// Nothing is assumed of an unknown chain that would stop orders or misjudge them if false.
	generic = preset{Profile{
		BlockTime: time.Second, Replacement: true, PendingNonce: true,
		MaxHeadAge: 30 * time.Second, InclusionBlocks: 3, MaxInFlight: 2048, MaxInFlightPerSigner: 64,
		MaxBatch: providerBatch, MinTip: params.GWei / 1000, FeeHeadroom: 8, DataCostsGas: true,
	}, gwei(200, 400)}

	presets = map[uint64]preset{
		1: ethereum, 11155111: ethereum, 560048: ethereum,
		10: opStack, 11155420: opStack, 8453: base, 84532: base,
		42161: arbitrum, 421614: arbitrum,
		137: polygon, 80002: polygon,
		56: bsc, 97: bsc,
		31337: anvil,
		1337:  idling(generic), // The development chain of go-ethereum.
		9001:  simulated(250*time.Millisecond, true, 2, 5000),
		9002:  simulated(250*time.Millisecond, false, 2, 5000),
		9003:  simulated(time.Second, true, 4, 19_500),
	}
)

func quicker(p preset, blockTime time.Duration, inclusionBlocks uint64) preset {
	p.BlockTime, p.InclusionBlocks = blockTime, inclusionBlocks
	return p
}

func idling(p preset) preset {
	p.Idling, p.SteadyFinality = Idles, true
	return p
}

func simulated(blockTime time.Duration, replacement bool, inclusionBlocks uint64, inFlight int) preset {
	return preset{Profile{
		BlockTime: blockTime, EmptyBlocks: true, SteadyFinality: true, Replacement: replacement, PendingNonce: true,
		MaxHeadAge: 2*time.Second + 3*blockTime, InclusionBlocks: inclusionBlocks,
		MaxInFlight: inFlight, MaxInFlightPerSigner: 5000,
		MaxBatch: 1000, MinTip: params.GWei / 1000, FeeHeadroom: 200,
	}, gwei(50, 100)}
}

// DefaultProfile returns a chain's preset and its default fee ceilings. For a chain that has no
// preset it returns a careful generic one, and false.
func DefaultProfile(chainID uint64) (Profile, order.Ceilings, bool) {
	p, known := presets[chainID]
	if !known {
		p = generic
	}
	p.ID, p.TakesLarge = chainID, known
	p.Window, p.MaxFeeLift = cmp.Or(p.Window, p.MaxInFlightPerSigner), cmp.Or(p.MaxFeeLift, usualFeeLift)
	return p.Profile, p.ceilings, known
}

// HoldsSends reports whether the chain's sequencer may answer a send only once it is in a block, and keeps one that comes early for a moment.
func (p *Profile) HoldsSends() bool {
	return !p.PendingNonce && (!p.Replacement || p.FeeRule().Backlog != nil)
}
