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

// secondOpinionWait is how long a transaction that is ready waits for another endpoint's nonce, gas and fees.
// The removal of a stolen key cannot wait for one that hangs.
const secondOpinionWait = 2 * time.Second

// Request is a call to a guard, or without Guard the creation of one.
type Request struct {
	ChainID uint64
	Key     *ecdsa.PrivateKey
	Guard   *common.Address
	Data    []byte
}

// Broadcast sends one transaction to every endpoint, and returns its receipt once two show that it succeeded, or the only one does.
// An error is client.ErrUnknown unless nothing was sent, or as many show a revert. No error repeats a URL.
func (r Request) Broadcast(ctx context.Context, urls []string) (*types.Receipt, error) {
	tx, err := r.prepare(ctx, urls)
	if err != nil {
		return nil, fmt.Errorf("nothing was sent:\n%w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := askEach(ctx, urls, func(chain *ethclient.Client) (*types.Receipt, error) { return deliver(ctx, chain, tx) })
	var shown []*types.Receipt
	said := make([]error, len(urls))
	for range urls {
		a := <-answers
		if said[a.endpoint] = a.err; a.err != nil {
			continue
		}
		agreed := len(urls) == 1 || slices.ContainsFunc(shown, func(other *types.Receipt) bool {
			return other.Status == a.value.Status && other.ContractAddress == a.value.ContractAddress
		})
		switch {
		case !agreed:
			shown = append(shown, a.value)
			said[a.endpoint] = fmt.Errorf("endpoint %d: it shows it mined with status %d, but no other does", a.endpoint, a.value.Status)
		case a.value.Status == types.ReceiptStatusSuccessful:
			return a.value, nil
		default:
			return nil, fmt.Errorf("transaction %s reverted", tx.Hash())
		}
	}
	return nil, unknownError{tx.Hash(), errors.Join(said...)}
}

// prepare returns the transaction that two endpoints draft alike, or else one made from the drafts of all that answer in time.
func (r Request) prepare(ctx context.Context, urls []string) (*types.Transaction, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(inspectLimit, cancel)
	defer patience.Stop()
	answers := askEach(ctx, urls, func(chain *ethclient.Client) (*types.Transaction, error) { return r.draft(ctx, chain) })
	var drafts []*types.Transaction
	failures := make([]error, len(urls))
	for range urls {
		a := <-answers
		if failures[a.endpoint] = a.err; a.err != nil {
			continue
		}
		if slices.ContainsFunc(drafts, func(other *types.Transaction) bool { return other.Hash() == a.value.Hash() }) {
			return a.value, nil
		}
		drafts = append(drafts, a.value)
		patience.Reset(secondOpinionWait)
	}
	if len(drafts) == 0 {
		return nil, errors.Join(failures...)
	}
	id := new(big.Int).SetUint64(r.ChainID)
	return types.SignNewTx(r.Key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
		ChainID: id, Nonce: agreedNonce(drafts), To: r.Guard, Data: r.Data,
		GasTipCap: median(drafts, (*types.Transaction).GasTipCapCmp).GasTipCap(),
		GasFeeCap: median(drafts, (*types.Transaction).GasFeeCapCmp).GasFeeCap(),
		Gas:       median(drafts, func(a, b *types.Transaction) int { return cmp.Compare(a.Gas(), b.Gas()) }).Gas(),
	})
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

// deliver awaits the receipt whatever becomes of the send, since another endpoint may take the transaction.
func deliver(ctx context.Context, chain *ethclient.Client, tx *types.Transaction) (*types.Receipt, error) {
	sent := make(chan error, 1)
	go func() { sent <- chain.SendTransaction(ctx, tx) }()
	if receipt, err := (Sender{Chain: chain}).await(ctx, tx.Hash()); err == nil {
		return receipt, nil
	}
	if err := <-sent; err != nil {
		return nil, fmt.Errorf("it did not acknowledge it: %s", WithoutURL(err))
	}
	return nil, errors.New("it took it, but shows it in no block")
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
	tx   common.Hash
	said error
}

func (e unknownError) Error() string {
	return fmt.Sprintf("transaction %s has left, but its outcome is unknown. Look it up before you send another:\n%v", e.tx, e.said)
}

func (unknownError) Is(target error) bool { return target == client.ErrUnknown }
