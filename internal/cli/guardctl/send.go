// Package guardctl deploys and inspects guards, for operators. No node uses it.
package guardctl

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
)

const pollPeriod = 200 * time.Millisecond

// ErrUnfunded means that a sender cannot pay for its transaction.
var ErrUnfunded = errors.New("too few funds")

// Sender sends single transactions from a key that is not one of the cluster's.
type Sender struct {
	Chain   *ethclient.Client
	ChainID uint64
	Key     *ecdsa.PrivateKey
}

// Address is the key's.
func (s Sender) Address() common.Address { return crypto.PubkeyToAddress(s.Key.PublicKey) }

// SendNext is Broadcast through one endpoint.
func SendNext(ctx context.Context, url string, chainID uint64, key *ecdsa.PrivateKey, guard *common.Address, data []byte) (*types.Receipt, error) {
	return Request{ChainID: chainID, Key: key, Guard: guard, Data: data}.Broadcast(ctx, []string{url})
}

// Send returns a transaction's receipt once it has succeeded. Without an address, it creates a contract. No error repeats the URL.
func (s Sender) Send(ctx context.Context, nonce uint64, to *common.Address, data []byte) (*types.Receipt, error) {
	tx, err := s.sign(ctx, nonce, to, data)
	if err != nil {
		return nil, err
	}
	if err := s.Chain.SendTransaction(ctx, tx); err != nil {
		return nil, fmt.Errorf("transaction %s may not have been sent: %s", tx.Hash(), WithoutURL(err))
	}
	receipt, err := s.await(ctx, tx.Hash())
	switch {
	case err != nil:
		return nil, fmt.Errorf("transaction %s is sent, but in no block yet", tx.Hash())
	case receipt.Status != types.ReceiptStatusSuccessful:
		return nil, fmt.Errorf("transaction %s reverted", tx.Hash())
	}
	return receipt, nil
}

func (s Sender) sign(ctx context.Context, nonce uint64, to *common.Address, data []byte) (*types.Transaction, error) {
	id, idErr := s.Chain.ChainID(ctx)
	balance, balanceErr := s.Chain.BalanceAt(ctx, s.Address(), nil)
	switch err := cmp.Or(idErr, balanceErr); {
	case err != nil:
		return nil, errors.New(WithoutURL(err))
	case id.Uint64() != s.ChainID:
		return nil, fmt.Errorf("the endpoint is on chain %s, not %d", id, s.ChainID)
	case balance.Sign() == 0:
		return nil, fmt.Errorf("%w: %s has none", ErrUnfunded, s.Address())
	}
	gas, err := s.Chain.EstimateGas(ctx, ethereum.CallMsg{From: s.Address(), To: to, Data: data})
	if err != nil {
		return nil, fmt.Errorf("a simulation from %s failed: %s", s.Address(), describeRevert(err))
	}
	price, err := s.Chain.SuggestGasPrice(ctx)
	if err != nil {
		return nil, errors.New(WithoutURL(err))
	}
	tip, err := s.Chain.SuggestGasTipCap(ctx)
	if err != nil {
		tip = new(big.Int).Set(price) // Some endpoints lack that method. The price holds a tip, and the base fee too.
	}
	feeCap := new(big.Int).Add(tip, price.Lsh(price, 1))
	tx, err := types.SignNewTx(s.Key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
		ChainID: id, Nonce: nonce, GasTipCap: tip, GasFeeCap: feeCap, Gas: gas + gas/8, To: to, Data: data,
	})
	if err == nil && balance.Cmp(tx.Cost()) < 0 {
		return nil, fmt.Errorf("%w: %s has %s wei, and needs %s", ErrUnfunded, s.Address(), balance, tx.Cost())
	}
	return tx, err
}

// await returns the receipt of any of the transactions. It asks again after any error, until ctx ends.
func (s Sender) await(ctx context.Context, hashes ...common.Hash) (*types.Receipt, error) {
	for {
		for _, hash := range hashes {
			receipt, err := s.Chain.TransactionReceipt(ctx, hash)
			if err == nil && receipt.TxHash == hash {
				return receipt, nil
			}
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(pollPeriod):
		}
	}
}
