package textfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAFileIsNotReadWhileItsWriterHasItOpen(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	writer := must.Get(os.Create(path))
	must.Get(writer.WriteString("half"))
	if text, err := Read(path); !errors.Is(err, ErrUnfinished) {
		t.Errorf("got %q, %v", text, err)
	}
	must.Get(writer.WriteString(" and half"))
	must.Do(t, writer.Close())
	if text, err := Read(path); err != nil || string(text) != "half and half" {
		t.Errorf("got %q, %v", text, err)
	}
}
