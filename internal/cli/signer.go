package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/signer"
)

const signerSlackMiB = 32

type signerCmd struct {
	NodeFlags
	ProcessFlags
	DataDir        string `type:"path" placeholder:"DIR" help:"Where the signer notes the newest commit that it has seen (default: data/NAME beside the configuration)."`
	PassphraseFile string `type:"path" placeholder:"FILE" help:"The keystore's passphrase (default: secrets/passphrase or signer/passphrase, beside the configuration)."`

	backend signer.Backend
}

func (c *signerCmd) Run(ctx context.Context) error {
	node, err := c.load(pki.Signer)
	if err != nil {
		return err
	}
	if c.PassphraseFile != "" {
		node.PassphraseFile = c.PassphraseFile
	}
	node.DataDir = cmp.Or(c.DataDir, node.DataDir)
	if err := os.MkdirAll(node.DataDir, 0o700); err != nil {
		return fmt.Errorf("a signer keeps a small file, so it needs a --data-dir that it can write to: %w", err)
	}
	return c.Serve(signerSlackMiB, func() error {
		go threads.Fit(ctx)
		return signer.Run(ctx, node, c.backend)
	})
}
