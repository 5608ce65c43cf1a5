package wire

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/node/link"
)

// frameKind marks a frame that holds a Message.
const frameKind = 2

// Send queues a message. An error means that the peer will never see it.
func Send(conn *link.Conn, m *Message) error { return conn.Send(frameKind, m) }

// Defer queues a message that will never change, and leaves its encoding to the connection's writer.
func Defer(conn *link.Conn, m *Message) error { return conn.Defer(frameKind, m) }

// Receive calls handle with each message, until the connection closes or carries anything else.
func Receive(conn *link.Conn, handle func(*Message)) {
	defer conn.Close()
	for {
		kind, payload, err := conn.Receive()
		if err != nil {
			return
		}
		if kind != frameKind {
			conn.Reject(fmt.Errorf("it sent a frame of the unknown kind %d", kind))
			return
		}
		var m Message
		if _, err := m.UnmarshalMsg(payload); err != nil {
			conn.Reject(fmt.Errorf("it sent a message of %d bytes that cannot be decoded: %w", len(payload), err))
			return
		}
		handle(&m)
	}
}
