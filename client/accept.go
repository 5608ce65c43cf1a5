package client

import (
	"context"
	"net/http"

	"github.com/ethereum/go-ethereum/common"
)

// AcceptInput is the body of POST /v1/lanes/{chain_id}/{signer}/accept.
type AcceptInput struct {
	// Nonce is the key's next nonce, as the lane's used_nonce shows it.
	Nonce uint64 `json:"nonce" jsonschema:"required"`
}

// AcceptNonce lets a lane whose key has been used before start at a nonce. It needs an admin token, and is safe to repeat.
// The error is ErrConflict if the key has another nonce. Do not call it if the stores may have lost data: orders could trade twice.
func (c *Client) AcceptNonce(ctx context.Context, chainID uint64, signer common.Address, nonce uint64) (*Lane, error) {
	return change[Lane](ctx, c, http.MethodPost, lanePath(chainID, signer)+"/accept", AcceptInput{Nonce: nonce})
}
