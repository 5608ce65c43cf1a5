package backup

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/time/rate"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

const (
	chunkBytes = 256 << 10
	// maxLogBytes is about the most log in one answer.
	maxLogBytes = 16 << 20
	// sendRate, in bytes a second, leaves a store's disk and network room for commits.
	sendRate = 64 << 20
	// scanRate does so while rows are read and not sent. On the disk they take about half as much.
	scanRate = 256 << 20
)

// Store is what a store offers a backup.
type Store interface {
	Standing() Standing
	// Committed and Checkpoint are those of its replica and its machine.
	Committed(from uint64, maxBytes int) ([]replica.Entry, error)
	Checkpoint(dir string) (index uint64, err error)
	// Verify checks a checkpoint's files. View gives use its state, and checks what that reads.
	Verify(dir string) error
	View(dir string, use func(ledger.Disk) error) error
	// Ends is ledger.EndsOf, for the state on disk. It returns nil if that has failed.
	Ends(keys []string) []ledger.End
	// Shrink takes its time, and returns how many orders have shrunk.
	Shrink(ctx context.Context, orders []ledger.Archived) (int, error)
}

// Source is a store's side of the backup.
type Source struct {
	Lag
	// copying is held while a base goes out, and archiving while ended orders do.
	copying, archiving sync.Mutex
}

// Serve answers one request. scratch is a directory for checkpoints, on the file system of the store's state.
func (s *Source) Serve(ctx context.Context, conn *link.Conn, store Store, scratch string) {
	var r request
	if receiveJSON(conn, kindRequest, &r) != nil {
		return
	}
	// The backup closes once it has read everything, and its pings must be read until then.
	var listening sync.WaitGroup
	defer listening.Wait()
	listening.Go(func() { _, _, _ = conn.Receive() })

	a := answer{Standing: store.Standing()}
	s.hear(r.Progress, a.Standing)
	out := bufio.NewWriterSize(&chunkWriter{ctx, conn, rate.NewLimiter(sendRate, chunkBytes)}, chunkBytes)
	var err error
	switch {
	case r.Base:
		err = s.sendBase(ctx, conn, out, r, a, store, filepath.Join(scratch, "base"))
	case r.Days != nil:
		err = s.sendArchive(ctx, conn, out, r.Days, a, store, filepath.Join(scratch, "archive"))
	case r.Ends != nil:
		a.Ends = store.Ends(r.Ends)
		err = sendJSON(conn, kindAnswer, a)
	case r.Shrink != nil:
		if a.Shrunk, err = store.Shrink(ctx, r.Shrink); err != nil {
			a.Problem = err.Error()
		}
		err = sendJSON(conn, kindAnswer, a)
	default:
		err = sendLog(conn, out, a, store, r.From)
	}
	if err != nil || out.Flush() != nil || conn.Send(kindEnd, link.Bytes(nil)) != nil {
		conn.Close()
	}
}

func sendLog(conn *link.Conn, out *bufio.Writer, a answer, store Store, from uint64) error {
	if from == 0 {
		return sendJSON(conn, kindAnswer, a)
	}
	entries, err := store.Committed(from, chunkBytes)
	if a.Compacted = errors.Is(err, replica.ErrCompacted); err != nil && !a.Compacted {
		a.Problem = err.Error()
	}
	err = sendJSON(conn, kindAnswer, a)
	var buf []byte
	for sent := 0; err == nil && len(entries) > 0; {
		buf, from = appendEntries(buf[:0], entries...), from+uint64(len(entries))
		if _, err = out.Write(buf); err != nil {
			return err
		}
		if sent += len(buf); sent >= maxLogBytes || from > a.Commit {
			break
		}
		entries, err = store.Committed(from, chunkBytes)
	}
	return err
}

func (s *Source) sendBase(ctx context.Context, conn *link.Conn, out *bufio.Writer, r request, a answer, store Store, scratch string) error {
	if !s.copying.TryLock() {
		a.Problem = "it is sending a base already"
		return sendJSON(conn, kindAnswer, a)
	}
	defer s.copying.Unlock()
	defer func() { _ = os.RemoveAll(scratch) }() // The store clears what is left when it starts.
	var err error
	if a.Base, err = store.Checkpoint(scratch); err != nil {
		a.Problem = err.Error()
	} else if entries, _ := store.Committed(a.Base, 1); len(entries) > 0 { // Otherwise the backup asks the others.
		a.Sum = sumOf(entries[0])
	}
	if a.Problem != "" {
		return sendJSON(conn, kindAnswer, a)
	}
	err = store.View(scratch, func(view ledger.Disk) error {
		// Until the raise, an older build may yet have to restore it.
		a.InParts = r.Salt != nil && ledger.VersionOf(view) >= partsFrom
		if err := sendJSON(conn, kindAnswer, a); err != nil || !a.InParts {
			return err
		}
		return sendParts(out, ledger.Rows(view), r.Salt, r.Held, scanPace(ctx, conn))
	})
	if err != nil || a.InParts {
		return err
	}
	if err := store.Verify(scratch); err != nil {
		return err
	}
	files := tar.NewWriter(out)
	return errors.Join(files.AddFS(os.DirFS(scratch)), files.Close())
}

func scanPace(ctx context.Context, conn *link.Conn) func(bytes int) error {
	pace, owed := rate.NewLimiter(scanRate, maxPartBytes), 0
	return func(bytes int) error {
		if owed += bytes; owed < chunkBytes {
			return nil
		}
		bytes, owed = min(owed, maxPartBytes), 0
		select {
		case <-conn.Closed(): // Nothing may be sent for long, which would show that the backup has gone.
			return net.ErrClosed
		default:
			return pace.WaitN(ctx, bytes)
		}
	}
}

// chunkWriter has one chunk on its way at a time.
type chunkWriter struct {
	ctx  context.Context
	conn *link.Conn
	pace *rate.Limiter
}

func (w *chunkWriter) Write(data []byte) (written int, err error) {
	for err == nil && written < len(data) {
		chunk := data[written:min(written+chunkBytes, len(data))]
		written += len(chunk)
		err = errors.Join(w.pace.WaitN(w.ctx, len(chunk)), w.conn.Send(kindChunk, link.Bytes(chunk)), w.conn.Drain(w.ctx))
	}
	return written, err
}
