package link

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/node/trace"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// SendMessage queues a message. An error means that the peer will never see it.
func (c *Conn) SendMessage(m *wire.Message) error {
	trace.Message(m, false)
	return c.Send(wire.FrameKind, m)
}

// DeferMessage queues a message that will never change, and leaves its encoding to the connection's writer.
func (c *Conn) DeferMessage(m *wire.Message) error {
	trace.Message(m, false)
	return c.Defer(wire.FrameKind, m)
}

// ReceiveMessages calls handle with each message, until the connection closes or carries anything else.
func (c *Conn) ReceiveMessages(handle func(*wire.Message)) {
	defer c.Close()
	for {
		kind, payload, err := c.Borrow() // Decoding copies what it keeps.
		if err != nil {
			return
		}
		if kind != wire.FrameKind {
			c.Reject(fmt.Errorf("it sent a frame of the unknown kind %d", kind))
			return
		}
		var m wire.Message
		if _, err := m.UnmarshalMsg(payload); err != nil {
			c.Reject(fmt.Errorf("it sent a message of %d bytes that cannot be decoded: %w", len(payload), err))
			return
		}
		trace.Message(&m, true)
		handle(&m)
	}
}
