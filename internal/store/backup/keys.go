package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"filippo.io/age"
	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// RecipientsFile holds the public keys to which objects are encrypted. Whoever has one could forge an unsigned object,
// so only the backup's host gets the file.
func RecipientsFile(paths config.Paths) string { return paths.Resolve("backup/recipients") }

// LoadRecipients reads RecipientsFile.
func LoadRecipients(paths config.Paths) ([]age.Recipient, error) {
	text, err := textfile.ReadSecret(RecipientsFile(paths))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; `kestrel backup init` writes it", err)
	} else if err != nil {
		return nil, err
	}
	recipients, err := age.ParseRecipients(trimLines(text))
	if err != nil { // The library's error may quote the line, which may be a secret key.
		return nil, fmt.Errorf("%s: each line must be a public key, which starts with age1", RecipientsFile(paths))
	}
	return recipients, nil
}

// LoadKeys reads a file of secret keys, one on each line.
func LoadKeys(file string) ([]age.Identity, error) {
	text, err := textfile.ReadSecret(file)
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		return nil, fmt.Errorf("--key-file: %w", failure.Err) // The key itself may have been typed there.
	} else if err != nil {
		return nil, err
	}
	keys, err := age.ParseIdentities(trimLines(text))
	if err != nil {
		return nil, fmt.Errorf("%s is not a backup's secret key, which is a line that starts with AGE-SECRET-KEY-", file)
	}
	return keys, nil
}

// trimLines forgives the spaces and line ends that copying a key adds.
func trimLines(text []byte) *bytes.Buffer {
	var trimmed bytes.Buffer
	for line := range bytes.Lines(text) {
		trimmed.Write(bytes.TrimSpace(line))
		trimmed.WriteByte('\n')
	}
	return &trimmed
}

// Init prepares a cluster's directory for backups to target. It makes the secret key, unless keyFile holds one.
// It can be repeated. sole means that no other key has been in use, as far as the recipients and the target show.
func Init(ctx context.Context, configFile, target, keyFile string) (sole bool, err error) {
	paths := config.PathsOf(configFile)
	text, cluster, err := withTarget(configFile, target)
	if err != nil {
		return false, err
	}
	opened, err := OpenTarget(target, paths)
	if err != nil {
		return false, err
	}
	if within(keyFile, string(paths)) {
		return false, errors.New("the secret key must not be in the cluster's directory, which is copied to hosts and lost with them")
	}
	if dir, local := opened.(directory); local {
		if within(keyFile, string(dir)) || within(string(paths), string(dir)) {
			return false, errors.New("neither the secret key nor the cluster's directory may be inside the target: whoever got the backup could read or forge it")
		}
		if err := os.MkdirAll(string(dir), 0o700); err != nil {
			return false, err
		}
	}
	found, err := ShelfOf(opened, cluster.ID, 0).catalog(ctx)
	if err != nil {
		return false, err
	}
	if err := writeKeys(paths, keyFile); err != nil {
		return false, err
	}
	// A key may be kept where it cannot be changed. Whatever reads with it then says that it checks no signature.
	if err := askForSignatures(keyFile, cluster, paths); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		return false, err
	}
	recipients, err := LoadRecipients(paths)
	if err != nil {
		return false, err
	}
	otherKey := func(s *series) bool { return s.label == nil || s.label.keys != digestOf(recipients) }
	return len(recipients) == 1 && !slices.ContainsFunc(found.series, otherKey), textfile.Replace(configFile, text)
}

// withTarget returns the configuration with a [backup] table. It keeps the comments and the layout.
func withTarget(configFile, target string) ([]byte, *config.Cluster, error) {
	text, err := textfile.Read(configFile)
	if err != nil {
		return nil, nil, err
	}
	cluster, err := config.Parse(configFile, text)
	switch {
	case err != nil || cluster.Backup.Target == target:
		return text, cluster, err
	case cluster.Backup.Target != "":
		return nil, nil, fmt.Errorf("%s names another target under [backup]: change it there", configFile)
	}
	line, err := toml.Marshal(config.BackupFile{Target: target})
	if err != nil {
		return nil, nil, err
	}
	text = fmt.Appendf(text, "\n[backup]\n%s", line)
	cluster, err = config.Parse(configFile, text)
	return text, cluster, err
}

// writeKeys adds the secret key's public half to the recipients, and takes none away.
func writeKeys(paths config.Paths, keyFile string) error {
	if _, err := os.Stat(keyFile); errors.Is(err, fs.ErrNotExist) {
		key, err := age.GenerateX25519Identity()
		if err != nil {
			return err
		}
		if err := textfile.Replace(keyFile, fmt.Appendf(nil, "# This key opens Kestrel's backups. Nothing else does.\n%s\n", key)); err != nil {
			return err
		}
	}
	keys, err := LoadKeys(keyFile)
	if err != nil {
		return err
	}
	key, plain := keys[0].(*age.X25519Identity)
	if !plain {
		return fmt.Errorf("put the public half of %s in %s yourself", keyFile, RecipientsFile(paths))
	}
	text, err := textfile.Read(RecipientsFile(paths))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if recipient := key.Recipient().String(); !bytes.Contains(text, []byte(recipient)) {
		text = append(trimLines(text).Bytes(), recipient+"\n"...)
	}
	return textfile.Replace(RecipientsFile(paths), text)
}

// within reports whether path is dir or lies beneath it, through any links. Neither need exist.
func within(path, dir string) bool {
	relative, err := filepath.Rel(resolved(dir), resolved(path))
	return err == nil && relative != ".." && !strings.HasPrefix(relative, "../")
}

func resolved(path string) string {
	path, _ = filepath.Abs(path) // Without a working directory, the files cannot be written either.
	if actual, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return actual
	}
	return filepath.Join(resolved(filepath.Dir(path)), filepath.Base(path))
}
