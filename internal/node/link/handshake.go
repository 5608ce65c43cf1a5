package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

const (
	// kindRefusal is a connection's last frame. It holds the cause, as text.
	kindRefusal = 255
	// maxClusterBytes keeps a protocol's name within the 255 bytes that TLS allows it.
	maxClusterBytes = 200
	maxRefusalBytes = 1024
	memberProtocol  = "kestrel-member/"
)

var validMember = regexp.MustCompile(`^` + memberProtocol + `[a-z0-9-]{1,80}$`)

// errRefused marks a refusal by either end, which belongs in the log.
var errRefused = errors.New("refused")

// Offer makes creds insist on a peer of the same cluster that speaks one of a range of versions.
// They are the protocols of TLS's own negotiation (ALPN), so agreeing takes no round trip.
func Offer(creds *tls.Config, cluster string, oldest, newest uint8) {
	creds.NextProtos = nil
	for version := int(newest); version >= int(oldest); version-- {
		creds.NextProtos = append(creds.NextProtos, fmt.Sprintf("kestrel/%d/%s", version, cluster[:min(len(cluster), maxClusterBytes)]))
	}
}

// JoinAs has peers know an executor as a member of the pool whose certificate creds holds. It must follow Offer.
func JoinAs(creds *tls.Config, suffix string) {
	creds.NextProtos = append(creds.NextProtos, memberProtocol+suffix)
}

// cutMember takes what JoinAs added off an offer.
func cutMember(offered []string) (rest []string, suffix string) {
	if last := len(offered) - 1; last >= 0 && validMember.MatchString(offered[last]) {
		return offered[:last], offered[last][len(memberProtocol):]
	}
	return offered, ""
}

func parseProtocol(name string) (version uint8, cluster string) {
	number, cluster, _ := strings.Cut(strings.TrimPrefix(name, "kestrel/"), "/")
	parsed, _ := strconv.ParseUint(number, 10, 8) // What is not ours has version zero.
	return uint8(parsed), cluster
}

func describeOffer(protocols []string) string {
	if len(protocols) == 0 {
		return "runs a release of version 2 or older"
	}
	newest, cluster := parseProtocol(protocols[0])
	if oldest, _ := parseProtocol(protocols[len(protocols)-1]); oldest != newest {
		return fmt.Sprintf("speaks versions %d to %d in cluster %q", oldest, newest, cluster)
	}
	return fmt.Sprintf("speaks version %d in cluster %q", newest, cluster)
}

// accept is the server's handshake. It lets TLS finish with a peer that it cannot serve, so that
// the peer is known by name and can be told why. A refusal comes with its closed connection.
func accept(ctx context.Context, creds *tls.Config, socket net.Conn) (*Conn, error) {
	var offered []string
	var member string
	choosing := creds.Clone()
	choosing.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered, member = cutMember(hello.SupportedProtos)
		chosen := creds.Clone()
		chosen.VerifyConnection = nil
		chosen.NextProtos = slices.DeleteFunc(slices.Clone(creds.NextProtos), func(name string) bool { return !slices.Contains(offered, name) })
		return chosen, nil
	}
	conn, err := handshake(ctx, tls.Server(socket, choosing), creds)
	if err != nil {
		return nil, err
	}
	if err := conn.verify(); err != nil {
		conn.Refuse(ctx, err.Error())
		return conn, conn.fail(nil)
	}
	if member != "" && conn.Peer.Role == pki.Executor {
		conn.Peer = conn.Peer.Member(member)
	}
	if conn.Version == 0 && len(creds.NextProtos) > 0 {
		self := pki.IdentityOf(creds.Certificates[0].Leaf)
		conn.Refuse(ctx, fmt.Sprintf("%s %s, and %s %s", conn.Peer.Name, describeOffer(offered), self.Name, describeOffer(creds.NextProtos)))
		err = conn.fail(nil)
	}
	return conn, err
}

// awaitRefusal returns why a server agreed on no version. One from before the handshake does not say.
func (c *Conn) awaitRefusal() error {
	defer c.Close()
	kind, payload, err := c.readFrame()
	switch {
	case err != nil:
		return err
	case kind == kindRefusal:
		return refusal(payload)
	}
	return fmt.Errorf("%w: %s %s, which must be stopped and upgraded", errRefused, c.Peer.Name, describeOffer(nil))
}

func refusal(cause []byte) error {
	return fmt.Errorf("%w: %s", errRefused, cause[:min(len(cause), maxRefusalBytes)])
}

// Refuse drops the connection, and puts the cause in the logs of both ends.
func (c *Conn) Refuse(ctx context.Context, cause string) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if c.Send(kindRefusal, Bytes(cause)) == nil {
		// Closing with the peer's frames unread would reset the connection, and could discard the cause.
		defer context.AfterFunc(ctx, c.Close)()
		for err := error(nil); err == nil; {
			_, _, err = c.readFrame()
		}
	}
	c.Reject(refusal([]byte(cause)))
}
