package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAStalledReaderOfTheLogDelaysANodeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		log, began := newLogWriter(pipe), time.Now()
		defer close(log.lines)
		for i := range 2 * maxQueuedLines {
			must.Get(fmt.Fprintln(log, "line", i))
		}
		if took := time.Since(began); took > linePatience {
			t.Errorf("logging took %s", took)
		}
		var text []byte
		go func() { text, _ = io.ReadAll(reader) }()
		synctest.Wait()
		must.Get(fmt.Fprintln(log, "last words"))
		must.Do(t, pipe.Close())
		synctest.Wait()
		for _, want := range []string{"line 0\n", "4095 lines were dropped\n", "line 4096\nlast words\n"} {
			if !strings.Contains(string(text), want) {
				t.Errorf("the log lacks %q", want)
			}
		}
	})
}

func TestAStalledReaderOfTheLogHoldsUpNoExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		sayLast(pipe, "kestrel", io.ErrShortWrite)
		want := "kestrel: short write\n"
		if text := must.Get(io.ReadAll(io.LimitReader(reader, int64(len(want))))); string(text) != want {
			t.Errorf("it said %q", text)
		}
	})
}
