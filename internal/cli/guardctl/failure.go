package guardctl

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/contracts"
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

// refusals explain the guard's own errors.
var refusals = map[string]string{
	"NotAllowed()":      "the guard obeys only its owner, is accepted only by the next one, and neither lists nor calls itself",
	"OwnerCannotKeep()": "a guard's owner cannot also be a keeper",
}

// describeRevert is WithoutURL for a simulation, and gives the contract's reason if there is one.
func describeRevert(err error) string {
	data, reverted := ethclient.RevertErrorData(err)
	if !reverted {
		return WithoutURL(err)
	}
	for signature, meaning := range refusals {
		if bytes.Equal(data, crypto.Keccak256([]byte(signature))[:4]) {
			return fmt.Sprintf("it reverts with %s: %s", signature, meaning)
		}
	}
	if text, err := contracts.RevertText(data); err == nil {
		return fmt.Sprintf("it reverts with %q", text)
	}
	return fmt.Sprintf("it reverts with 0x%x", data)
}
