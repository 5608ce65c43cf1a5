package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/kestrel-perps/kestrel/internal/cli/tables"
	"github.com/kestrel-perps/kestrel/internal/executor/api"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

type backupCmd struct {
	Run    backupRunCmd    `cmd:"" default:"withargs" help:"Back up until stopped. This is the default."`
	Init   backupInitCmd   `cmd:"" help:"Name the target in the configuration, and make the key. Run it once."`
	Verify backupVerifyCmd `cmd:"" help:"Rehearse a restore of every shard, and say how far it reaches."`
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
	return backup.Run(ctx, node, config.PathsOf(c.Config), api.AppendOrder)
}

type backupInitCmd struct {
	ConfigFlag
	Target  string `required:"" placeholder:"DIR|URL" help:"A directory, or s3://BUCKET/PREFIX. For another store than Amazon's, add ?endpoint=https://HOST."`
	KeyFile string `required:"" type:"path" placeholder:"FILE" help:"Where to write the secret key. If the file exists, its key is used."`
}

func (c *backupInitCmd) Run(ctx context.Context) error {
	target, paths := asTarget(c.Target), config.PathsOf(c.Config)
	sole, err := backup.Init(ctx, c.Config, target, c.KeyFile)
	if err != nil {
		return err
	}
	credential := paths.Credential(config.BackupIdentity)
	if _, err := os.Stat(credential); err != nil {
		if err := (&certIssueCmd{c.ConfigFlag, config.BackupIdentity.Name}).Run(); err != nil {
			return err
		}
	}
	if sole {
		fmt.Printf("Only the key in %s opens the backups.\n", c.KeyFile)
	} else {
		fmt.Printf("The key in %s opens what is written once the backup's host has the new %s, starting with a full copy.\n"+
			"KEEP THE EARLIER KEY until `kestrel backup verify` passes with this one alone, and for as long as you may want an earlier series.\n",
			c.KeyFile, backup.RecipientsFile(paths))
	}
	fmt.Printf("Keep the key away from the cluster and from the target, with a copy of %s.\n"+
		"Copy %[1]s to every host. Give %s and %s to the host that will run `kestreld backup`.\n", c.Config, credential, backup.RecipientsFile(paths))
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
	Series  string `placeholder:"N" help:"Read this series of the backup. It is needed where histories fork."`

	Unauthenticated bool `help:"Take objects that this cluster's backup has not signed, as from a build of version 4."`
}

func (f *readingFlags) reading(configFile string, cluster *config.Cluster, shard int) (backup.Reading, error) {
	target, badTarget := backup.OpenToRead(cmp.Or(asTarget(f.From), cluster.Backup.Target), config.PathsOf(configFile))
	keys, badKey := backup.LoadKeys(f.KeyFile)
	reading, err := backup.Reading{Shelf: backup.ShelfOf(target, cluster.ID, shard), Keys: keys, Series: f.Series}, cmp.Or(badTarget, badKey)
	if err != nil || f.Unauthenticated {
		return reading, err
	}
	if reading.Authors, err = backup.LoadAuthors(f.KeyFile, cluster, config.PathsOf(configFile)); reading.Authors == nil && err == nil {
		fmt.Printf("The key file does not name this cluster's authority, so a forged object of shard %d would not show. `kestrel backup init` adds that.\n", shard)
	}
	return reading, err
}

// expect makes a reading demand the place that was witnessed. asked names the kind of node that could have told.
func (f *readingFlags) expect(ctx context.Context, reading *backup.Reading, place backup.Witnessed, asked string) {
	if reading.Witnessed = place; place.By == "" {
		fmt.Printf("No %s has said how far the backup reached, so the loss of its newest objects would not show.\n", asked)
	} else if f.From != "" { // A copy is rightly behind the target.
		if missing, _ := reading.Missing(ctx); missing != "" { // The reading reports a failure to list.
			fmt.Printf("In this copy, %s.\n", missing)
		}
		reading.Witnessed = backup.Witnessed{}
	}
}

func printReached(shard int, reached *backup.Reached) {
	for _, name := range reached.Foreign {
		fmt.Printf("Ignored a foreign object: %s\n", tables.Escape(name))
	}
	for _, damage := range reached.Damage {
		fmt.Printf("DAMAGED: %s\n", tables.Escape(damage))
	}
	fmt.Printf("The backup of shard %d reaches %s (series %s, log index %d).\n", shard, when(reached.Time), reached.Series, reached.At.Index)
}

func when(t order.Time) string {
	if t == 0 {
		return "an unknown time"
	}
	return t.Std().UTC().Format(time.RFC3339)
}

type backupVerifyCmd struct {
	ConfigFlag
	readingFlags
	ScratchDir string `type:"existingdir" placeholder:"DIR" help:"Where each shard's state is rebuilt, unencrypted, and then deleted (default: the system's temporary directory)."`
}

func (c *backupVerifyCmd) Run(ctx context.Context) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	operator, err := config.LoadNode(c.Config, config.Operator, slog.New(slog.DiscardHandler))
	if err != nil {
		fmt.Printf("The stores cannot be asked from here: %v\n", err)
	}
	var failures []error
	for shard := range cluster.Shards {
		reading, err := c.reading(c.Config, cluster, shard)
		if err != nil {
			return err
		}
		reading.EveryCopy = true
		reading.OnWait = func(series uint64) {
			fmt.Printf("Waiting for the first base of shard %d's series %d.\n", shard, series)
		}
		var witnessed backup.Witnessed
		if operator != nil {
			witnessed = store.AskWitnessed(ctx, operator, shard)
		}
		c.expect(ctx, &reading, witnessed, "store")
		if err := c.verify(ctx, cluster, shard, reading); err != nil {
			failures = append(failures, fmt.Errorf("shard %d: %w", shard, err))
		}
	}
	return errors.Join(failures...)
}

// verifyArchive leaves it out for a copy of the backup, which may be read where the archive is not.
func (c *backupVerifyCmd) verifyArchive(ctx context.Context, cluster *config.Cluster, shard int, state ledger.Disk) error {
	if cluster.Backup.Archive == "" || c.From != "" {
		return nil
	}
	target, err := backup.OpenToRead(cluster.Backup.Archive, config.PathsOf(c.Config))
	if err != nil {
		return err
	}
	files, lines, err := backup.VerifyArchive(ctx, backup.ShelfOf(target, cluster.ID, shard), state)
	if err != nil {
		return fmt.Errorf("the archive: %w", err)
	}
	fmt.Printf("The archive of shard %d has %d lines in %d files.\n", shard, lines, files)
	return nil
}

// verify rebuilds every history, since a restore may be asked for any.
func (c *backupVerifyCmd) verify(ctx context.Context, cluster *config.Cluster, shard int, reading backup.Reading) error {
	var inspected bool
	var archiveErr error
	restored, err := store.Rehearse(ctx, cluster, shard, reading, c.ScratchDir, func(state ledger.Disk) {
		inspected, archiveErr = true, c.verifyArchive(ctx, cluster, shard, state)
	})
	if fork, ok := errors.AsType[*backup.ForkError](err); ok {
		fmt.Printf("A restore of shard %d will ask, because %v\n", shard, fork)
		err = nil
		for _, history := range fork.Histories {
			reading.Series = history.Series
			err = errors.Join(err, c.verify(ctx, cluster, shard, reading))
		}
		return err
	}
	if !inspected {
		archiveErr = c.verifyArchive(ctx, cluster, shard, nil)
	}
	if restored != nil && restored.Reached != nil {
		printReached(shard, restored.Reached)
		if len(restored.Damage) > 0 {
			err = cmp.Or(err, backup.ErrDamaged)
		}
	}
	return errors.Join(err, archiveErr)
}
