package backup

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug81AKeyFileOfVersion4RefusesABaseThatNoBackupWrote(t *testing.T) {
	knownbug.Expect(t, 81, `which took only the public key`)
	r, dir := inDirectory(t)
	r.shard.sendsTar = true
	r.seconds(1)
	r.forge(dir, nil)
	r.authors = nil
	if text, _, err := r.read(0); err == nil {
		t.Errorf("it restored %q, which took only the public key", text)
	}
}
