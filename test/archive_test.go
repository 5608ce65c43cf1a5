package test_test

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// awaitArchive starts the backup anew, and waits until the archive shows some keys as the API does. No key may stand twice.
func (b *backedUp) awaitArchive(dir string, keys []string) map[string]*client.Order {
	b.t.Helper()
	shown, lines := map[string]*client.Order{}, map[string]*client.Order{}
	for _, key := range keys {
		shown[key] = b.order(key)
	}
	b.restartBackup()
	eventually(b.t, "the archive has every end", func() bool {
		lines = readArchive(b.t, dir)
		return !slices.ContainsFunc(keys, func(key string) bool { return !reflect.DeepEqual(lines[key], shown[key]) })
	})
	return lines
}

func readArchive(t *testing.T, dir string) map[string]*client.Order {
	lines := map[string]*client.Order{}
	for _, path := range must.Get(filepath.Glob(dir + "/*/*/orders/*.jsonl.gz")) {
		unzipped := must.Get(gzip.NewReader(strings.NewReader(string(must.Get(os.ReadFile(path))))))
		for line := range strings.Lines(string(must.Get(io.ReadAll(unzipped)))) {
			o := new(client.Order)
			if must.Do(t, json.Unmarshal([]byte(line), o)); lines[o.Key] != nil {
				t.Fatalf("%s stands twice", o.Key)
			}
			lines[o.Key] = o
		}
	}
	return lines
}

func TestTheArchiveHasEachEndOnceAndAShrunkKeyItsAnswersThroughARestore(t *testing.T) {
	t.Parallel()
	b, dir := startBackedUp(t, devnet.Layout{Stores: 1, Keys: 1}), filepath.Join(t.TempDir(), "archive")
	editTOML(t, b.Paths().Config(), func(f *config.File) { f.Backup.Archive = dir })
	eventually(t, "status says that the archive's directory is missing", func() bool { return strings.Contains(b.warning("archive_failing").Detail, dir) })
	must.Do(t, os.Mkdir(dir, 0o700))
	kept, lost := b.trades("kept", 5), b.trades("lost", 5)
	b.confirm(kept...)
	traded, stops := slices.Clone(b.keys), b.submit(b.stops("stop", 2)...)
	must.Get(b.api.Cancel(b.ctx(), stops[0]))
	cancelled := b.awaitArchive(dir, append(traded, stops[0]))[stops[0]]
	// An order that was never signed need not wait for its block to be forgotten.
	editTOML(t, b.Paths().Config(), func(f *config.File) { f.Backup.OrderRetention = &config.Duration{Value: time.Second} })
	b.awaitOrder(stops[0], "has shrunk", func(o *client.Order) bool { return o.Shrunk })
	editTOML(t, b.Paths().Config(), func(f *config.File) { f.Backup.OrderRetention = nil })
	b.awaitBackup()
	b.killBackup()
	older := filepath.Join(t.TempDir(), "older")
	must.Do(t, os.CopyFS(older, os.DirFS(b.target)))

	b.confirm(lost...)
	var keys []string
	for _, o := range lost {
		keys = append(keys, o.Key)
	}
	before := b.awaitArchive(dir, keys)
	b.killBackup()
	store := b.Names(devnet.RoleStore)[0]
	must.Do(t, errors.Join(b.Kill(store), os.RemoveAll(b.Paths().Data(store))))
	b.expect(true, "are LOST", "restore", "--name", store, "--key-file", b.keyFile, "--from", older)
	must.Do(t, b.Restart(store))
	b.leaders()
	repeat := b.stops("stop", 1)[0]
	if got, err := b.api.Submit(b.ctx(), &repeat); err != nil || !got.Order.Shrunk || got.Order.Failure.Reason != "cancelled" || !got.Order.EndedAt.Equal(cancelled.EndedAt) {
		t.Errorf("the repeat of a shrunk key gives %+v and %v", got, err)
	}
	repeat.MinBlock++
	if _, err := b.api.Submit(b.ctx(), &repeat); !errors.Is(err, client.ErrConflict) {
		t.Errorf("other content gives %v", err)
	}
	b.restartBackup()
	if _, err := b.api.SubmitBatch(b.ctx(), lost[1:]); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("unknown keys were answered with %v", err)
	}
	b.recover()
	b.confirm(lost[1:]...)
	later := b.trades("later", 1)[0]
	b.confirm(later)
	lines := b.awaitArchive(dir, []string{later.Key})
	for key, line := range before { // The shrunk one, those that were replayed, and the one that was not.
		if !reflect.DeepEqual(lines[key], line) {
			t.Errorf("the line of %s has become %+v", key, lines[key])
		}
	}
	if lines[stops[1]] != nil || !reflect.DeepEqual(lines[stops[0]], cancelled) {
		t.Errorf("the open order has the line %+v, and the shrunk one %+v", lines[stops[1]], lines[stops[0]])
	}
}
