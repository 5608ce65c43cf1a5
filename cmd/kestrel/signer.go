package main

import (
	"context"

	"github.com/kestrel-perps/kestrel/internal/pki"
	"github.com/kestrel-perps/kestrel/internal/signer"
)

func init() {
	register("signer", groupNodes, "Run a signer, which holds the keys and enforces policy.", &signerCmd{})
}

const signerSlackMiB = 32

type signerCmd struct {
	nodeFlags
	processFlags
	PassphraseFile string `type:"path" placeholder:"FILE" help:"The keystore's passphrase (default: signer/passphrase beside the configuration)."`
}

func (c *signerCmd) Run(ctx context.Context) error {
	node, err := c.load(pki.Signer)
	if err != nil {
		return err
	}
	if c.PassphraseFile != "" {
		node.PassphraseFile = c.PassphraseFile
	}
	return c.run(signerSlackMiB, func() error { return signer.Run(ctx, node) })
}
