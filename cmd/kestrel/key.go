package main

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

type keyCmd struct {
	cli.ConfigFlag
	Add    keyAddCmd    `cmd:"" help:"Make a key, or name one in a KMS or an HSM, and print its address."`
	Import keyImportCmd `cmd:"" help:"Take over an existing key, which nothing else may use from then on."`
	Accept keyAcceptCmd `cmd:"" help:"Let the lane of a key that has been used before start. Never do this after the stores have lost data: run 'kestrel recover begin' then."`
	List   keyListCmd   `cmd:"" help:"List the addresses and their shards."`
}

type keyFlags struct {
	Shard                  *int   `placeholder:"N" help:"The shard that owns the key's lanes (default: the one with the fewest keys)."`
	NamedOnly              bool   `xor:"named" help:"Keep the key for the orders that name it as their signer, from the tokens that list it. This is the default for a key that exists already, since it may have special rights."`
	Shared                 bool   `xor:"named,treasury" help:"Let the key send any token's orders. This is the default for a new key."`
	Treasury               bool   `xor:"treasury" help:"Make it the treasury, which tops up its shard's other keys and sends no order."`
	KeystorePassphraseFile string `type:"path" placeholder:"FILE" help:"The passphrase of the cluster's keystore (default: secrets/passphrase or signer/passphrase, beside the configuration)."`
}

// options are for a key that Kestrel has just made, if isNew.
func (c *keyFlags) options(isNew bool) setup.KeyOptions {
	return setup.KeyOptions{Shard: c.Shard, NamedOnly: c.NamedOnly || !isNew && !c.Shared && !c.Treasury, Treasury: c.Treasury}
}

type keyAddCmd struct {
	keyFlags
	URI string `name:"uri" placeholder:"URI" help:"Use this key, which stays where it is: awskms:KEY?region=REGION, or pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE."`
}

func (c *keyAddCmd) Run(ctx context.Context, parent *keyCmd) error {
	if c.URI != "" {
		key, err := setup.AddRemoteKey(ctx, parent.Config, c.URI, c.options(false))
		if err != nil {
			return err
		}
		printAdded(key, c.options(false), "Let the signers reach it, and copy the configuration to every host.")
		return nil
	}
	private, err := crypto.GenerateKey()
	if err != nil {
		return err
	}
	return c.add(parent.Config, private, c.options(true))
}

func (c *keyFlags) add(configFile string, private *ecdsa.PrivateKey, options setup.KeyOptions) error {
	key, err := setup.AddKey(configFile, c.KeystorePassphraseFile, private, options, keys.Standard)
	if err != nil {
		return err
	}
	printAdded(key, options, "Copy the keystore to the signers, and the configuration to every host.")
	return nil
}

func printAdded(key config.Key, options setup.KeyOptions, next string) {
	if options.NamedOnly {
		next += "\nIt sends only the orders that name it. To let it send any token's, delete named_only from its [[key]] table."
	}
	fmt.Fprintf(os.Stderr, "Added a key to shard %d. %s\nNodes take it up without a restart. Where the key has been used, its lane waits for `kestrel key accept`. If you use a guard, `kestrel guard` prints the call that lists it. Then fund this address:\n", key.Shard, next)
	fmt.Println(key.Address)
}

type keyImportCmd struct {
	keyFlags
	File           string `arg:"" help:"An Ethereum keystore file, or a file that holds a private key as 64 hex digits."`
	PassphraseFile string `type:"path" placeholder:"FILE" help:"The passphrase of that keystore file: this file's first line, spaces and all."`
}

func (c *keyImportCmd) Run(parent *keyCmd) error {
	private, err := readKey(c.File, c.PassphraseFile)
	if err != nil {
		return err
	}
	return c.add(parent.Config, private, c.options(false))
}

type keyAcceptCmd struct {
	laneArguments
	Nonce uint64 `required:"" placeholder:"N" help:"The key's next nonce, as 'kestrel status' shows it. The lane starts at no other."`
	apiFlags
}

func (c *keyAcceptCmd) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, c.print, func(ctx context.Context, api *client.Client) (*client.Lane, error) {
		return api.AcceptNonce(ctx, c.ChainID, common.Address(c.Signer), c.Nonce)
	})
}

func (c *keyAcceptCmd) print(out io.Writer, lane *client.Lane) error {
	_, err := fmt.Fprintf(out, "Accepted nonce %d of %#x on chain %d. `kestrel lanes` shows whether its lane has started.\n", c.Nonce, lane.Signer, lane.ChainID)
	return err
}

func readKey(file, passphraseFile string) (*ecdsa.PrivateKey, error) {
	var passphrase []byte
	if passphraseFile != "" {
		var err error
		if passphrase, err = textfile.Read(passphraseFile); err != nil {
			return nil, fmt.Errorf("--passphrase-file: %w", withoutPath(err))
		}
	}
	private, err := keys.Read(file, keys.Passphrase(passphrase))
	switch {
	case err != nil && passphraseFile == "":
		return nil, fmt.Errorf("the key's file: %w; a keystore file needs --passphrase-file", withoutPath(err))
	case err != nil:
		return nil, fmt.Errorf("the key's file: %w", withoutPath(err))
	}
	return private, nil
}

type keyListCmd struct{}

func (*keyListCmd) Run(parent *keyCmd) error {
	cluster, err := config.Load(parent.Config)
	if err != nil {
		return err
	}
	for _, key := range cluster.Keys {
		var use string
		if cluster.IsTreasury(key.Address) {
			use = "treasury  "
		} else if slices.Contains(cluster.NamedOnly, key.Address) {
			use = "named_only  "
		}
		fmt.Println(strings.TrimSpace(fmt.Sprintf("%s  shard %d  %s%s", key.Address, key.Shard, use, tables.Escape(cluster.KeyURIs[key.Address]))))
	}
	return nil
}
