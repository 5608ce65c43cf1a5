package cli

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/cli/setup"
)

type certCmd struct {
	Issue  certIssueCmd  `cmd:"" help:"Write a node's certificate and private key. It needs operator/ca.key."`
	Revoke certRevokeCmd `cmd:"" help:"List one certificate as revoked in the configuration, and issue its node another."`
}

type certIssueCmd struct {
	ConfigFlag
	Name string `arg:"" help:"A node's name in the configuration, which also gives its role, or 'operator'."`
}

func (c *certIssueCmd) Run() error {
	issued, err := setup.IssueCertificate(c.Config, c.Name)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s. Only the hosts that run %s need it.\n", issued.Credential, c.Name)
	switch issued.API {
	case setup.APIRenewed:
		fmt.Println("Wrote executor/api.crt and executor/api.key anew, to name its host. The other executors may keep theirs.")
	case setup.APIForeign:
		fmt.Println("Clients will refuse it: executor/api.crt does not name its host, and operator/api-ca.pem did not issue that file.\n" +
			"Give it a tls_cert of your own. Or move api.crt away, run this again, and have clients trust both the old file and the new.")
	case setup.APIKept:
	}
	return nil
}

type certRevokeCmd struct {
	ConfigFlag
	Name string `arg:"" help:"A node's name, for the certificate beside the configuration, or the .pem file of an earlier one."`
}

func (c *certRevokeCmd) Run() error {
	revoked, inUse, err := setup.RevokeCertificate(c.Config, c.Name)
	if err != nil {
		return err
	}
	fmt.Printf("Revoked the certificate of %s with the serial %s. Copy %s to every host: each refuses it from then on.\n", revoked.Name, revoked.Serial, c.Config)
	if !inUse {
		return nil
	}
	return (&certIssueCmd{c.ConfigFlag, revoked.Name}).Run()
}
