package wal

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// replay checks every record and builds the index.
func (l *Log) replay() error {
	names, err := l.opts.FS.List(l.opts.Dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var data []byte
	used := 1 // segments up to the last that holds a record
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		if !isSegment || err != nil {
			continue
		}
		if data, err = l.load(number, data); err != nil {
			return err
		}
		end, err := l.scan(l.current(), data)
		if err != nil {
			return err
		}
		if end > blockSize {
			used, l.offset = len(l.segments), end
		}
	}
	if len(l.places) > 0 && l.first != l.state.Base.Index+1 || l.LastIndex() < l.state.Commit {
		return fmt.Errorf("%w: entries after index %d are missing", ErrCorrupt, l.state.Base.Index)
	}
	return l.resume(used)
}

// load opens a segment and reads all of it into buf.
func (l *Log) load(number uint64, buf []byte) ([]byte, error) {
	name := segmentName(number)
	file, err := l.opts.FS.OpenReadWrite(l.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s := &segment{number: number, file: file}
	l.segments = append(l.segments, s)
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	buf = slices.Grow(buf[:0], int(info.Size()))[:info.Size()]
	if n, err := file.ReadAt(buf, 0); n < len(buf) {
		return nil, err
	}
	s.salt, err = l.checkLabel(name, buf)
	return buf, err
}

// scan indexes a segment's records, and returns where the last one ends. It steps over bad blocks: the sequence numbers
// show whether a record was lost among them.
func (l *Log) scan(s *segment, data []byte) (end int64, err error) {
	for at := blockSize; at < len(data); {
		record := intactRecord(data[at:], s.salt)
		if record == nil {
			at += blockSize
			continue
		}
		sequence, c, err := decodeRecord(record)
		if err != nil {
			return 0, fmt.Errorf("%w: the record at byte %d of %s: %w", ErrCorrupt, at, segmentName(s.number), err)
		}
		if l.sequence != 0 && sequence != l.sequence+1 {
			return 0, fmt.Errorf("%w: a record before byte %d of %s is damaged or missing", ErrCorrupt, at, segmentName(s.number))
		}
		l.sequence = sequence
		l.index(s, int64(at), c)
		at += padded(len(record))
		end = int64(at)
	}
	return end, nil
}

// resume prepares to write after the last record, which is in the used'th segment.
func (l *Log) resume(used int) error {
	l.offset = max(l.offset, blockSize)
	if len(l.segments) == 0 {
		s, err := l.create(context.Background(), 1, 0)
		if err == nil {
			l.segments = append(l.segments, s)
		}
		return err
	}
	// A killed process may have left its last record in the page cache alone, and from now on it counts as durable.
	if err := l.segments[used-1].file.SyncData(); err != nil {
		return err
	}
	// The keeper makes the spare again, from the same file.
	for len(l.segments) > used {
		s := l.current()
		l.segments = l.segments[:len(l.segments)-1]
		_ = s.file.Close() // It was only read.
		if err := l.opts.FS.Rename(l.path(segmentName(s.number)), l.path(draftName)); err != nil {
			return err
		}
	}
	return SyncDir(l.opts.FS, l.opts.Dir)
}
