package client_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

func TestBeginIsSentWithinAShortDeadlineThoughNoPositionComes(t *testing.T) {
	serve := func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			hang(w, r)
		}
		_, _ = io.WriteString(w, "{}")
	}
	overSlowLink(t, plain, serve, func(ctx context.Context, c *client.Client) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_, err := c.BeginRecovery(ctx)
		return err
	})
}
