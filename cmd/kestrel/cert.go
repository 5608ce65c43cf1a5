package main

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/cli/setup"
)

func init() {
	register("cert", groupSetup, "Issue a certificate for a node that was added to the configuration.", &certCmd{})
}

type certCmd struct {
	Issue certIssueCmd `cmd:"" help:"Write a node's certificate and private key. It needs operator/ca.key."`
}

type certIssueCmd struct {
	configFlag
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
