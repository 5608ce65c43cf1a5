package load

import (
	"net/http"

	"github.com/kestrel-perps/kestrel/client"
)

// MaxSockets keeps a load within an ordinary limit on open files.
const MaxSockets = 6000

// BoundSockets makes the clients that are built from api share a bounded pool of connections.
// Further requests wait, and keep their clocks.
func BoundSockets(api client.Config) client.Config {
	perExecutor := MaxSockets / len(api.URLs)
	transport := &http.Transport{DisableCompression: true, MaxConnsPerHost: perExecutor, MaxIdleConnsPerHost: perExecutor}
	if given, ok := api.Transport.(*http.Transport); ok {
		transport.TLSClientConfig = given.TLSClientConfig
	}
	api.Transport = transport
	return api
}
