package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli"
)

func TestAWaitsExitStatusSaysOnlyWhatIsKnown(t *testing.T) {
	t.Setenv("KESTREL_TOKEN", "token")
	failed := func(reason string) string { return `"state":"failed","failure":{"reason":"` + reason + `"}` }
	for _, c := range []struct {
		order string
		wait  client.State
		want  int
	}{
		{`"state":"confirmed"`, client.Confirmed, 0},
		{`"state":"confirmed"`, client.Sent, 0},
		{`"state":"confirmed"`, client.Failed, 1},
		{failed("cancelled"), client.Failed, 0},
		{failed("cancelled"), client.Confirmed, 1},
		{failed("unincludable") + `,"successor":"k/1"`, client.Failed, 1},
		{failed("unincludable") + `,"successor":"k/1"`, client.Confirmed, 0},
		{failed("nonce_taken"), client.Failed, 2},
		{failed("nonce_taken"), client.Confirmed, 2},
		{failed("reverted") + `,"undone":true`, client.Failed, 2},
		{`"state":"confirmed","undone":true`, client.Confirmed, 2},
		{`"state":"sent"`, client.Confirmed, 2},
		{"garbled", client.Confirmed, 2},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			reply := `{"key":"k",` + c.order + `}`
			if r.Method == http.MethodPost {
				reply = `{"results":[{"key":"k","status":200,"order":` + reply + `}]}`
			} else if r.URL.Path == "/v1/orders/k/1" {
				reply = `{"key":"k/1","state":"confirmed"}`
			}
			_, _ = fmt.Fprint(w, reply)
		}))
		flags := apiFlags{API: []string{server.URL}, JSON: true}
		if c.want == 2 {
			flags.Timeout = 200 * time.Millisecond
		}
		for name, err := range map[string]error{
			"order":  (&orderCommand{Key: "k", Wait: &c.wait, apiFlags: flags}).Run(t.Context()),
			"submit": (&submitCommand{Order: orderFlags{Key: new("k")}, Wait: &c.wait, apiFlags: flags}).Run(t.Context()),
		} {
			if got := cli.ExitStatus(err); got != c.want {
				t.Errorf("%s --wait %s of {%s} exits %d, want %d: %v", name, c.wait, c.order, got, c.want, err)
			}
		}
		server.Close()
	}
}

func TestAWaitExitsOneOnlyForAnEndThatItSaw(t *testing.T) {
	t.Setenv("KESTREL_TOKEN", "token")
	const confirmed = `{"key":"k","state":"confirmed"}`
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost || r.URL.Query().Has("include") {
			http.Error(w, `{"status":401,"code":"unauthorized"}`, http.StatusUnauthorized)
			return
		}
		_, _ = fmt.Fprint(w, confirmed)
	}))
	defer server.Close()
	flags, wait := apiFlags{API: []string{server.URL}, JSON: true}, new(client.Confirmed)
	submit := submitCommand{Order: orderFlags{Key: new("k")}, Wait: wait, apiFlags: flags}
	ends := map[string]error{
		"a refused repeat": submit.Run(t.Context()),
		"unread logs":      (&orderCommand{Key: "k", Wait: wait, Logs: true, apiFlags: flags}).Run(t.Context()),
	}
	stdout := os.Stdout
	os.Stdout = nil
	ends["lost output"] = (&orderCommand{Key: "k", Wait: wait, apiFlags: flags}).Run(t.Context())
	os.Stdout = stdout
	server.Close()
	submit.Timeout = 200 * time.Millisecond
	ends["no executor"] = submit.Run(t.Context())
	for name, err := range ends {
		if got := cli.ExitStatus(err); got != 2 {
			t.Errorf("with %s it exits %d: %v", name, got, err)
		}
	}
}

// Bug 446.
func TestAListingThatMayLackOrdersIsNoSuccess(t *testing.T) {
	t.Setenv("KESTREL_TOKEN", "token")
	for recovering, want := range map[bool]int{false: 0, true: 2} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(w, `{"orders":[{"key":"a"},{"key":"b"}],"recovering":%t}`, recovering)
		}))
		for _, limit := range []uint{0, 1} {
			err := (&ordersCommand{Limit: limit, apiFlags: apiFlags{API: []string{server.URL}, JSON: true}}).Run(t.Context())
			if got := cli.ExitStatus(err); got != want {
				t.Errorf("with recovering %t and a limit of %d it exits %d: %v", recovering, limit, got, err)
			}
		}
		server.Close()
	}
}
