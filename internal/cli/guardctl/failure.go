package guardctl

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/ethereum/go-ethereum/rpc"
)

// WithoutURL describes a failure in words that neither the URL nor the server supplied, since a
// provider may echo its key.
func WithoutURL(err error) string {
	if status, ok := errors.AsType[rpc.HTTPError](err); ok {
		return fmt.Sprint("HTTP status ", status.StatusCode)
	}
	if refusal, ok := errors.AsType[rpc.Error](err); ok {
		return fmt.Sprint("JSON-RPC error ", refusal.ErrorCode())
	}
	if _, ok := errors.AsType[*net.DNSError](err); ok {
		return "its host name does not resolve"
	}
	if network, ok := errors.AsType[*net.OpError](err); ok {
		return network.Err.Error()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return "no answer in time"
	}
	return "it does not speak Ethereum JSON-RPC, or its TLS certificate is not trusted"
}
