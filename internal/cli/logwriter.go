package cli

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLines = 4096
	// linePatience is how long a line is waited for, so that a node's last words are out before it exits.
	linePatience = 100 * time.Millisecond
	// exitPatience is how long the error that ends a process is waited for.
	exitPatience = 5 * time.Second
)

// logWriter keeps a reader that has stalled, such as a system's journal, from stopping a node. Past a bounded queue it drops lines.
type logWriter struct {
	lines   chan queuedLine
	pending atomic.Int64
	dropped atomic.Int64
}

type queuedLine struct {
	text    []byte
	written chan struct{}
}

func newLogWriter(out io.Writer) *logWriter {
	w := &logWriter{lines: make(chan queuedLine, maxQueuedLines)}
	go func() {
		for line := range w.lines {
			_, _ = out.Write(line.text) // There is nowhere to report a failure.
			if dropped := w.dropped.Swap(0); dropped > 0 {
				_, _ = fmt.Fprintf(out, "the log's reader stalled, and %d lines were dropped\n", dropped)
			}
			w.pending.Add(-1)
			close(line.written)
		}
	}()
	return w
}

func (w *logWriter) Write(text []byte) (int, error) {
	line, first := queuedLine{bytes.Clone(text), make(chan struct{})}, w.pending.Add(1) == 1
	select {
	case w.lines <- line:
	default:
		w.pending.Add(-1)
		w.dropped.Add(1)
	}
	if first { // Otherwise an earlier line is overdue already.
		select {
		case <-line.written:
		case <-time.After(linePatience):
		}
	}
	return len(text), nil
}

// sayLast prints why a process exits. It returns even if the reader has stalled, since a supervisor must see the exit.
func sayLast(out io.Writer, program string, err error) {
	said := make(chan struct{})
	go func() {
		_, _ = fmt.Fprintln(out, program+":", err) // There is nowhere to report a failure.
		close(said)
	}()
	select {
	case <-said:
	case <-time.After(exitPatience):
	}
}
