package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// CodeRecovering refuses a key that may have run in a history which the store has lost. The outcome is unknown.
const CodeRecovering = "recovering"

// Step is what a recovery waits for.
type Step string

// The steps, in order.
const (
	StepUpgrade Step = "upgrade"
	StepFence   Step = "fence"
	StepSettle  Step = "settle"
	StepAdopt   Step = "adopt"
	StepResume  Step = "resume"
	StepRelease Step = "release"
	StepNone    Step = "none"
)

// Recovery answers GET /v1/recovery.
type Recovery struct {
	// Next is the step of the least advanced shard, and Advice says how to take it.
	Next   Step   `json:"next"`
	Advice string `json:"advice"`
	// Shards are those that have gone back in time and have not resumed.
	Shards []ShardRecovery `json:"shards"`
	// Outside counts the outside transactions without a mark that are neither adopted nor dismissed.
	Outside int `json:"outside"`
	// Held counts the orders that wait to be submitted again or released.
	Held int `json:"held"`
	// Marked counts the lost calls that the recovery has found by their marks. They need no step.
	Marked uint64 `json:"marked"`
	// History changes whenever a shard goes back in time, and Position also with each begin, resume and release. Both are set from version 5.
	History  string `json:"history,omitzero"`
	Position string `json:"position,omitzero"`
	// Partial means that some shard is left out. Only a GET with the parameter within does that, and a begin with its position.
	Partial bool `json:"partial,omitzero"`
	// Released is how many orders this request released.
	Released int `json:"released,omitzero"`
}

// ShardRecovery is one shard that has gone back in time.
type ShardRecovery struct {
	Shard int    `json:"shard"`
	Cause string `json:"cause"`
	// KnownUntil is a time up to which it has kept everything, if one is known. Later orders and cancellations may be lost.
	KnownUntil time.Time `json:"known_until,omitzero"`
	// LastLossAfter is set if the shard has recovered before. A client that had replayed the earlier losses by this time need go back no further.
	LastLossAfter time.Time      `json:"last_loss_after,omitzero"`
	Lanes         []LaneRecovery `json:"lanes"`
	// Generation changes if the shard goes back in time again. Clients must then replay again.
	Generation uint64 `json:"generation"`
}

// LaneRecovery is one lane's part in a recovery.
type LaneRecovery struct {
	ChainID uint64         `json:"chain_id"`
	Signer  common.Address `json:"signer"`
	// Window is how many nonces the fence uses up.
	Window uint64 `json:"window"`
	// FinalNonce has to reach FenceNonce, which is zero until the fence is started.
	FinalNonce uint64 `json:"final_nonce"`
	FenceNonce uint64 `json:"fence_nonce"`
	// Unwatched is why some of the lane's lost transactions cannot be listed, if they cannot.
	Unwatched string `json:"unwatched,omitzero"`
	// StaysHalted is why the lane will stay halted when the recovery ends, if it will.
	StaysHalted string `json:"stays_halted,omitzero"`
}

// Outside is a mined transaction from one of the cluster's keys that the journal does not hold, and that has no mark.
type Outside struct {
	TxHash      common.Hash    `json:"tx_hash"`
	ChainID     uint64         `json:"chain_id"`
	Signer      common.Address `json:"signer"`
	Nonce       uint64         `json:"nonce"`
	To          common.Address `json:"to"`
	BlockNumber uint64         `json:"block_number"`
	Final       bool           `json:"final"`
	Reverted    bool           `json:"reverted"`
	// Keys are a few of the open orders that make its call, which it holds. MoreKeys counts the rest.
	Keys     []string `json:"keys" jsonschema:"format=key"`
	MoreKeys int      `json:"more_keys"`
	// Risky means that it succeeded and could be an order's, which would trade twice if it were dismissed.
	Risky bool `json:"risky"`
}

// OutsidePage answers GET /v1/recovery/transactions.
type OutsidePage struct {
	Transactions []Outside `json:"transactions"`
	// Next is the "from" of the next page, or null on the last.
	Next *string `json:"next" jsonschema:"nullable"`
}

// Adoption says that an outside transaction was a key's.
type Adoption struct {
	Key    string      `json:"key" jsonschema:"required,format=key"`
	TxHash common.Hash `json:"tx_hash" jsonschema:"required"`
	// OtherCall allows it although the key is only known with other calls, or with another signer, or is not known and looks mistyped.
	OtherCall bool `json:"other_call,omitzero"`
}

// Resolutions answers a request to adopt or dismiss.
type Resolutions struct {
	Done    int          `json:"done"`
	Refused []Unresolved `json:"refused"`
}

// Unresolved is a transaction that was not adopted or dismissed.
type Unresolved struct {
	Key    string      `json:"key,omitzero" jsonschema:"format=key"`
	TxHash common.Hash `json:"tx_hash"`
	Why    string      `json:"why"`
}

// Recovery says where a recovery stands.
func (c *Client) Recovery(ctx context.Context) (*Recovery, error) {
	return read[Recovery](ctx, c, request{path: "/v1/recovery", patience: bulkPatience})
}

// Outside returns a page of the outside transactions that are neither adopted nor dismissed. from is empty for the first.
func (c *Client) Outside(ctx context.Context, from string) (*OutsidePage, error) {
	return read[OutsidePage](ctx, c, request{path: "/v1/recovery/transactions?from=" + url.QueryEscape(from), patience: bulkPatience})
}

// BeginRecovery declares that the stores have lost data, which a restore does by itself. It needs an
// admin token, like the calls below. While some shard is down it halts the others, and waits for that one.
func (c *Client) BeginRecovery(ctx context.Context) (*Recovery, error) {
	for round, halted := 0, false; ; round, halted = round+1, true {
		at, err := read[Recovery](ctx, c, request{path: "/v1/recovery?" + within(round), patience: bulkPatience})
		switch {
		case err != nil && halted:
			return nil, verdict(fmt.Errorf("some shards are halted, but another has not answered: %w", err), true)
		case err != nil:
			return nil, verdict(err, false)
		}
		r, err := c.stepAt(ctx, at, "/v1/recovery/begin", struct{}{})
		if err != nil && halted {
			return nil, verdict(errors.New("some shards are halted, but another may not be"), true)
		} else if err != nil || !r.Partial {
			return r, err
		}
		time.Sleep(maxPause)
	}
}

// stepOnce takes a step at the recovery's present position, so that no try of it acts after another has been answered.
func (c *Client) stepOnce(ctx context.Context, path string, input any) (*Recovery, error) {
	r, err := c.Recovery(ctx)
	if err != nil {
		return nil, verdict(err, false)
	}
	return c.stepAt(ctx, r, path, input)
}

func (c *Client) stepAt(ctx context.Context, r *Recovery, path string, input any) (*Recovery, error) {
	return change[Recovery](ctx, c, http.MethodPost, path+"?position="+url.QueryEscape(r.Position), input)
}

// Fence starts the no-ops after which no lost signature can be mined. A window above
// max_in_flight_per_signer replaces that.
func (c *Client) Fence(ctx context.Context, window uint64) (*Recovery, error) {
	return change[Recovery](ctx, c, http.MethodPost, "/v1/recovery/fence", FenceInput{Window: window})
}

// Adopt ends each key's order as its transaction did. It takes up to MaxBatch.
func (c *Client) Adopt(ctx context.Context, adoptions []Adoption) (*Resolutions, error) {
	return change[Resolutions](ctx, c, http.MethodPost, "/v1/recovery/adopt", AdoptInput{Adoptions: adoptions})
}

// Dismiss declares that transactions were no order's. It takes up to MaxBatch. The error is ErrConflict
// unless acceptRisk is the number of them that are Risky.
func (c *Client) Dismiss(ctx context.Context, hashes []common.Hash, acceptRisk int) (*Resolutions, error) {
	return change[Resolutions](ctx, c, http.MethodPost, "/v1/recovery/dismiss", DismissInput{TxHashes: hashes, AcceptRisk: uint64(acceptRisk)})
}

// Resume ends the recovery, and leaves its chains paused. The error is ErrConflict, with the reason, while that is not safe.
func (c *Client) Resume(ctx context.Context, acceptUnwatched bool) (*Recovery, error) {
	return c.stepOnce(ctx, "/v1/recovery/resume", ResumeInput{AcceptUnwatched: acceptUnwatched})
}

// Release frees the held orders whose keys start with prefix, which must not be empty. Any of them may have
// been cancelled in the lost history, so the error is ErrConflict unless acceptRisk is their number.
func (c *Client) Release(ctx context.Context, prefix string, acceptRisk int) (*Recovery, error) {
	return c.stepOnce(ctx, "/v1/recovery/release", ReleaseInput{Prefix: &prefix, AcceptRisk: uint64(acceptRisk)})
}

// ReleaseAll is Release for every held order.
func (c *Client) ReleaseAll(ctx context.Context, acceptRisk int) (*Recovery, error) {
	return c.stepOnce(ctx, "/v1/recovery/release", ReleaseInput{All: true, AcceptRisk: uint64(acceptRisk)})
}

// recovering reports whether a problem will last until an operator ends a recovery. Asking again at
// once is pointless, and would keep the rest of a replay from being sent.
func (p *Problem) recovering() bool { return p != nil && p.Code == CodeRecovering }
