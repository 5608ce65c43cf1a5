package backup

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// brokenReply sends the first bytes of a body, and then breaks.
type brokenReply struct {
	http.ResponseWriter
	bytes int
	then  func()
}

func (w brokenReply) Write(body []byte) (int, error) {
	must.Get(w.ResponseWriter.Write(body[:min(w.bytes, len(body))]))
	must.Succeed(http.NewResponseController(w.ResponseWriter).Flush())
	w.then()
	panic(http.ErrAbortHandler)
}

func TestADownloadThatStallsOrIsCutGoesOn(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	content := strings.Repeat("0123456789", 1000)
	for name, c := range map[string]struct {
		breaks, bytes int
		stalls, fails bool
	}{"cut": {breaks: 20, bytes: 100}, "stalled": {breaks: 1, bytes: 100, stalls: true}, "never any further": {breaks: 1000, fails: true}} {
		buckets := s3mem.New()
		must.Do(t, buckets.CreateBucket("backups"))
		var breaks atomic.Int64
		store := gofakes3.New(buckets).Server()
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet && breaks.Add(1) <= int64(c.breaks) {
				w = brokenReply{w, c.bytes, func() {
					if c.stalls {
						<-r.Context().Done()
					}
				}}
			}
			store.ServeHTTP(w, r)
		}))
		b := must.Get(openBucket("s3://backups?region=test&endpoint="+server.URL, true))
		b.silence = time.Second
		must.Do(t, b.Put(t.Context(), "object", io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))))
		body := must.Get(b.Get(t.Context(), "object"))
		got, err := io.ReadAll(body)
		if (err != nil) != c.fails || !c.fails && !bytes.Equal(got, []byte(content)) {
			t.Errorf("%s: %d bytes, %v", name, len(got), err)
		}
		must.Do(t, body.Close())
		server.Close()
	}
}
