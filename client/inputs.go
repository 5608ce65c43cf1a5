package client

import "github.com/ethereum/go-ethereum/common"

// BatchInput is the body of POST /v1/orders/batch.
type BatchInput struct {
	Orders []Request `json:"orders" jsonschema:"required,maxItems=1000"`
}

// CancelInput is the body of POST /v1/orders/cancel.
type CancelInput struct {
	// Prefix cannot be empty, so that an unset variable in a script does not cancel every order of every trader.
	Prefix string `json:"prefix" jsonschema:"required,format=name"`
	// Position, from GET /v1/position, spares the orders that were saved after it, however late the request arrives.
	Position string `json:"position" jsonschema:"required"`
	// Stepwise asks for an answer after about a second, with a next if orders are left.
	Stepwise bool `json:"stepwise,omitzero"`
}

// FenceInput is the body of POST /v1/recovery/fence.
type FenceInput struct {
	// Window is the highest max_in_flight_per_signer of the lost history, if that was higher than now.
	// Its maximum keeps a slip of the hand from spending the signers' funds on no-ops.
	Window uint64 `json:"window" jsonschema:"maximum=100000"`
}

// AdoptInput is the body of POST /v1/recovery/adopt.
type AdoptInput struct {
	Adoptions []Adoption `json:"adoptions" jsonschema:"required,maxItems=1000"`
}

// DismissInput is the body of POST /v1/recovery/dismiss.
type DismissInput struct {
	TxHashes []common.Hash `json:"tx_hashes" jsonschema:"required,maxItems=1000"`
	// AcceptRisk must be how many of them are risky, unless none is. If one was an order's, that order can trade twice.
	AcceptRisk uint64 `json:"accept_risk,omitzero" jsonschema:"maximum=1000000000"`
}

// ResumeInput is the body of POST /v1/recovery/resume.
type ResumeInput struct {
	// AcceptUnwatched resumes although some lanes are unwatched.
	AcceptUnwatched bool `json:"accept_unwatched"`
}

// ReleaseInput is the body of POST /v1/recovery/release. Give either Prefix or All.
type ReleaseInput struct {
	Prefix *string `json:"prefix,omitzero" jsonschema:"format=name"`
	All    bool    `json:"all,omitzero"`
	// AcceptRisk must be how many orders it frees, unless none. One whose cancellation was lost will run.
	AcceptRisk uint64 `json:"accept_risk,omitzero" jsonschema:"maximum=1000000000"`
}
