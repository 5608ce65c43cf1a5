//go:build !linux || race

package tcp

import "net"

// quiet changes nothing. The race detector needs the standard calls, to learn that a read follows its write.
func quiet(conn net.Conn) net.Conn { return conn }
