package witness

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A pipe that nobody reads stands for a disk that hangs.
func TestOpenBug79AWitnessWhoseDiskHangsSaysSo(t *testing.T) {
	knownbug.Expect(t, 79)
	path, m, ended := filepath.Join(t.TempDir(), "file"), NewMemory(), make(chan struct{})
	must.Do(t, syscall.Mkfifo(path, 0o600))
	m.Remember(&wire.Commit{Index: 1})
	go func() {
		defer close(ended)
		_ = m.Keep(t.Context(), path, func() {}) // It fails once the pipe is read.
	}()
	if time.Sleep(5 * syncPeriod); m.Unsaved() == nil {
		t.Error("nothing is saved, and its signer would go on signing")
	}
	reader := must.Get(os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0))
	<-ended
	must.Do(t, reader.Close())
}
