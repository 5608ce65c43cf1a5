package client

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// Carrier is one transaction to the guard, with what became of each order's try in it.
type Carrier struct {
	ChainID uint64         `json:"chain_id"`
	Signer  common.Address `json:"signer"`
	Nonce   uint64         `json:"nonce"`
	Guard   common.Address `json:"guard"`
	// State is its own, whatever its members' are. It has failed if a no-op has used its nonce.
	State State `json:"state"`
	// These describe the transaction that used the nonce, as in Order. FeePaid is the whole fee.
	TxHash       common.Hash   `json:"tx_hash"`
	Outcome      string        `json:"outcome,omitzero" jsonschema:"format=outcome"`
	BlockNumber  uint64        `json:"block_number,omitzero" jsonschema_extras:"x-bigint=true"`
	BlockHash    common.Hash   `json:"block_hash,omitzero"`
	GasUsed      uint64        `json:"gas_used,omitzero" jsonschema_extras:"x-bigint=true"`
	FeePaid      Amount        `json:"fee_paid,omitzero"`
	UpdateFee    Amount        `json:"update_fee,omitzero"`
	RevertReason string        `json:"revert_reason,omitzero"`
	RevertData   hexutil.Bytes `json:"revert_data,omitzero"`
	Attempts     []Attempt     `json:"attempts"`
	Riders       []Rider       `json:"riders"`
}

// Rider is a carrier's member, with what the carrier did for it.
type Rider struct {
	Member
	// State is its order's now, which another carrier may have brought about.
	State State `json:"state"`
	// These are as in Order, but of this carrier alone. They are left out until it is mined, and if the try was void by then or is no longer listed.
	Outcome    string `json:"outcome,omitzero" jsonschema:"format=outcome"`
	SkipReason string `json:"skip_reason,omitzero"`
	GasUsed    uint64 `json:"gas_used,omitzero" jsonschema_extras:"x-bigint=true"`
	FeePaid    Amount `json:"fee_paid,omitzero"`
}

// Carrier returns the one that has an attempt with this hash. It needs a token with no prefix.
func (c *Client) Carrier(ctx context.Context, hash common.Hash) (*Carrier, error) {
	return read[Carrier](ctx, c, request{path: "/v1/carriers/" + hash.Hex(), patience: bulkPatience})
}
