package link

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

// lines is a log that a test can wait for.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

type offer struct {
	cluster        string
	oldest, newest uint8
}

func (o offer) credentials(authority pki.Pair, id pki.Identity) *tls.Config {
	creds := credentials(authority, id)
	if o != (offer{}) {
		Offer(creds, o.cluster, o.oldest, o.newest)
	}
	return creds
}

func TestPeersAgreeOnTheNewestVersionThatBothSpeak(t *testing.T) {
	authority, long := must.Get(pki.NewAuthority("test")), strings.Repeat("é/", 200)
	for want, ends := range map[uint8][2]offer{3: {{"a", 3, 4}, {"a", 3, 3}}, 4: {{"a", 3, 4}, {"a", 3, 5}}, 5: {{long, 5, 5}, {long, 4, 6}}} {
		served := make(chan uint8, 1)
		address := serve(t, ends[0].credentials(authority, store), func(conn *Conn) { served <- conn.Version })
		conn := must.Get(Dial(t.Context(), ends[1].credentials(authority, executor), address, store))
		if server := <-served; conn.Version != want || server != want {
			t.Errorf("%v: the client has version %d and the server %d", ends, conn.Version, server)
		}
		conn.Close()
	}
}

func TestBothEndsLearnWhyAHandshakeIsRefused(t *testing.T) {
	authority := must.Get(pki.NewAuthority("test"))
	for client, want := range map[offer]string{
		{"b", 3, 4}: `executor-1 speaks versions 3 to 4 in cluster "b", and store-1 speaks version 3 in cluster "a"`,
		{"a", 4, 5}: `executor-1 speaks versions 4 to 5 in cluster "a", and store-1 speaks version 3 in cluster "a"`,
		{}:          `executor-1 runs a release of version 2 or older, and store-1 speaks version 3 in cluster "a"`,
	} {
		listener, logged := must.Get(net.Listen("tcp", "127.0.0.1:0")), make(lines, 1)
		go Serve(t.Context(), slog.New(slog.NewTextHandler(logged, nil)), listener, offer{"a", 3, 3}.credentials(authority, store), func(*Conn) {
			t.Errorf("%v was served", client)
		})
		conn, err := Dial(t.Context(), client.credentials(authority, executor), listener.Addr().String(), store)
		if err == nil {
			_, _, err = conn.Receive()
		}
		if line := strings.ReplaceAll(<-logged, `\"`, `"`); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(line, want) {
			t.Errorf("%v was told %v, and the server logged %s", client, err, line)
		}
	}
}

func TestAServerWithoutAHandshakeIsNamed(t *testing.T) {
	authority := must.Get(pki.NewAuthority("test"))
	address := serve(t, credentials(authority, store), func(conn *Conn) {
		_ = conn.Send(1, Bytes("hello"))
		echo(conn)
	})
	_, err := Dial(t.Context(), offer{"a", 3, 3}.credentials(authority, executor), address, store)
	if err == nil || !strings.Contains(err.Error(), "store-1 runs a release of version 2 or older") {
		t.Errorf("Dial returned %v", err)
	}
}

func TestARepeatedRefusalIsLoggedOnce(t *testing.T) {
	authority := must.Get(pki.NewAuthority("test"))
	address := serve(t, credentials(authority, store), func(conn *Conn) { conn.Refuse(t.Context(), "it is too old") })
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var logged strings.Builder
	connections := 0
	Maintain(ctx, slog.New(slog.NewTextHandler(&logged, nil)), credentials(authority, executor), address, store, func(conn *Conn) {
		echo(conn)
		if connections++; connections == 3 {
			stop()
		}
	})
	if strings.Count(logged.String(), "refused: it is too old") != 1 {
		t.Errorf("three refusals were logged as\n%s", &logged)
	}
}
