package witness

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A pipe that nobody reads stands for a disk that hangs.
func TestAWitnessWhoseDiskHangsSaysSo(t *testing.T) {
	path, m, ended := filepath.Join(t.TempDir(), "file"), NewMemory(), make(chan struct{})
	must.Do(t, syscall.Mkfifo(path, 0o600))
	m.Remember(&wire.Commit{Index: 1})
	go func() {
		defer close(ended)
		_ = m.Keep(t.Context(), path) // It fails once the pipe is read.
	}()
	for end := time.Now().Add(time.Minute); m.Unsaved() == nil && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	if m.Unsaved() == nil {
		t.Error("nothing is saved, and its signer would go on signing")
	}
	reader := must.Get(os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0))
	<-ended
	must.Do(t, reader.Close())
}
