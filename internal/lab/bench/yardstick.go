package bench

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// yardstick is the mean gas of an order for senders other than Kestrel. Neither has marks, conditions or tickets.
type yardstick struct {
	// alone is in a transaction of its own. bare is in batches as large as a transaction may be, with each market's orders together.
	alone, bare uint64
}

// weigh takes calls to a venue, sorted by market.
func weigh(venue common.Address, calls [][]byte, extraGas uint64) (yardstick, error) {
	alone, errAlone := perps.Weigh(venue, calls, 0, extraGas)
	bare, errBare := perps.Weigh(venue, calls, params.MaxTxGas-perps.VenueGas, extraGas)
	return yardstick{alone / uint64(len(calls)), bare / uint64(len(calls))}, errors.Join(errAlone, errBare)
}
