package api

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestAReceiverIsNotOfferedHTTP2(t *testing.T) {
	offered := make(chan []string, 1)
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered <- hello.SupportedProtos
		return nil, io.EOF
	}}
	server.StartTLS()
	defer server.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, nil)
	if reply, err := newWebhookClient().Do(request); err == nil {
		_ = reply.Body.Close()
	}
	if protocols := <-offered; slices.Contains(protocols, "h2") {
		t.Fatalf("it offers %v", protocols)
	}
}
