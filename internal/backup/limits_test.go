package backup

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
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

func TestOpenBug79ARestoreNoticesThatTheNewestObjectsAreGone(t *testing.T) {
	knownbug.Expect(t, 79)
	r, dir := inDirectory(t)
	r.seconds(5)
	must.Do(t, os.Remove(dir.path(r.catalog().newest().tip().Name)))
	if _, reached, err := r.read(0); err == nil {
		t.Errorf("it calls the backup whole at index %d of %d", reached.At.Index, len(r.shard.log))
	}
}

func TestOpenBug81ARestoreRefusesABaseThatNoBackupWrote(t *testing.T) {
	knownbug.Expect(t, 81)
	r, dir := inDirectory(t)
	r.seconds(1)
	name := r.catalog().newest().bases[0].Name
	var forged bytes.Buffer
	must.Do(t, seal(&forged, name, []age.Recipient{r.key.Recipient()}, strings.NewReader("forged")))
	must.Do(t, os.WriteFile(dir.path(name), forged.Bytes(), 0o600))
	if text, _, err := r.read(0); err == nil {
		t.Errorf("it restored %q, which took only the public key", text)
	}
}
