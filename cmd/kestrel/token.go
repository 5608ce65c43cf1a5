package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

type tokenCmd struct {
	cli.ConfigFlag
	Add    tokenAddCmd    `cmd:"" help:"Make a token and print its secret, which is kept nowhere."`
	Remove tokenRemoveCmd `cmd:"" help:"Revoke a token."`
	List   tokenListCmd   `cmd:"" help:"List the tokens' scopes and names."`
}

// file refuses a directory that holds no cluster, where a new token would never be seen.
func (c *tokenCmd) file() (string, error) {
	_, err := config.Load(c.Config)
	return config.PathsOf(c.Config).Tokens(), err
}

type tokenAddCmd struct {
	Name   string       `arg:"" help:"Who holds it. Changes to lanes are recorded under this name."`
	Scope  tokens.Scope `required:"" placeholder:"read|submit|admin" help:"What it may do. Each scope includes those before it."`
	Prefix *string      `help:"Confine it to the orders whose keys start with this, such as '{desk-a:'."`

	Contract []string `sep:"none" placeholder:"ADDRESS" help:"Let it call only these contracts, of those on the allow list. Repeat the flag for each."`
	Function []string `sep:"none" placeholder:"SIGNATURE" help:"Let it call only these functions, each a selector or a signature. Repeat the flag for each."`
	Signer   []string `sep:"none" placeholder:"ADDRESS" help:"Let only these addresses send its orders, which must name one. 'shared', the default, is every key that is not named_only."`
}

func (c *tokenAddCmd) Run(parent *tokenCmd) error {
	file, err := parent.file()
	if err != nil {
		return err
	}
	token := tokens.Token{Name: c.Name, Scope: c.Scope}
	if token.Limits, err = tokens.NewLimits(c.Contract, c.Function, c.Signer); err != nil {
		return err
	}
	if c.Prefix != nil {
		if token.Prefix = *c.Prefix; token.Prefix == "" {
			return errors.New("--prefix is empty; leave it out for a token that acts on every key")
		}
	}
	secret, err := tokens.Add(file, token)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Added %s to %s. Copy that file to any executor that has its own.\n", c.Name, file)
	fmt.Println(secret)
	return nil
}

type tokenRemoveCmd struct {
	Name string `arg:"" help:"The token's name."`
}

func (c *tokenRemoveCmd) Run(parent *tokenCmd) error {
	file, err := parent.file()
	if err != nil {
		return err
	}
	if err := tokens.Remove(file, c.Name); err != nil {
		return err
	}
	fmt.Printf("Removed %s from %s. Copy that file to any executor that has its own.\n", c.Name, file)
	return nil
}

type tokenListCmd struct{}

func (*tokenListCmd) Run(parent *tokenCmd) error {
	file, err := parent.file()
	if err != nil {
		return err
	}
	list, err := tokens.List(file)
	for _, token := range list {
		fmt.Printf("%-7s %s", token.Scope, token.Name)
		if token.Prefix != "" {
			fmt.Printf(" (keys that start with %q)", token.Prefix)
		}
		fmt.Println(token.Limits.String())
	}
	return err
}
