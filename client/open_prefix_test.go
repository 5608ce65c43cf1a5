package client_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug120ACancellationByPrefixThatTakesTenSecondsIsAnswered(t *testing.T) {
	knownbug.Expect(t, 120)
	cancelByPrefix(t, 10*time.Second)
}

func TestACancellationByPrefixThatTakesFiveSecondsIsAnswered(t *testing.T) {
	cancelByPrefix(t, 5*time.Second)
}

// cancelByPrefix asks executors on which each pass over the signed orders takes so long.
func cancelByPrefix(t *testing.T, takes time.Duration) {
	serve := func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			_, _ = io.WriteString(w, `{"position":"here"}`)
			return
		}
		select {
		case <-time.After(takes):
		case <-r.Context().Done():
		}
		_, _ = io.WriteString(w, `{"may_execute":100000}`)
	}
	overSlowLink(t, plain, serve, func(ctx context.Context, c *client.Client) error {
		_, err := c.CancelPrefix(ctx, "{")
		return err
	})
}
