package devnet

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/internal/cli/guardctl"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const (
	// ownerFile holds the private key of the guards' owner. Its first transaction on each chain creates the guard.
	ownerFile = "operator/guard-owner.key"
	// deployPeriod passes between tries to deploy, and a try lasts deployLimit at most.
	deployPeriod = 250 * time.Millisecond
	deployLimit  = 30 * time.Second
)

var errNonceUsed = errors.New("the first transaction of guard_owner was to create it, and did not: use a new directory")

// newOwner returns the key of a new cluster's guard owner, as its file holds it, and its address.
func newOwner() (string, common.Address, error) {
	key, err := crypto.GenerateKey()
	if err != nil {
		return "", common.Address{}, err
	}
	return hex.EncodeToString(crypto.FromECDSA(key)), crypto.PubkeyToAddress(key.PublicKey), nil
}

// guardedSimulator has a genesis as if the owner's first transaction had created a guard, with every key as a keeper.
type guardedSimulator struct {
	*simulator
	owner common.Address
}

func (s guardedSimulator) Settings(signers []common.Address) any {
	ownerSlot, yes := common.Hash{}, common.Hash{31: 1}
	storage := map[common.Hash]common.Hash{ownerSlot: common.BytesToHash(s.owner[:])}
	for _, keeper := range signers {
		storage[contracts.KeeperSlot(keeper)] = yes
	}
	guard := simchain.Account{Address: crypto.CreateAddress(s.owner, 0), Code: contracts.GuardCode(), Storage: storage}
	settings := s.config
	settings.Fund = slices.Concat(signers, settings.Fund, []common.Address{s.owner})
	settings.Accounts = slices.Concat(settings.Accounts, []simchain.Account{{Address: s.owner}, guard})
	return settings
}

// guarding returns configure, extended to send every allowed contract's orders through the guard.
// It batches them, unless they go to a contract of the user's own, for which only the user can vouch.
func guarding(owner common.Address, usersOwn []common.Address, configure func(*config.File)) func(*config.File) {
	return func(file *config.File) {
		if configure != nil {
			configure(file)
		}
		for i := range file.Chains {
			chain := &file.Chains[i]
			chain.Guard = new(config.Address(crypto.CreateAddress(owner, 0)))
			for j := range chain.Allow {
				allow, to := &chain.Allow[j], common.Address(chain.Allow[j].To)
				isOurs := to == perps.Address || to == perps.VenueAddress || !slices.Contains(usersOwn, to)
				allow.Guarded = !allow.NoCode
				allow.Batched = allow.Guarded && isOurs
			}
		}
	}
}

// GuardOwnerKey returns the key of Info.GuardOwner.
func (c *Cluster) GuardOwnerKey() (*ecdsa.PrivateKey, error) {
	return crypto.LoadECDSA(c.GuardOwnerFile())
}

// GuardOwnerFile returns the path of that key.
func (c *Cluster) GuardOwnerFile() string { return c.paths.Resolve(ownerFile) }

// deployGuards creates the guard on each chain that is not simulated, once its owner has funds there. It returns at once.
func (c *Cluster) deployGuards() error {
	info := c.Info()
	if info.GuardOwner == (common.Address{}) {
		return nil
	}
	key, err := c.GuardOwnerKey()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var deploying sync.WaitGroup
	c.stopDeploying = func() { cancel(); deploying.Wait() }
	for _, chain := range info.Chains {
		if chain.Control == "" && chain.Guard == crypto.CreateAddress(info.GuardOwner, 0) {
			deploying.Go(func() { c.deployGuard(ctx, chain, key) })
		}
	}
	return nil
}

// deployGuard tries the endpoints in turn until the guard is there.
func (c *Cluster) deployGuard(ctx context.Context, chain Chain, key *ecdsa.PrivateKey) {
	told := map[string]bool{}
	tell := func(news string) {
		if c.options.OnGuard != nil && !told[news] && ctx.Err() == nil {
			told[news] = true
			c.options.OnGuard(fmt.Sprintf("The guard of chain %d %s.", chain.ChainID, news))
		}
	}
	for try := 0; load.Sleep(ctx, deployPeriod) == nil; try++ {
		switch err := deployThrough(ctx, chain.RPC[try%len(chain.RPC)], chain, key, c.Info().Addresses); {
		case err == nil:
			tell("is deployed at " + chain.Guard.Hex())
			return
		case errors.Is(err, guardctl.ErrUnfunded):
			tell("waits until its owner has the funds to deploy it")
		default:
			tell("is not deployed yet: " + err.Error())
		}
	}
}

// deployThrough returns nil if the guard is there when it ends. No error repeats the URL.
func deployThrough(ctx context.Context, url string, chain Chain, key *ecdsa.PrivateKey, keepers []common.Address) error {
	ctx, cancel := context.WithTimeout(ctx, deployLimit)
	defer cancel()
	node, err := ethclient.DialContext(ctx, url)
	if err != nil {
		return errors.New(guardctl.WithoutURL(err))
	}
	defer node.Close()
	owner := guardctl.Sender{Chain: node, ChainID: chain.ChainID, Key: key}
	nonce, nonceErr := node.NonceAt(ctx, owner.Address(), nil)
	code, codeErr := node.CodeAt(ctx, chain.Guard, nil)
	switch err := cmp.Or(nonceErr, codeErr); {
	case err != nil:
		return errors.New(guardctl.WithoutURL(err))
	case len(code) > 0:
		return nil
	case nonce > 0:
		return errNonceUsed
	}
	_, err = owner.Send(ctx, 0, nil, contracts.DeployGuard(owner.Address(), keepers))
	return err
}

// SetKeeper has the owner list a keeper of every guard, or take it off the list, and waits until that is mined.
func (c *Cluster) SetKeeper(ctx context.Context, keeper common.Address, listed bool) error {
	key, err := c.GuardOwnerKey()
	for _, chain := range c.Info().Chains {
		if err == nil {
			_, err = guardctl.SendNext(ctx, cmp.Or(chain.Control, chain.RPC[0]), chain.ChainID, key, &chain.Guard, contracts.SetKeeper(keeper, listed))
		}
	}
	return err
}
