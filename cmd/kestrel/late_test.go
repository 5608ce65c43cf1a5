package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

func scriptedExecutor(t *testing.T, handle http.HandlerFunc) apiFlags {
	t.Helper()
	t.Setenv("KESTREL_TOKEN", "token")
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return apiFlags{API: []string{server.URL}, JSON: true, Timeout: time.Minute}
}

// Bug 815.
func TestAChangeOfAWatchUndoesNoneThatWasMadeDuringItsPreview(t *testing.T) {
	var position atomic.Int64
	flags := scriptedExecutor(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/watches/preview":
			position.Add(1)
		case r.Method == http.MethodPost && r.FormValue("position") != fmt.Sprint(position.Load()):
			w.Header().Set(client.ProblemHeader, client.CodeConflict)
			http.Error(w, `{"status":409,"code":"conflict"}`, http.StatusConflict)
			return
		}
		_, _ = fmt.Fprintf(w, `{"position":"%d"}`, position.Load())
	})
	command := watchChangeCommand{watchName{"stops"}, watchFlags{MaxRuns: new(uint64(5)), Yes: true}, flags}
	if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "409 conflict") {
		t.Errorf("got %v", err)
	}
}

// Bug 885.
func TestAChangeOfAWatchNamesASilentShardAtOnce(t *testing.T) {
	flags := scriptedExecutor(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, `{"position":"3.","silent":[1]}`) })
	command := watchChangeCommand{watchName{"stops"}, watchFlags{Yes: true}, flags}
	if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "shard 1 does not answer") {
		t.Errorf("got %v", err)
	}
}

// Bug 816.
func TestALiftThatFindsNoSuspensionStillReachesEveryShard(t *testing.T) {
	var lifted atomic.Bool
	flags := scriptedExecutor(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); r.URL.Path == "/v1/suspensions/lift" && strings.Contains(string(body), `"set_in":[0,0]`) {
			lifted.Store(true)
		}
		_, _ = fmt.Fprint(w, `{"shards":[{},{}]}`)
	})
	command := suspendLiftCommand{Name: "late", Release: true, apiFlags: flags}
	if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "no suspension") || !lifted.Load() {
		t.Errorf("got %v", err)
	}
}
