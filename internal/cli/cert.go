package cli

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/cli/setup"
)

type certCmd struct {
	Issue certIssueCmd `cmd:"" help:"Write a node's certificate and private key. It needs operator/ca.key."`
}

type certIssueCmd struct {
	ConfigFlag
	Name string `arg:"" help:"A node's name in the configuration, which also gives its role, or 'operator'."`
}

func (c *certIssueCmd) Run() error {
	file, err := setup.IssueCertificate(c.Config, c.Name)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s. Only the host of %s needs it.\n", file, c.Name)
	return nil
}
