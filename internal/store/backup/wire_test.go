package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// These stand in for distant stores and a distant bucket. They open no socket, so they run in simulated time.

// simulate uses one thread. In Go 1.26 the race detector can crash if two threads run a bubble's timers at once.
func simulate(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// paced gives so many bytes a second, unless that is zero.
type paced struct {
	ctx  context.Context
	from io.Reader
	rate int
}

func (p paced) Read(into []byte) (int, error) {
	n, err := p.from.Read(into[:min(len(into), 16<<10)])
	if p.rate > 0 {
		if err := pause(p.ctx, time.Duration(n)*time.Second/time.Duration(p.rate)); err != nil {
			return 0, err
		}
	}
	return n, err
}

// farStore is one store, and the link to it.
type farStore struct {
	roundTrip time.Duration
	rate      int
	// stuckAt, unless zero, is its commit since it was cut off from the others.
	stuckAt uint64
	// It may be behind its gate, fail to read its log, or hang once it has sent its answer. Its link may break after cutAt bytes of log.
	shut, unreadable, hangs bool
	cutAt                   int64
}

// farStores share a shard's log. The first leads, unless they keep electing another.
type farStores struct {
	*shard
	all   [5]farStore
	elect bool
}

func (*farStores) names() []string { return []string{"a", "b", "c", "d", "e"} }

func (s *farStores) ask(ctx context.Context, name string, r request, use func(answer, io.Reader) error) error {
	s.mu.Lock()
	store := s.all[name[0]-'a']
	s.mu.Unlock()
	if err := pause(ctx, store.roundTrip*5/2); err != nil {
		return err
	}
	s.mu.Lock()
	own := &shard{generation: s.generation, origin: s.origin, log: s.log, compacted: s.compacted, leader: "a", reads: map[string]int{}}
	s.mu.Unlock()
	if s.elect {
		own.leader = s.names()[time.Now().Unix()/2%5]
	}
	if store.stuckAt > 0 {
		own.log, own.compacted = own.log[:store.stuckAt], 0
	}
	if store.shut {
		own.generation = 0
	}
	if store.unreadable && r.From > 0 {
		return errors.New("its log cannot be read")
	}
	return own.ask(ctx, name, r, func(a answer, rest io.Reader) error {
		if err := pause(ctx, store.roundTrip/2); err != nil {
			return err
		}
		if store.hangs {
			rest = hanging{ctx}
		} else if store.cutAt > 0 && r.From > 0 && rest.(*bytes.Reader).Size() > store.cutAt {
			rest = io.MultiReader(io.LimitReader(rest, store.cutAt), iotest.ErrReader(errors.New("the store broke off")))
		}
		return use(a, paced{ctx, rest, store.rate})
	})
}

type hanging struct{ ctx context.Context }

func (h hanging) Read([]byte) (int, error) {
	<-h.ctx.Done()
	return 0, h.ctx.Err()
}

// farBucket is an S3 service, and the link to it.
type farBucket struct {
	*s3mem.Backend
	handler http.Handler
	// rate is that of uploads. If they are buffered, the sender sees none of their progress.
	rate     int
	buffered bool
	// lag says how late an object is listed. Deletions are always listed as late as a name of "".
	lag func(name string) time.Duration
	// cut, if it returns a number that is not negative, ends a download there. Such a reply has no length.
	cut func(name string) int

	// delays, unless nil, is shown each request. If it takes one, the connection is cut, and land carries it out.
	delays func(r *http.Request, land func()) bool

	mu      sync.Mutex
	deleted map[*gofakes3.Content]time.Time
}

func newFarBucket() *farBucket {
	b := &farBucket{Backend: s3mem.New(), deleted: map[*gofakes3.Content]time.Time{}, lag: func(string) time.Duration { return 0 }, cut: func(string) int { return -1 }}
	must.Succeed(b.CreateBucket("backups"))
	b.handler = gofakes3.New(b, gofakes3.WithoutVersioning()).Server()
	return b
}

func (b *farBucket) target() *bucket {
	client := must.Get(minio.New("127.0.0.1", &minio.Options{Creds: credentials.NewStaticV4("test", "test", ""), Region: "test", MaxRetries: bucketTries, Transport: b}))
	return &bucket{client: client, uploader: client, name: "backups"}
}

// held returns the objects whose names have some text, whether or not they are listed.
func (b *farBucket) held(text string) []*gofakes3.Content {
	all := must.Get(b.Backend.ListBucket("backups", nil, gofakes3.ListBucketPage{})).Contents
	return slices.DeleteFunc(all, func(c *gofakes3.Content) bool { return !strings.Contains(c.Key, text) })
}

func (b *farBucket) ListBucket(name string, prefix *gofakes3.Prefix, _ gofakes3.ListBucketPage) (*gofakes3.ObjectList, error) {
	list := must.Get(b.Backend.ListBucket(name, prefix, gofakes3.ListBucketPage{}))
	list.Contents = slices.DeleteFunc(list.Contents, func(c *gofakes3.Content) bool { return time.Since(c.LastModified.Time) < b.lag(c.Key) })
	b.mu.Lock()
	defer b.mu.Unlock()
	for gone, at := range b.deleted {
		if time.Since(at) < b.lag("") && strings.HasPrefix(gone.Key, prefix.Prefix) {
			list.Contents = append(list.Contents, gone)
		}
	}
	return list, nil
}

// DeleteObject refuses to delete what is gone, as Google's storage does.
func (b *farBucket) DeleteObject(bucket, name string) (gofakes3.ObjectDeleteResult, error) {
	found := b.held(name)
	if len(found) == 0 {
		return gofakes3.ObjectDeleteResult{}, gofakes3.KeyNotFound(name)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.deleted[found[0]] = time.Now()
	return b.Backend.DeleteObject(bucket, name)
}

func (b *farBucket) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	var body []byte
	if r.Body != nil {
		var from io.Reader = r.Body
		if b.buffered {
			from = bytes.NewReader(must.Get(io.ReadAll(from)))
		}
		var err error
		if body, err = io.ReadAll(paced{r.Context(), from, b.rate}); err != nil {
			return nil, err
		}
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	r.Header.Set("Content-Length", fmt.Sprint(len(body)))
	reply := httptest.NewRecorder()
	land := func() { b.handler.ServeHTTP(reply, r) }
	if b.delays != nil && b.delays(r, land) {
		return nil, syscall.ECONNRESET
	}
	land()
	response := reply.Result()
	if r.Method == http.MethodGet && r.URL.RawQuery == "" {
		if at := b.cut(r.URL.Path); at >= 0 {
			response.Header.Del("Content-Length")
			response.ContentLength, response.Body = -1, io.NopCloser(io.LimitReader(reply.Body, int64(at)))
		}
	}
	return response, nil
}
