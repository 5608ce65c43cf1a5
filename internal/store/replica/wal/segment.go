package wal

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// format is the version of the files. It is the first thing read from a label.
	format = 1

	segmentSuffix = ".log"
	draftName     = "draft" // a segment that is being made; never read
	fillStep      = 1 << 20 // zeros written between syncs, so that a commit never queues behind many
	maxRecycled   = 4       // retired segments kept for reuse
)

type segment struct {
	number  uint64
	salt    uint64
	file    vfs.File
	highest uint64 // the highest index written to it since the last reset
}

// label fills a segment's first block: JSON, zeros, and a checksum in the last four bytes.
type label struct {
	Format int
	Identity
	Salt uint64
}

func segmentName(number uint64) string { return fmt.Sprintf("%016d%s", number, segmentSuffix) }

func (l *Log) path(name string) string { return l.opts.FS.PathJoin(l.opts.Dir, name) }

func (lb label) encode() ([]byte, error) {
	text, err := json.Marshal(lb)
	if err != nil || len(text) > blockSize-4 {
		return nil, errors.Join(errors.New("the cluster's and the node's names do not fit a label"), err)
	}
	block := append(text, make([]byte, blockSize-4-len(text))...) //nolint:gocritic // text is not used again.
	return order.AppendUint32(block, crc32.Checksum(block, castagnoli)), nil
}

func (l *Log) checkLabel(name string, data []byte) (salt uint64, err error) {
	const end = blockSize - 4
	var lb label
	if len(data) < blockSize || crc32.Checksum(data[:end], castagnoli) != order.Uint32(data[end:]) {
		return 0, fmt.Errorf("%w: %s has no valid label", ErrCorrupt, name)
	}
	err = json.Unmarshal(bytes.TrimRight(data[:end], "\x00"), &lb)
	switch {
	case lb.Format > format:
		return 0, fmt.Errorf("%s has log format %d, and this version of Kestrel reads only up to %d: upgrade it", l.opts.Dir, lb.Format, format)
	case err != nil:
		return 0, fmt.Errorf("%w: the label of %s: %w", ErrCorrupt, name, err)
	case lb.Identity != l.opts.Identity:
		return 0, fmt.Errorf("%s belongs to %s, not to %s", l.opts.Dir, lb.Identity, l.opts.Identity)
	}
	return lb.Salt, nil
}

// SyncDir makes a directory's list of files durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// makeDir durably creates dir and its parents, for the owner alone: a log holds signatures that were never released.
func makeDir(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := makeDir(fs, fs.PathDir(dir)); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(dir))
}

// create turns the draft, new or recycled, into an empty segment of at least size bytes.
func (l *Log) create(ctx context.Context, number uint64, size int64) (*segment, error) {
	fs := l.opts.FS
	file, err := fs.OpenReadWrite(l.path(draftName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s := &segment{number: number, salt: rand.Uint64() | 1, file: file}
	if err = l.prepare(ctx, s, size); err == nil {
		err = fs.Rename(l.path(draftName), l.path(segmentName(number)))
	}
	if err == nil {
		err = SyncDir(fs, l.opts.Dir)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (l *Log) prepare(ctx context.Context, s *segment, size int64) error {
	block, err := label{Format: format, Identity: l.opts.Identity, Salt: s.salt}.encode()
	if err != nil {
		return err
	}
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	// Real zeros, because the first write to space that is only reserved must also sync the file system's journal.
	zeros := make([]byte, blockSize)
	for at := info.Size() / blockSize * blockSize; at < size; at += blockSize {
		if _, err := s.file.WriteAt(zeros, at); err != nil {
			return err
		}
		if at%fillStep == 0 {
			if err := errors.Join(s.file.SyncData(), ctx.Err()); err != nil {
				return err
			}
		}
	}
	if _, err := s.file.WriteAt(block, 0); err != nil {
		return err
	}
	return s.file.Sync()
}

func (l *Log) wakeKeeper() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// keep has the next segment ready and disposes of old ones. It tries again at the next wake-up after a failure, which
// costs the writer only speed; a disk that is really broken or full fails the writer too.
func (l *Log) keep(ctx context.Context, next uint64) {
	for {
		if len(l.spare) == 0 {
			l.dispose(0, true)
			if s, err := l.create(ctx, next, l.opts.SegmentBytes); err == nil {
				l.spare <- s
				next++
			}
		}
		for l.dispose(maxRecycled, false) {
		}
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
	}
}

// dispose deletes the oldest retired segment, or makes it the draft, if there are more than keep. Each goes durably
// before the next, since a gap among the segments would read as corruption.
func (l *Log) dispose(keep int, recycle bool) bool {
	l.mu.Lock()
	retired := l.retired
	l.mu.Unlock()
	if len(retired) <= keep {
		return false
	}
	var err error
	if fs, path := l.opts.FS, l.path(segmentName(retired[0].number)); recycle {
		err = fs.Rename(path, l.path(draftName))
	} else {
		err = fs.Remove(path)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) || SyncDir(l.opts.FS, l.opts.Dir) != nil {
		return false
	}
	_ = retired[0].file.Close() // Nothing in it matters any more.
	l.mu.Lock()
	l.retired = l.retired[1:]
	l.mu.Unlock()
	return true
}
