package backup

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestATargetWithoutCredentialsIsRefused(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request went out unsigned") }))
	defer server.Close()
	target := must.Get(OpenTarget("s3://backups?region=test&endpoint="+server.URL, ""))
	_, err := target.Size(t.Context(), "object")
	expectText(t, err, "AWS_ACCESS_KEY_ID")
}

func TestAWitnessShowsThatTheNewestObjectsAreGone(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(5)
	told := r.upkeep.progress()
	reading := Reading{Shelf: r.shelf(), Keys: []age.Identity{r.key}, Witnessed: Witnessed{wire.LogPlace{Generation: told.Generation, Index: told.Saved}, "signer-1"}}
	must.Get(reading.Replay(t.Context(), new(textSink)))
	must.Do(t, os.Remove(dir.path(r.catalog().newest().tip().Name)))
	reached, err := reading.Replay(t.Context(), new(textSink))
	if expectText(t, reached.Damage, "signer-1 saw"); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestARestoreThatHearsNoWitnessGoesAsFarAsTheObjectsThatAreLeft(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(5)
	must.Do(t, os.Remove(dir.path(r.catalog().newest().tip().Name)))
	if _, reached, err := r.read(0); err != nil || reached.At.Index >= uint64(len(r.shard.log)) {
		t.Errorf("it reached index %d of %d: %v", reached.At.Index, len(r.shard.log), err)
	}
}

// forge replaces the base. Without an author it has no signature, like one of version 4.
func (r *rig) forge(dir directory, author *tls.Certificate) {
	name := r.catalog().newest().bases[0].Name
	var forged bytes.Buffer
	if author != nil {
		must.Do(r, seal(&forged, name, []age.Recipient{r.key.Recipient()}, author, strings.NewReader("forged")))
	} else {
		sealer := must.Get(age.Encrypt(&forged, r.key.Recipient()))
		must.Get(sealer.Write(must.Get(zstd.NewWriter(nil)).EncodeAll([]byte(formatLine+name+"\nforged"), nil)))
		must.Do(r, sealer.Close())
	}
	must.Do(r, os.WriteFile(dir.path(name), forged.Bytes(), 0o600))
}

func TestARestoreRefusesABaseThatNoBackupWrote(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(1)
	stranger := &issued(must.Get(pki.NewAuthority("test")), config.BackupIdentity).Certificates[0]
	revoked := &issued(authority, config.BackupIdentity).Certificates[0]
	r.authors.cluster.Revoked = []string{pki.Serial(revoked.Leaf.SerialNumber)}
	for forger, author := range map[string]*tls.Certificate{
		"nobody": nil, "a stranger": stranger, "a revoked backup": revoked,
		"an executor":             &issued(authority, pki.Identity{Name: "backup", Role: pki.Executor}).Certificates[0],
		"a copy of a certificate": {Certificate: r.author.Certificate, PrivateKey: stranger.PrivateKey},
	} {
		r.forge(dir, author)
		if text, _, err := r.read(0); err == nil || !strings.Contains(err.Error(), "--unauthenticated") {
			t.Errorf("signed by %s, it gave %q and %v", forger, text, err)
		}
	}
}

func TestOnlyAKeyFileThatInitHasSeenAsksForSignatures(t *testing.T) {
	r, _ := inDirectory(t)
	r.seconds(1)
	paths, file, cluster := config.Paths(t.TempDir()), filepath.Join(t.TempDir(), "key"), &config.Cluster{ID: "test"}
	must.Do(t, errors.Join(os.WriteFile(paths.AuthorityCert(), authority.Cert, 0o600), os.WriteFile(file, []byte(r.key.String()), 0o600)))
	if must.Get(LoadAuthors(file, cluster, paths)) != nil {
		t.Error("a key file of version 4 asks for signatures")
	}
	must.Do(t, errors.Join(askForSignatures(file, cluster, paths), os.Remove(paths.AuthorityCert())))
	if r.authors = must.Get(LoadAuthors(file, cluster, paths)); r.authors == nil || len(must.Get(LoadKeys(file))) != 1 {
		t.Fatal("it asks for none, or has lost its key")
	}
	r.expectWhole(1)
}

func TestAKeyFileStopsTrustingAnAuthorityThatWasReplaced(t *testing.T) {
	r, _ := inDirectory(t)
	r.seconds(1)
	paths, file, cluster := config.Paths(t.TempDir()), filepath.Join(t.TempDir(), "key"), &config.Cluster{ID: "test"}
	must.Do(t, os.WriteFile(file, []byte(r.key.String()), 0o600))
	for _, present := range []pki.Pair{authority, must.Get(pki.NewAuthority("test")), authority} {
		must.Do(t, errors.Join(os.WriteFile(paths.AuthorityCert(), present.Cert, 0o600), askForSignatures(file, cluster, paths), os.Remove(paths.AuthorityCert())))
		r.authors = must.Get(LoadAuthors(file, cluster, paths))
		if _, _, err := r.read(0); (err == nil) != bytes.Equal(present.Cert, authority.Cert) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAKeyFileOfVersion4RestoresABaseWithoutASignature(t *testing.T) {
	r, dir := inDirectory(t)
	r.shard.sendsTar = true
	r.seconds(1)
	r.forge(dir, nil)
	r.authors = nil
	if _, _, err := r.read(0); err != nil {
		t.Error(err)
	}
}
