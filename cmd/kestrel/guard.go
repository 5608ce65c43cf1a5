package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/cli/guardctl"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

type guardCmd struct {
	cli.ConfigFlag
	Chain uint64          `placeholder:"ID" help:"The chain, if the configuration has several."`
	At    *config.Address `placeholder:"ADDRESS" help:"A guard other than the configured one, such as its successor or its predecessor."`

	Verify guardVerifyCmd `cmd:"" default:"1" help:"Check each guard's code, owner and keepers, and print the owner's calls that are missing."`
	Deploy guardDeployCmd `cmd:"" help:"Create a guard whose keepers are the cluster's keys."`
	Keeper guardKeeperCmd `cmd:"" help:"The owner's call that lists a keeper, or takes one off the list."`
	Call   guardCallCmd   `cmd:"" help:"The owner's call that has the guard make another, to approve a venue or to move what it holds."`
	Owner  guardOwnerCmd  `cmd:"" help:"The owner's call that names the next owner. Nothing changes until that one accepts."`
	Accept guardAcceptCmd `cmd:"" help:"The next owner's call that takes the guard over."`
}

// guardSite is one chain of a cluster, with its endpoints' URLs.
type guardSite struct {
	id    uint64
	guard common.Address
	urls  []string
	// keepers are the keys that send carriers, which a treasury does not.
	keys, keepers []common.Address
}

// sites returns the chain that was asked for, or else all.
func (c *guardCmd) sites() (sites []guardSite, err error) {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return nil, err
	}
	for _, chain := range cluster.Chains {
		if c.Chain != 0 && chain.ID != c.Chain {
			continue
		}
		urls, err := config.PathsOf(c.Config).Endpoints(&chain)
		if err != nil {
			return nil, err
		}
		site := guardSite{chain.ID, chain.Policy.Guard, urls, cluster.Addresses(), cluster.Senders()}
		if c.At != nil {
			site.guard = common.Address(*c.At)
		}
		sites = append(sites, site)
	}
	if len(sites) == 0 {
		return nil, fmt.Errorf("%s has no chain %d", c.Config, c.Chain)
	}
	return sites, nil
}

func (c *guardCmd) site() (guardSite, error) {
	sites, err := c.sites()
	if err != nil {
		return guardSite{}, err
	}
	if len(sites) > 1 {
		return guardSite{}, errors.New("the configuration has several chains: name one with --chain")
	}
	return sites[0], nil
}

func (s guardSite) mayOwn(owner common.Address) error {
	if owner == (common.Address{}) || slices.Contains(s.keys, owner) {
		return errors.New("the owner must be an address that you control, and none of the cluster's keys")
	}
	return nil
}

func (s guardSite) unguarded() bool { return s.guard == common.Address{} }

var errNoGuard = errors.New("the configuration names no guard: `kestrel guard deploy` creates one")

type guardVerifyCmd struct{}

func (*guardVerifyCmd) Run(ctx context.Context, parent *guardCmd) error {
	sites, err := parent.sites()
	if err != nil {
		return err
	}
	sites = slices.DeleteFunc(sites, guardSite.unguarded)
	if len(sites) == 0 {
		return errNoGuard
	}
	for _, site := range sites {
		if !site.verify(ctx) {
			err = errors.Join(err, fmt.Errorf("the guard of chain %d is not verified", site.id))
		}
	}
	return err
}

func (s guardSite) verify(ctx context.Context) (sound bool) {
	fmt.Printf("Chain %d, guard %s\n", s.id, s.guard)
	sound = true
	var unlisted []common.Address
	for i, url := range s.urls {
		found, err := guardctl.Inspect(ctx, url, s.guard, s.keepers)
		verdict := found.Sound()
		switch {
		case err != nil:
			sound, verdict = false, "it cannot be read: "+err.Error()
		case len(found.Faults) > 0:
			sound, verdict = false, strings.Join(found.Faults, "; ")
		}
		fmt.Printf("  endpoint %d: %s\n", i, verdict)
		unlisted = append(unlisted, found.Unlisted...)
	}
	for _, key := range s.keepers {
		if slices.Contains(unlisted, key) {
			fmt.Printf("If %[1]s was taken off the list, as a stolen key is, retire it. Only if it is new, run `kestrel guard keeper %[1]s`.\n", key)
		}
	}
	return sound
}

func printCall(to string, data []byte) { fmt.Printf("  to    %s\n  data  %#x\n", to, data) }

// senderFlags choose between printing a transaction and sending it.
type senderFlags struct {
	KeyFile        string        `type:"path" placeholder:"FILE" help:"Send it from this key, in a keystore file or as 64 hex digits. Without one it is printed, for your own wallet."`
	PassphraseFile string        `type:"path" placeholder:"FILE" help:"The passphrase of that keystore file."`
	Timeout        time.Duration `default:"2m" help:"How long to wait for its block (default: ${default})."`
}

// send creates a contract if it is given no address.
func (f *senderFlags) send(ctx context.Context, site guardSite, to *common.Address, data []byte) (*types.Receipt, error) {
	key, err := readKey(f.KeyFile, f.PassphraseFile)
	if err != nil {
		return nil, err
	}
	if slices.Contains(site.keys, crypto.PubkeyToAddress(key.PublicKey)) {
		return nil, errors.New("--key-file: this is one of the cluster's keys, whose nonces only the cluster may use")
	}
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	receipt, err := guardctl.Request{ChainID: site.id, Key: key, Guard: to, Data: data}.Broadcast(ctx, site.urls)
	if err == nil {
		fmt.Printf("Transaction %s is in block %d.\n", receipt.TxHash, receipt.BlockNumber)
	}
	return receipt, err
}

func (f *senderFlags) asOwner(ctx context.Context, parent *guardCmd, data []byte) error {
	site, err := parent.site()
	switch {
	case err != nil:
	case site.unguarded():
		err = errNoGuard
	case f.KeyFile == "":
		printCall(site.guard.Hex(), data)
	default:
		_, err = f.send(ctx, site, &site.guard, data)
	}
	return err
}

type guardDeployCmd struct {
	Owner config.Address `required:"" placeholder:"ADDRESS" help:"Who lists its keepers and can move what it holds, such as a multisig."`
	senderFlags
}

func (c *guardDeployCmd) Run(ctx context.Context, parent *guardCmd) error {
	site, err := parent.site()
	if err != nil {
		return err
	}
	owner := common.Address(c.Owner)
	if err := site.mayOwn(owner); err != nil {
		return err
	}
	keepers, err := site.nextKeepers(ctx)
	if err != nil {
		return err
	}
	creation := contracts.DeployGuard(owner, keepers)
	if c.KeyFile == "" {
		printCall("(none: it creates a contract)", creation)
		return nil
	}
	receipt, err := c.send(ctx, site, nil, creation)
	if err == nil {
		fmt.Printf("Add this to [[chain]] %d, and then run `kestrel guard verify`:\nguard = %q\n", site.id, receipt.ContractAddress.Hex())
	}
	return err
}

// nextKeepers leaves out the keys that the present guard does not list, since its owner may have removed them as stolen.
func (s guardSite) nextKeepers(ctx context.Context) ([]common.Address, error) {
	if s.unguarded() {
		return s.keepers, nil
	}
	unlisted, err := guardctl.Ask(ctx, s.urls, s.guard, s.keepers).Unlisted()
	if err != nil {
		return nil, fmt.Errorf("the present guard's keepers cannot be read: %w", err)
	}
	for _, key := range unlisted {
		fmt.Printf("%s is left out, since it is no keeper of the present guard.\n", key)
	}
	return slices.DeleteFunc(slices.Clone(s.keepers), func(key common.Address) bool { return slices.Contains(unlisted, key) }), nil
}

type guardKeeperCmd struct {
	Address config.Address `arg:"" help:"The keeper."`
	Remove  bool           `help:"Take it off the list."`
	senderFlags
}

func (c *guardKeeperCmd) Run(ctx context.Context, parent *guardCmd) error {
	return c.asOwner(ctx, parent, contracts.SetKeeper(common.Address(c.Address), !c.Remove))
}

type guardCallCmd struct {
	To    config.Address `required:"" placeholder:"ADDRESS" help:"The address that the guard calls."`
	Data  hexutil.Bytes  `placeholder:"0x…" help:"The calldata."`
	Value config.Amount  `placeholder:"AMOUNT" help:"What the guard sends from its own balance, such as 0.5ether."`
	senderFlags
}

func (c *guardCallCmd) Run(ctx context.Context, parent *guardCmd) error {
	site, err := parent.site()
	if err != nil {
		return err
	}
	if onlyPays := len(c.Data) == 0 && !c.Value.Wei.IsZero(); !onlyPays {
		if err := guardctl.RequireCode(ctx, site.urls, common.Address(c.To)); err != nil {
			return fmt.Errorf("--to: %w", err)
		}
	}
	return c.asOwner(ctx, parent, contracts.CallAsGuard(common.Address(c.To), c.Value.Wei.ToBig(), c.Data))
}

type guardOwnerCmd struct {
	Address config.Address `arg:"" help:"The next owner. Naming the present one withdraws an offer."`
	senderFlags
}

func (c *guardOwnerCmd) Run(ctx context.Context, parent *guardCmd) error {
	site, err := parent.site()
	if err := cmp.Or(err, site.mayOwn(common.Address(c.Address))); err != nil {
		return err
	}
	return c.asOwner(ctx, parent, contracts.OfferOwnership(common.Address(c.Address)))
}

type guardAcceptCmd struct{ senderFlags }

func (c *guardAcceptCmd) Run(ctx context.Context, parent *guardCmd) error {
	return c.asOwner(ctx, parent, contracts.AcceptOwnership())
}
