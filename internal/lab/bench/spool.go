package bench

import (
	"bytes"
	"net/http"
	"runtime"
	"strings"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
)

// spool keeps answered batches from the audit until the load has ended. Reading them took a third of the load's CPU.
type spool struct {
	observe func(*client.Try)

	mu sync.Mutex
	// tries have their Body and Reply compressed.
	tries []*client.Try
}

var spoolBuffers = sync.Pool{New: func() any { return new([]byte) }}

func compressed(text []byte) []byte {
	buf := spoolBuffers.Get().(*[]byte)
	defer spoolBuffers.Put(buf)
	*buf = s2.Encode((*buf)[:cap(*buf)], text)
	return bytes.Clone(*buf)
}

func isAnsweredBatch(t *client.Try) bool {
	return t.Status == http.StatusOK && strings.HasSuffix(t.Path, "/batch")
}

func (s *spool) add(t *client.Try) {
	if !isAnsweredBatch(t) {
		s.observe(t)
		return
	}
	kept := &client.Try{
		Executor: t.Executor, Method: t.Method, Path: t.Path, Keys: t.Keys, Start: t.Start, End: t.End, Status: t.Status,
		Body: compressed(t.Body), Reply: compressed(t.Reply),
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tries = append(s.tries, kept)
}

// flush shows the audit all that was kept. It leaves most cores to the orders that are still under way.
func (s *spool) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var readers errgroup.Group
	readers.SetLimit(max(runtime.GOMAXPROCS(0)/4, 1))
	for _, kept := range s.tries {
		readers.Go(func() (err error) {
			t := *kept
			if t.Body, err = s2.Decode(nil, t.Body); err != nil {
				return err
			}
			if t.Reply, err = s2.Decode(nil, t.Reply); err == nil {
				s.observe(&t)
			}
			return err
		})
	}
	s.tries = nil
	return readers.Wait()
}
