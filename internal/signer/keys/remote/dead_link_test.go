package remote

import (
	"context"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Bug 279.
func TestAKMSIsDialledAgainOnceAConnectionIsDead(t *testing.T) {
	kms, stores := startKMS(t)
	stores.MaxCheckAge = time.Second
	kms.NewKey("lane")
	var cut atomic.Bool
	var dead sync.Map
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isDead, _ := dead.LoadOrStore(r.RemoteAddr, !cut.Load()); isDead == true && cut.Load() {
			_, _ = io.Copy(io.Discard, r.Body) // Only then is the caller's leaving noticed.
			<-r.Context().Done()
			return
		}
		kms.ServeHTTP(w, r)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	defer server.CloseClientConnections()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	must.Do(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", authority)
	key := must.Get(stores.Open(t.Context(), "awskms:alias/lane?region=test&endpoint="+server.URL))
	cut.Store(true)
	for range 8 {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		signatures, _ := key.Sign(ctx, digests(1))
		if cancel(); len(signatures) == 1 {
			return
		}
	}
	t.Error("nothing is signed")
}
