package backup

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"filippo.io/age"
	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func TestDamageIsNamedAndEndsTheReading(t *testing.T) {
	other, elsewhere := inDirectory(t)
	other.seconds(5)
	for want, harm := range map[string]func(path, neighbour string){
		"entries from 7 to 9 are missing": func(path, _ string) { must.Do(t, os.Remove(path)) },
		"torn":                            func(path, _ string) { rewrite(t, path, func(b []byte) []byte { return b[:len(b)-1] }) },
		"altered":                         func(path, _ string) { rewrite(t, path, func(b []byte) []byte { b[len(b)-20]++; return b }) },
		"is no backup":                    func(path, _ string) { must.Do(t, os.Truncate(path, 0)) },
		"foreign":                         func(path, next string) { rewrite(t, path, func([]byte) []byte { return must.Get(os.ReadFile(next)) }) },
		"another key": func(path, _ string) {
			must.Do(t, os.Rename(elsewhere.path(other.catalog().newest().logs[2].Name), path))
		},
	} {
		r, dir := inDirectory(t)
		r.seconds(5)
		logs := r.catalog().newest().logs
		harm(dir.path(logs[2].Name), dir.path(logs[3].Name))
		text, reached, err := r.read(0)
		if !errors.Is(err, ErrDamaged) || text != r.shard.state(6) || reached.At.Index != 6 || len(reached.Damage) != 1 {
			t.Fatalf("%s: got %q, %+v, %v", want, text, reached, err)
		}
		expectText(t, reached.Damage, want, filepath.Dir(logs[2].Name))
	}
}

func TestATornBaseGivesWayToTheOneBefore(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(3)
	r.base()
	r.seconds(2)
	torn := r.catalog().newest().bases[1].Name
	rewrite(t, dir.path(torn), func(b []byte) []byte { return b[:len(b)-1] })
	expectText(t, r.expectWhole(1).Damage, torn)
}

func TestANewerSeriesWithoutABaseIsNotPassedOverSilently(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(2)
	r.shard.generation++
	r.seconds(2)
	must.Do(t, os.Remove(dir.path(r.catalog().newest().bases[0].Name)))
	if _, reached, err := r.read(0); !errors.Is(err, ErrDamaged) || reached.Series != "1" || reached.Generation != 2 {
		t.Errorf("got %+v, %v", reached, err)
	}
}

func TestAWrongKeyOrClusterIsSaidSo(t *testing.T) {
	r, _ := inDirectory(t)
	r.seconds(2)
	_, err := Reading{Shelf: ShelfOf(r.target, "another", 0), Keys: []age.Identity{r.key}}.Replay(t.Context(), new(textSink))
	expectText(t, err, "cluster-another", "holds no base")
	r.key = must.Get(age.GenerateX25519Identity())
	_, _, err = r.read(0)
	expectText(t, err, "the key does not open this backup")
}

func TestADirectoryThatIsNotMountedIsNotMadeAnew(t *testing.T) {
	r, dir := inDirectory(t)
	must.Do(t, os.Remove(string(dir)))
	if err := r.second(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
}

func TestAnObjectStore(t *testing.T) {
	buckets := s3mem.New()
	must.Do(t, buckets.CreateBucket("backups"))
	var busyFor atomic.Int64
	store := gofakes3.New(buckets).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if busyFor.Add(-1) >= 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(w, r)
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	target := must.Get(OpenToRead("s3://backups/a prefix/?region=test&endpoint="+server.URL, ""))
	r := newRig(t, target)
	for range 3 {
		r.seconds(2)
		r.base()
	}
	r.restart()
	r.seconds(1)
	r.keep = 0
	r.inspect()
	if r.expectWhole(1); len(r.catalog().newest().bases) != basesKept {
		t.Errorf("left %+v", r.catalog().newest())
	}
	busyFor.Store(bucketTries + 1) // A read outlasts that.
	if _, err := target.Get(t.Context(), "absent"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
	if _, err := target.Size(t.Context(), "absent"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
}

func TestATargetsMistakesAreNamedWithoutItsSecrets(t *testing.T) {
	for text, want := range map[string]string{
		"":                          "backup init",
		"gs://bucket":               "cannot start with gs://",
		"s3://id:hunter2@bucket":    "AWS_ACCESS_KEY_ID",
		"s3://bucket?key=hunter2":   `not "key"`,
		"s3://bucket?endpoint=host": "https://HOST",
	} {
		_, err := OpenTarget(text, config.Paths("."))
		if expectText(t, err, want); strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%v shows the secret", err)
		}
	}
}

func TestAKeyIsReadAsItWasCopied(t *testing.T) {
	key, file := must.Get(age.GenerateX25519Identity()), filepath.Join(t.TempDir(), "key")
	must.Do(t, os.WriteFile(file, []byte("\ufeff# backups\r\n  "+key.String()+" \r\n"), 0o600))
	if keys, err := LoadKeys(file); err != nil || keys[0].(*age.X25519Identity).String() != key.String() {
		t.Errorf("got %v", err)
	}
	must.Do(t, os.WriteFile(file, []byte(key.Recipient().String()), 0o600))
	_, err := LoadKeys(file)
	expectText(t, err, "not a backup's secret key")
	if _, err = LoadKeys(key.String()); err == nil || strings.Contains(err.Error(), key.String()) {
		t.Errorf("a key in place of its file gave %v", err)
	}
}
