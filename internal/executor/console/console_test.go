package console_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/executor/console"
)

func TestServesOnlyItsFilesUnderAStrictPolicy(t *testing.T) {
	for _, tc := range []struct {
		path, contentType string
		status            int
	}{
		{"/ui/", "text/html", http.StatusOK},
		{"/ui/app.gen.js", "text/javascript", http.StatusOK},
		{"/ui/app.css", "text/css", http.StatusOK},
		{"/ui/icon.svg", "image/svg+xml", http.StatusOK},
		{"/ui/console.go", "text/plain", http.StatusNotFound},
		{"/ui/../console.go", "text/plain", http.StatusBadRequest},
	} {
		reply := httptest.NewRecorder()
		console.Handler().ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, tc.path, nil))
		if got := reply.Header().Get("Content-Type"); reply.Code != tc.status || !strings.HasPrefix(got, tc.contentType) {
			t.Errorf("%s: got %d %s, want %d %s", tc.path, reply.Code, got, tc.status, tc.contentType)
		}
		if policy := reply.Header().Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") {
			t.Errorf("%s: the policy is %q", tc.path, policy)
		}
	}
}
