package guardctl

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/client"
)

// replaceAfter is how long the lower of two endpoints' fees gets, if they are far apart. It holds two of Ethereum's blocks.
const replaceAfter = 30 * time.Second

// Request is a call to a guard, or without Guard the creation of one.
type Request struct {
	ChainID uint64
	Key     *ecdsa.PrivateKey
	Guard   *common.Address
	Data    []byte
}

// Broadcast sends a transaction to every endpoint, and returns its receipt once two show that it succeeded, or the only one does.
// An error is client.ErrUnknown unless nothing was sent, or as many show a revert. No error repeats a URL.
func (r Request) Broadcast(ctx context.Context, urls []string) (*types.Receipt, error) {
	offers, err := r.prepare(ctx, urls)
	if err != nil {
		return nil, fmt.Errorf("nothing was sent:\n%w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := askEach(ctx, urls, func(chain *ethclient.Client) (*types.Receipt, error) { return deliver(ctx, chain, offers) })
	var shown []*types.Receipt
	said := make([]error, len(urls))
	for range urls {
		a := <-answers
		if said[a.endpoint] = a.err; a.err != nil {
			continue
		}
		agreed := len(urls) == 1 || slices.ContainsFunc(shown, func(other *types.Receipt) bool {
			return other.TxHash == a.value.TxHash && other.Status == a.value.Status && other.ContractAddress == a.value.ContractAddress
		})
		switch {
		case !agreed:
			shown = append(shown, a.value)
			said[a.endpoint] = fmt.Errorf("endpoint %d: it shows it mined with status %d, but no other does", a.endpoint, a.value.Status)
		case a.value.Status == types.ReceiptStatusSuccessful:
			return a.value, nil
		default:
			return nil, fmt.Errorf("transaction %s reverted", a.value.TxHash)
		}
	}
	return nil, unknownError{offers, errors.Join(said...)}
}

// prepare returns the transaction that two endpoints draft alike, or else one made from the drafts of all that answer in time.
// A second, if any, has the same nonce, and replaces the first if that is not mined.
func (r Request) prepare(ctx context.Context, urls []string) ([]*types.Transaction, error) {
	ctx, cancel := context.WithTimeout(ctx, halfAtMost(ctx, inspectLimit))
	defer cancel()
	answers := askEach(ctx, urls, func(chain *ethclient.Client) (*types.Transaction, error) { return r.draft(ctx, chain) })
	var drafts []*types.Transaction
	failures := make([]error, len(urls))
	for range urls {
		a := <-answers
		if failures[a.endpoint] = a.err; a.err != nil {
			continue
		}
		if slices.ContainsFunc(drafts, func(other *types.Transaction) bool { return other.Hash() == a.value.Hash() }) {
			return []*types.Transaction{a.value}, nil
		}
		drafts = append(drafts, a.value)
	}
	if len(drafts) == 0 {
		return nil, errors.Join(failures...)
	}
	id := new(big.Int).SetUint64(r.ChainID)
	var offers []*types.Transaction
	for _, terms := range termsOf(drafts) {
		terms.ChainID, terms.Nonce, terms.To, terms.Data = id, agreedNonce(drafts), r.Guard, r.Data
		tx, err := types.SignNewTx(r.Key, types.LatestSignerForChainID(id), &terms)
		if err != nil {
			return nil, err
		}
		offers = append(offers, tx)
	}
	return offers, nil
}

// termsOf returns the drafts' median gas and fees. If there are only two and they are far apart, nothing shows which is right, so the
// chain decides. What costs nothing if it is wrong goes first: the lower fees, or the higher gas limit.
func termsOf(drafts []*types.Transaction) []types.DynamicFeeTx {
	byTip, byFeeCap := (*types.Transaction).GasTipCapCmp, (*types.Transaction).GasFeeCapCmp
	byGas := func(a, b *types.Transaction) int { return cmp.Compare(a.Gas(), b.Gas()) }
	middle := types.DynamicFeeTx{GasTipCap: median(drafts, byTip).GasTipCap(), GasFeeCap: median(drafts, byFeeCap).GasFeeCap(), Gas: median(drafts, byGas).Gas()}
	cheap, small := middle, middle
	cheap.GasTipCap, cheap.GasFeeCap = slices.MinFunc(drafts, byTip).GasTipCap(), slices.MinFunc(drafts, byFeeCap).GasFeeCap()
	small.Gas = slices.MinFunc(drafts, byGas).Gas()
	switch {
	case len(drafts) > 2:
	case middle.GasFeeCap.Cmp(new(big.Int).Lsh(cheap.GasFeeCap, 1)) > 0:
		return []types.DynamicFeeTx{cheap, middle}
	case middle.Gas > 2*small.Gas:
		return []types.DynamicFeeTx{middle, small}
	}
	return []types.DynamicFeeTx{middle}
}

// agreedNonce is the first that two drafts have. Failing that it is the highest, since an endpoint may be behind.
func agreedNonce(drafts []*types.Transaction) uint64 {
	var seen []uint64
	for _, draft := range drafts {
		if slices.Contains(seen, draft.Nonce()) {
			return draft.Nonce()
		}
		seen = append(seen, draft.Nonce())
	}
	return slices.Max(seen)
}

// median takes the higher of two in the middle, since too little would leave a stolen key a keeper.
func median(drafts []*types.Transaction, compare func(a, b *types.Transaction) int) *types.Transaction {
	return slices.SortedFunc(slices.Values(drafts), compare)[len(drafts)/2]
}

// draft signs the request as one endpoint sees the chain.
func (r Request) draft(ctx context.Context, chain *ethclient.Client) (*types.Transaction, error) {
	if r.Guard != nil {
		var found Inspection
		if err := found.read(ctx, chain, *r.Guard, nil); err != nil {
			return nil, errors.New(WithoutURL(err))
		} else if !found.isGuard {
			return nil, errors.New(strings.Join(found.Faults, "; "))
		}
	}
	sender := Sender{Chain: chain, ChainID: r.ChainID, Key: r.Key}
	nonce, err := chain.NonceAt(ctx, sender.Address(), nil)
	if err != nil {
		return nil, errors.New(WithoutURL(err))
	}
	return sender.sign(ctx, nonce, r.Guard, r.Data)
}

// deliver sends each offer in its turn. It awaits a receipt whatever becomes of a send, since another endpoint may take the transaction.
func deliver(ctx context.Context, chain *ethclient.Client, offers []*types.Transaction) (*types.Receipt, error) {
	var hashes []common.Hash
	var sent chan error
	for i, tx := range offers {
		hashes, sent = append(hashes, tx.Hash()), make(chan error, 1)
		go func(sent chan<- error) { sent <- chain.SendTransaction(ctx, tx) }(sent)
		turn, end := ctx, func() {}
		if i < len(offers)-1 {
			turn, end = context.WithTimeout(ctx, halfAtMost(ctx, replaceAfter))
		}
		receipt, err := Sender{Chain: chain}.await(turn, hashes...)
		if end(); err == nil {
			return receipt, nil
		}
	}
	if err := <-sent; err != nil {
		return nil, fmt.Errorf("it did not acknowledge it: %s", WithoutURL(err))
	}
	return nil, errors.New("it took it, but shows it in no block")
}

// halfAtMost shortens a wait, so that it leaves half of a short timeout for what follows.
func halfAtMost(ctx context.Context, wait time.Duration) time.Duration {
	if deadline, has := ctx.Deadline(); has {
		return min(wait, time.Until(deadline)/2)
	}
	return wait
}

type answer[T any] struct {
	endpoint int
	value    T
	err      error
}

// askEach gives one answer for each endpoint, as they come.
func askEach[T any](ctx context.Context, urls []string, ask func(*ethclient.Client) (T, error)) <-chan answer[T] {
	answers := make(chan answer[T], len(urls))
	for i, url := range urls {
		go func() {
			a := answer[T]{endpoint: i}
			if chain, err := ethclient.DialContext(ctx, url); err != nil {
				a.err = errors.New(WithoutURL(err))
			} else {
				defer chain.Close()
				a.value, a.err = ask(chain)
			}
			if a.err != nil {
				a.err = fmt.Errorf("endpoint %d: %w", i, a.err)
			}
			answers <- a
		}()
	}
	return answers
}

// unknownError is client.ErrUnknown without its advice to repeat, which here would send a second transaction.
type unknownError struct {
	offers []*types.Transaction
	said   error
}

func (e unknownError) Error() string {
	name := e.offers[0].Hash().Hex()
	if len(e.offers) > 1 {
		name += fmt.Sprintf(", or %s in its place,", e.offers[1].Hash())
	}
	return fmt.Sprintf("transaction %s has left, but its outcome is unknown. Look it up before you send another:\n%v", name, e.said)
}

func (unknownError) Is(target error) bool { return target == client.ErrUnknown }
