package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
)

// Each of ten pages of signed orders takes a second.
func TestACancellationByPrefixThatTakesTenSecondsIsAnswered(t *testing.T) {
	serve := func(w http.ResponseWriter, r *http.Request) {
		var input client.CancelInput
		if r.Method == http.MethodGet || json.UnmarshalRead(r.Body, &input) != nil {
			_, _ = io.WriteString(w, `{"position":"0"}`)
			return
		}
		var summary client.CancelSummary
		for page, _ := strconv.Atoi(input.Position); page < 10 && summary.Next == ""; page++ {
			time.Sleep(time.Second)
			if summary.MayExecute += 1000; input.Stepwise && page < 9 {
				summary.Next = strconv.Itoa(page + 1)
			}
		}
		_ = json.MarshalWrite(w, summary)
	}
	overSlowLink(t, plain, serve, func(ctx context.Context, c *client.Client) error {
		got, err := c.CancelPrefix(ctx, "{")
		if err == nil && *got != (client.CancelSummary{MayExecute: 10_000}) {
			err = fmt.Errorf("got %+v", got)
		}
		return err
	})
}

func TestBeginHaltsTheOtherShardsWithinAShortDeadline(t *testing.T) {
	var begun atomic.Bool
	serve := func(w http.ResponseWriter, r *http.Request) {
		if within, err := time.ParseDuration(r.URL.Query().Get("within")); err == nil {
			time.Sleep(within)
		} else if strings.HasSuffix(r.URL.String(), "/begin?position=some") {
			begun.Store(true)
		}
		_, _ = io.WriteString(w, `{"position":"some","partial":true}`)
	}
	overSlowLink(t, plain, serve, func(ctx context.Context, c *client.Client) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		if _, err := c.BeginRecovery(ctx); !begun.Load() || !errors.Is(err, client.ErrUnknown) {
			return fmt.Errorf("begun: %t, error: %w", begun.Load(), err)
		}
		return nil
	})
}
