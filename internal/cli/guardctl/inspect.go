package guardctl

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

const inspectLimit = 20 * time.Second

// Inspection is what one endpoint shows of a guard.
type Inspection struct {
	Owner common.Address
	// Unlisted are the cluster's keys that are no keepers.
	Unlisted []common.Address
	// Faults say what is wrong, in a sentence each.
	Faults []string
	// isGuard means that the address has a guard's code.
	isGuard bool
}

// Inspect reads a guard at an endpoint's newest block. keys are the cluster's. No error repeats the URL.
func Inspect(ctx context.Context, url string, guard common.Address, keys []common.Address) (Inspection, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectLimit)
	defer cancel()
	var found Inspection
	node, err := ethclient.DialContext(ctx, url)
	if err == nil {
		defer node.Close()
		err = found.read(ctx, node, guard, keys)
	}
	if err != nil {
		return Inspection{}, errors.New(WithoutURL(err))
	}
	return found, nil
}

func (in *Inspection) read(ctx context.Context, node *ethclient.Client, guard common.Address, keys []common.Address) error {
	switch code, err := node.CodeAt(ctx, guard, nil); {
	case err != nil:
		return err
	case len(code) == 0:
		in.fault("%s has no code", guard)
		return nil
	case !bytes.Equal(code, contracts.GuardCode()):
		in.fault("the code of %s has the hash %s, and a guard's has %s", guard, crypto.Keccak256Hash(code), CodeHash())
		return nil
	}
	in.isGuard = true
	view := func(data []byte) (common.Hash, error) {
		word, err := node.CallContract(ctx, ethereum.CallMsg{To: &guard, Data: data}, nil)
		return common.BytesToHash(word), err
	}
	owner, err := view(contracts.Owner())
	if err != nil {
		return err
	}
	in.Owner = common.BytesToAddress(owner[:])
	if slices.Contains(keys, in.Owner) {
		in.fault("its owner %s is one of the cluster's keys", in.Owner)
	}
	for _, key := range keys {
		listed, err := view(contracts.IsKeeper(key))
		if err != nil {
			return err
		}
		if listed == (common.Hash{}) {
			in.Unlisted = append(in.Unlisted, key)
			in.fault("%s is no keeper", key)
		} else if err := in.tryRefund(ctx, node, guard, key); err != nil {
			in.fault("it does not show whether %s takes refunds: %s", key, WithoutURL(err))
		}
	}
	return nil
}

func (in *Inspection) fault(format string, args ...any) {
	in.Faults = append(in.Faults, fmt.Sprintf(format, args...))
}

// Sound describes a guard that has no Faults.
func (in *Inspection) Sound() string {
	return fmt.Sprintf("it has the published code, every key is a keeper, and its owner is %s", in.Owner)
}

// RequireCode fails unless some endpoint shows code at an address. A call to any other succeeds, and does nothing. No error repeats a URL.
func RequireCode(ctx context.Context, urls []string, address common.Address) (err error) {
	for i, url := range urls {
		switch code, failure := codeAt(ctx, url, address); {
		case failure != nil:
			err = errors.Join(err, fmt.Errorf("endpoint %d: %s", i, WithoutURL(failure)))
		case len(code) == 0:
			err = errors.Join(err, fmt.Errorf("endpoint %d: %s has no code, so a call to it would do nothing", i, address))
		default:
			return nil
		}
	}
	return err
}

func codeAt(ctx context.Context, url string, address common.Address) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectLimit)
	defer cancel()
	chain, err := ethclient.DialContext(ctx, url)
	if err != nil {
		return nil, err
	}
	defer chain.Close()
	return chain.CodeAt(ctx, address, nil)
}

// CodeHash is that of every guard.
func CodeHash() common.Hash { return crypto.Keccak256Hash(contracts.GuardCode()) }
