// Command kestrel runs every role of a Kestrel cluster, and the tools around it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
)

// The headings under which help lists commands.
const (
	groupTry    = "Try and measure:"
	groupOrders = "Orders and lanes:"
	groupSetup  = "Set up a cluster:"
	groupNodes  = "Run a node:"
)

var commands []kong.Option

// register adds a command. Call it from an init function. cmd points to a kong struct with a
// method Run(context.Context) error, whose context ends on SIGINT or SIGTERM.
func register(name, group, help string, cmd any) {
	commands = append(commands, kong.DynamicCommand(name, help, group, cmd))
}

// untilHangup is for a command that must clean up when its terminal closes. That sends SIGHUP twice,
// so it stays caught until stop. Under nohup it stays ignored.
func untilHangup(ctx context.Context) (_ context.Context, stop context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends a shutdown that hangs.
	context.AfterFunc(ctx, stop)

	var root struct {
		Version kong.VersionFlag `help:"Print the version."`
	}
	build, _ := debug.ReadBuildInfo() // Every build of a module has it.
	parser := kong.Must(&root, append(slices.Concat(commands, decimalIntegers()),
		kong.Name("kestrel"),
		kong.Description("Kestrel signs and sends money-moving transactions exactly once."),
		kong.Vars{"version": fmt.Sprintf("kestrel %s, %s", build.Main.Version, build.GoVersion)},
		kong.BindFor(ctx),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.ShortUsageOnError(),
	)...)
	args := os.Args[1:]
	if len(args) == 0 || args[0] == "help" {
		args = append(args[min(len(args), 1):], "--help")
	}
	command, err := parser.Parse(args)
	parser.FatalIfErrorf(err)
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "kestrel:", err)
		os.Exit(1)
	}
}
