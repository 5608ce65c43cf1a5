package ops

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyPrivateAddressesScrapeFreely(t *testing.T) {
	for _, c := range []struct {
		path, peer, forwarded string
		public                bool
	}{
		{"/metrics", "127.0.0.1:1", "", false},
		{"/metrics", "[::ffff:10.0.0.1]:1", "192.168.0.7, fd00::1", false},
		{"/metrics", "100.64.3.3:1", "", false},
		{"/readyz", "203.0.113.7:1", "", false},
		{"/metrics", "203.0.113.7:1", "10.0.0.1", true},
		{"/metrics", "10.0.0.1:1", "10.0.0.2, 203.0.113.7", true},
		{"/metrics", "10.0.0.1:1", "unknown", true},
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, c.path, nil)
		request.RemoteAddr = c.peer
		request.Header.Set("X-Forwarded-For", c.forwarded)
		if PublicScrape(request) != c.public {
			t.Errorf("%+v", c)
		}
	}
}
