package link

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestALargeFrameIsPacked(t *testing.T) {
	conn, far := piped(t)
	must.Do(t, conn.Send(7, make(Bytes, minPacked)))
	header := make([]byte, headerSize)
	must.Get(io.ReadFull(far, header))
	if kind := header[headerSize-1]; kind != kindPacked {
		t.Errorf("got a frame of kind %d", kind)
	}
}

func TestPackedFramesArriveAsTheyWereSent(t *testing.T) {
	conn, far := piped(t)
	peer := newConn(far, far, executor)
	defer peer.Close()
	var sent, got [][]byte
	for _, size := range []int{0, 1, minPacked, 3, 5 * readBuffer, maxPacked - headerSize, maxPacked, 2} {
		payload := make([]byte, size)
		_, _ = rand.Read(payload[:size/2])
		sent = append(sent, payload, payload)
	}
	// They go in pairs, so that some writes hold several frames and each size begins one.
	for i := 0; i < len(sent); i += 2 {
		_, _ = conn.Send(1, Bytes(sent[i])), conn.Defer(1, Bytes(sent[i+1]))
		for range 2 {
			_, payload, err := peer.Receive()
			if got = append(got, payload); err != nil {
				t.Fatal(err)
			}
		}
	}
	for i := range sent {
		if !bytes.Equal(got[i], sent[i]) {
			t.Errorf("frame %d of %d bytes arrived changed", i, len(sent[i]))
		}
	}
}

func TestABadPackedFrameClosesTheConnection(t *testing.T) {
	for _, payload := range [][]byte{binary.AppendUvarint(nil, maxPacked+1), {9, 255, 255}} {
		conn, far := piped(t)
		go func() { _, _ = far.Write(must.Get(appendFrame(nil, frame{kindPacked, Bytes(payload)}))) }()
		if _, _, err := conn.Receive(); err == nil || !isClosed(conn) {
			t.Errorf("%x gave %v", payload, err)
		}
	}
}

func TestHasMoreCountsOnlyWholeMessages(t *testing.T) {
	message := must.Get(appendFrame(nil, frame{1, Bytes("abc")}))
	for _, c := range []struct {
		next []byte
		want bool
	}{{nil, false}, {message, true}, {message[:headerSize+2], false}, {make([]byte, headerSize), false}} {
		conn, far := piped(t)
		go func() { _, _ = far.Write(slices.Concat(message, c.next)) }()
		if _, _, err := conn.Receive(); err != nil || conn.HasMore() != c.want {
			t.Errorf("before %x, HasMore is %v, and the error %v", c.next, conn.HasMore(), err)
		}
	}
}
