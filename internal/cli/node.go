package cli

import (
	"log/slog"
	"os"
	"runtime"
	"syscall"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/lockfile"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

// ConfigFlag finds a cluster's configuration, and with it the credentials beside it.
type ConfigFlag struct {
	Config string `short:"c" type:"path" default:"cluster.toml" env:"KESTREL_CONFIG" placeholder:"FILE" help:"The cluster's configuration (default: ${default})."`
}

// NodeFlags say which node to be.
type NodeFlags struct {
	ConfigFlag
	Name      string     `required:"" help:"The node's name in the configuration."`
	LogLevel  slog.Level `default:"info" env:"KESTREL_LOG_LEVEL" help:"debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"text or json."`
}

// Logger returns the log that the flags ask for.
func (f *NodeFlags) Logger() *slog.Logger {
	out, options := newLogWriter(os.Stderr), &slog.HandlerOptions{Level: f.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(out, options)
	if f.LogFormat == "json" {
		handler = slog.NewJSONHandler(out, options)
	}
	return slog.New(handler).With("node", f.Name)
}

// load also makes every file that the node will write its user's alone, even in a directory that others can read.
func (f *NodeFlags) load(role pki.Role) (*config.Node, error) {
	syscall.Umask(0o077)
	return config.LoadNode(f.Config, pki.Identity{Name: f.Name, Role: role}, f.Logger())
}

// ProcessFlags fit a long-running node to its machine.
type ProcessFlags struct {
	CPUs     uint16 `name:"cpus" placeholder:"N" help:"The most cores to keep busy (default: all). Set it where nodes share a machine."`
	LockFile string `type:"path" placeholder:"FILE" help:"Lock this file while running. It is how 'kestrel dev' finds a node that was restarted by hand."`
}

// Serve calls serve with the flags in force. The garbage collector lets the heap grow by slackMiB
// more than it would: a busy node keeps little and discards much, and would collect all the time.
func (f *ProcessFlags) Serve(slackMiB int, serve func() error) error {
	if f.CPUs > 0 {
		runtime.GOMAXPROCS(int(f.CPUs))
	}
	if f.LockFile != "" {
		lock, err := lockfile.Lock(f.LockFile)
		if err != nil {
			return err
		}
		defer func() { _ = lock.Close() }() // The lock ends with the process anyway.
	}
	ballast := make([]byte, slackMiB<<20) // Never touched, so it takes no memory itself.
	defer runtime.KeepAlive(ballast)
	return serve()
}
