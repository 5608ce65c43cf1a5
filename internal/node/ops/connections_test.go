package ops

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestTheLongestIdleConnectionsMakeRoom(t *testing.T) {
	const most, dialled = 4, 20
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState = NewConnections(most).Track
	server.Start()
	defer server.Close()
	var idle []net.Conn
	for range dialled {
		conn := must.Get(net.Dial("tcp", server.Listener.Addr().String()))
		defer func() { _ = conn.Close() }()
		idle = append(idle, conn)
	}
	for _, conn := range idle[:dialled-most] {
		must.Get(io.ReadAll(conn)) // It ends when the server closes.
	}
	response, err := server.Client().Get(server.URL)
	must.Do(t, err)
	must.Do(t, response.Body.Close())
}
