package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/kestrel-perps/kestrel/internal/lab/fakekms"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Bug 506.
func TestAnotherProviderGetsNoRole(t *testing.T) {
	fakekms.WithEachRole(t, func(t *testing.T) {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			t.Errorf("it was sent %s", r.Header.Get("Authorization"))
		}))
		defer server.Close()
		_, err := must.Get(OpenTarget("s3://backups?region=test&endpoint="+server.URL, "")).Size(t.Context(), "object")
		expectText(t, err, "no role")
	})
}

// Bug 509.
func TestAReadingOutlastsABusyBucket(t *testing.T) {
	fakekms.UseProfile(t, "aws_access_key_id = test\naws_secret_access_key = test")
	slowDown := func(w http.ResponseWriter) http.ResponseWriter {
		http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		return nil
	}
	gateway := func(w http.ResponseWriter) http.ResponseWriter {
		http.Error(w, "no upstream", http.StatusServiceUnavailable)
		return nil
	}
	listing := func(r *http.Request) bool { return r.URL.Query().Has("list-type") }
	for name, c := range map[string]struct {
		query string
		meets func(*http.Request) bool
		fault func(http.ResponseWriter) http.ResponseWriter
	}{
		"a listing":              {"region=test&", listing, slowDown},
		"a listing that is cut":  {"region=test&", listing, func(w http.ResponseWriter) http.ResponseWriter { return brokenReply{w, 20, func() {}} }},
		"an object":              {"region=test&", func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "object") }, slowDown},
		"the question of region": {"", func(r *http.Request) bool { return r.URL.Query().Has("location") }, gateway},
	} {
		t.Run(name, func(t *testing.T) {
			const faults = bucketTries + 1
			buckets := s3mem.New()
			must.Do(t, buckets.CreateBucket("backups"))
			must.Get(buckets.PutObject("backups", "dir/object", nil, strings.NewReader("text"), 4, nil))
			var met atomic.Int64
			store := gofakes3.New(buckets).Server()
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if c.meets(r) && met.Add(1) <= faults {
					w = c.fault(w)
				}
				if w != nil {
					w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
					store.ServeHTTP(w, r)
				}
			}))
			defer server.Close()
			target := must.Get(OpenToRead("s3://backups?"+c.query+"endpoint="+server.URL, ""))
			listed, err := target.List(t.Context(), "dir/")
			if err != nil || len(listed) != 1 {
				t.Fatalf("it lists %v: %v", listed, err)
			}
			body := must.Get(target.Get(t.Context(), listed[0].Name))
			if text, err := io.ReadAll(body); string(text) != "text" || met.Load() <= faults {
				t.Errorf("after %d requests it reads %q: %v", met.Load(), text, err)
			}
			must.Do(t, body.Close())
		})
	}
}

func TestAListingThatIsForbiddenIsNotRepeated(t *testing.T) {
	fakekms.UseProfile(t, "aws_access_key_id = test\naws_secret_access_key = test")
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	}))
	defer server.Close()
	if _, err := must.Get(OpenToRead("s3://backups?region=test&endpoint="+server.URL, "")).List(t.Context(), "dir/"); err == nil || asked.Load() != 1 {
		t.Errorf("after %d requests it gives %v", asked.Load(), err)
	}
}
