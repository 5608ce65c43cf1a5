// Package cli holds what the programs kestrel and kestreld share: the command line's parser, and the
// commands that run on a node's host.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/signer"
)

// The headings under which help lists commands.
const (
	GroupTry    = "Try and measure:"
	GroupOrders = "Orders and lanes:"
	GroupSetup  = "Set up a cluster:"
	GroupNodes  = "Run a node:"
)

// Command is one of a program's commands.
type Command struct {
	Name, Group, Help string
	// Flags points to a kong struct with a method Run(context.Context) error, whose context ends on SIGINT or SIGTERM.
	Flags any
}

// NodeCommands returns the commands that run a node, or work on its files.
func NodeCommands(keys signer.Backend) []Command {
	return []Command{
		{Name: "backup", Group: GroupNodes, Help: "Keep an encrypted copy of every shard in a directory or an object store.", Flags: &backupCmd{}},
		{Name: "cert", Group: GroupSetup, Help: "Issue a certificate for a node in the configuration, or revoke one.", Flags: &certCmd{}},
		{Name: "doctor", Group: GroupSetup, Help: "Try each RPC endpoint in the configuration, without sending a transaction.", Flags: &doctorCmd{}},
		{Name: "executor", Group: GroupNodes, Help: "Run an executor, which serves the API and works the lanes that it leases.", Flags: &executorCmd{}},
		{Name: "restore", Group: GroupNodes, Help: "Rebuild a shard whose stores are all lost, from its backup. Run it on one of them.", Flags: &restoreCmd{}},
		{Name: "signer", Group: GroupNodes, Help: "Run a signer, which holds the keys and enforces policy.", Flags: &signerCmd{backend: keys}},
		{Name: "store", Group: GroupNodes, Help: "Run a store node, which keeps orders and the journal; or found, open, replace or recover one.", Flags: &storeCmd{}},
	}
}

// Main runs the command that the arguments name, and exits if it fails.
func Main(program, description string, commands []Command) {
	if !failpoint.Enabled { // Only a build with faults serves the heap's profile.
		runtime.MemProfileRate = 0
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends a shutdown that hangs.
	context.AfterFunc(ctx, stop)

	var root struct {
		Version kong.VersionFlag `help:"Print the version."`
	}
	build, _ := debug.ReadBuildInfo() // Every build of a module has it.
	options := decimalIntegers()
	for _, c := range slices.SortedFunc(slices.Values(commands), func(a, b Command) int { return cmp.Compare(a.Name, b.Name) }) {
		options = append(options, kong.DynamicCommand(c.Name, c.Help, c.Group, c.Flags))
	}
	parser := kong.Must(&root, append(options,
		kong.Name(program),
		kong.Description(description),
		kong.Vars{"version": fmt.Sprintf("%s %s, %s", program, build.Main.Version, build.GoVersion)},
		kong.BindFor(ctx),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.ShortUsageOnError(),
	)...)
	args := os.Args[1:]
	if len(args) == 0 || args[0] == "help" {
		args = append(args[min(len(args), 1):], "--help")
	}
	command, err := parser.Parse(args)
	if err == nil {
		err = repeatedFlag(command)
	}
	if err != nil {
		parser.FatalIfErrorf(usageError{err})
	}
	if err := command.Run(); err != nil {
		sayLast(os.Stderr, program, err)
		os.Exit(ExitStatus(err))
	}
}

// usageError is a command line that is refused before anything is done. The parser would exit 1 for some, as for a failure.
type usageError struct{ error }

func (usageError) ExitCode() int   { return 80 }
func (e usageError) Unwrap() error { return e.error }

// repeatedFlag refuses a second value for a flag that takes one. The parser would drop the first without a word.
func repeatedFlag(command *kong.Context) error {
	given := map[*kong.Flag]bool{}
	for _, step := range command.Path {
		if flag := step.Flag; flag != nil && !flag.IsCumulative() && !flag.IsBool() {
			if given[flag] {
				return fmt.Errorf("--%s takes one value, and is given twice", flag.Name)
			}
			given[flag] = true
		}
	}
	return nil
}

// ExitStatus is 1 for a failure, and 2 for an outcome that is not known. A crash gives 2 as well.
func ExitStatus(err error) int {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, client.ErrUnknown):
		return 2
	}
	return 1
}
