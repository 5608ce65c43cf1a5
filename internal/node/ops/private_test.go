package ops

import (
	"net/http"
	"net/http/httptest"
	"strings"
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

// Bug 908.
func TestEachOfAProxysHeadersNamesItsCaller(t *testing.T) {
	for line, public := range map[string]bool{
		"X-Real-IP: 203.0.113.7":                             true,
		"X-Real-IP: 10.0.0.7":                                false,
		"Forwarded: for=203.0.113.7;proto=https":             true,
		`Forwarded: for=10.0.0.7, For="[2001:db8::17]:4711"`: true,
		"Forwarded: for=_hidden":                             true,
		`Forwarded: for="10.0.0.7:80";by=203.0.113.1`:        false,
		`Forwarded: proto=https;for="[fd00::1]"`:             false,
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil)
		name, value, _ := strings.Cut(line, ": ")
		request.RemoteAddr = "127.0.0.1:1"
		if request.Header.Set(name, value); PublicScrape(request) != public {
			t.Errorf("%s: public should be %t", line, public)
		}
	}
}
