package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestEventsAsksOnlyForTheStreamThatItShows(t *testing.T) {
	t.Setenv("KESTREL_TOKEN", "token")
	for _, command := range []eventsCommand{{Cursor: "saved"}, {Prefix: "{live}"}} {
		ctx, followed := context.WithCancel(t.Context())
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch cursor := r.FormValue("cursor"); {
			case cursor == "opened":
				followed()
			case cursor == "" && r.FormValue("prefix") == "": // This needs every shard.
				w.WriteHeader(http.StatusServiceUnavailable)
			default:
				_, _ = fmt.Fprint(w, "id: opened\n\n")
			}
		}))
		command.API = []string{server.URL}
		if err := command.Run(ctx); err != nil {
			t.Errorf("with %q: %v", command.Cursor+command.Prefix, err)
		}
		followed()
		server.Close()
	}
}
