package wire

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// memberDigests returns those of the calls in a carrier, or nil for any other calldata.
func memberDigests(calldata []byte) (digests []common.Hash) {
	carrier, err := contracts.DecodeCarrier(calldata)
	if err != nil {
		return nil
	}
	for i := range carrier.Members {
		m := &carrier.Members[i]
		digests = append(digests, order.Call{To: m.Call.To, Value: m.Value, Data: m.Call.Data}.Extended(m.Call.Tail).Digest())
	}
	return digests
}
