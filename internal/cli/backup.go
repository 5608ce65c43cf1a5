package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"github.com/kestrel-perps/kestrel/internal/backup"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

type backupCmd struct {
	Run    backupRunCmd    `cmd:"" default:"withargs" help:"Back up until stopped. This is the default."`
	Init   backupInitCmd   `cmd:"" help:"Name the target in the configuration, and make the key. Run it once."`
	Verify backupVerifyCmd `cmd:"" help:"Read all that a restore would, and say how far it reaches."`
}

type backupRunCmd struct {
	ConfigFlag
	DataDir   string     `type:"path" placeholder:"DIR" help:"Where a copy of a shard's state waits for its upload (default: data/backup beside the configuration)."`
	LogLevel  slog.Level `default:"info" env:"KESTREL_LOG_LEVEL" help:"debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"text or json."`
}

func (c *backupRunCmd) Run(ctx context.Context) error {
	flags := NodeFlags{ConfigFlag: c.ConfigFlag, Name: config.BackupIdentity.Name, LogLevel: c.LogLevel, LogFormat: c.LogFormat}
	node, err := flags.load(config.BackupIdentity.Role)
	if err != nil {
		return err
	}
	node.DataDir = cmp.Or(c.DataDir, node.DataDir)
	paths := config.PathsOf(c.Config)
	target, err := backup.OpenTarget(node.Cluster.Backup.Target, paths)
	if err != nil {
		return err
	}
	recipients, err := backup.LoadRecipients(paths)
	if err != nil {
		return err
	}
	var reloading sync.WaitGroup
	defer reloading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reloading.Go(func() { node.KeepReloading(ctx, nil) })
	return backup.Run(ctx, node, target, recipients)
}

type backupInitCmd struct {
	ConfigFlag
	Target  string `required:"" placeholder:"DIR|URL" help:"A directory, or s3://BUCKET/PREFIX. For another store than Amazon's, add ?endpoint=https://HOST."`
	KeyFile string `required:"" type:"path" placeholder:"FILE" help:"Where to write the secret key. If the file exists, its key is used."`
}

func (c *backupInitCmd) Run(ctx context.Context) error {
	target, paths := asTarget(c.Target), config.PathsOf(c.Config)
	if err := backup.Init(ctx, c.Config, target, c.KeyFile); err != nil {
		return err
	}
	credential := paths.Credential(config.BackupIdentity)
	if _, err := os.Stat(credential); err != nil {
		if err := (&certIssueCmd{c.ConfigFlag, config.BackupIdentity.Name}).Run(); err != nil {
			return err
		}
	}
	fmt.Printf("Only the key in %s opens the backups. Keep it away from the cluster and from the target, with a copy of %s.\n"+
		"Copy %[2]s to every host. Give %s and %s to the host that will run `kestrel backup`.\n",
		c.KeyFile, c.Config, credential, backup.RecipientsFile(paths))
	return nil
}

// asTarget makes a directory that was typed at a shell independent of where that was.
func asTarget(text string) string {
	if text = strings.TrimSpace(text); text == "" || strings.Contains(text, "://") {
		return text
	}
	return kong.ExpandPath(text)
}

// readingFlags say which backup to read.
type readingFlags struct {
	KeyFile string `required:"" type:"path" placeholder:"FILE" help:"The secret key that 'kestrel backup init' wrote."`
	From    string `placeholder:"DIR|URL" help:"Where the backup is (default: the target in the configuration)."`
	Series  uint64 `placeholder:"N" help:"Read this series of the backup (default: the newest)."`
}

func (f *readingFlags) reading(configFile string, cluster *config.Cluster, shard int) (backup.Reading, error) {
	target, badTarget := backup.OpenTarget(cmp.Or(asTarget(f.From), cluster.Backup.Target), config.PathsOf(configFile))
	keys, badKey := backup.LoadKeys(f.KeyFile)
	return backup.Reading{Shelf: backup.ShelfOf(target, cluster.ID, shard), Keys: keys, Series: f.Series}, cmp.Or(badTarget, badKey)
}

func printReached(shard int, reached *backup.Reached) {
	for _, name := range reached.Foreign {
		fmt.Printf("Ignored a foreign object: %s\n", tables.Escape(name))
	}
	for _, damage := range reached.Damage {
		fmt.Printf("DAMAGED: %s\n", tables.Escape(damage))
	}
	when := "an unknown time"
	if reached.Time != 0 {
		when = reached.Time.Std().UTC().Format(time.RFC3339)
	}
	fmt.Printf("The backup of shard %d reaches %s (series %d, log index %d).\n", shard, when, reached.Series, reached.At.Index)
}

type backupVerifyCmd struct {
	ConfigFlag
	readingFlags
}

func (c *backupVerifyCmd) Run(ctx context.Context) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	var failures []error
	for shard := range cluster.Shards {
		reading, err := c.reading(c.Config, cluster, shard)
		if err != nil {
			return err
		}
		reached, err := reading.Replay(ctx, backup.Discard{})
		if reached != nil {
			if printReached(shard, reached); len(reached.Damage) > 0 {
				err = backup.ErrDamaged
			}
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("shard %d: %w", shard, err))
		}
	}
	return errors.Join(failures...)
}
