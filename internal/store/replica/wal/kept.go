package wal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

const (
	// keptName is a file's generation, the index before its first entry, and its last.
	keptName = "%020d-%020d-%020d.runs"
	// keptSyncBytes keeps a file's last sync from holding up the log's.
	keptSyncBytes = 512 << 10
)

// Kept holds committed entries that the log has dropped, for a peer that is away. Its files are packed runs, and their names
// are its only index: so its length costs neither memory nor time at a start. Losing it costs a copy and nothing else,
// so whatever fails is dropped. One goroutine may change it while others read.
type Kept struct {
	log *Log
	fs  vfs.FS
	dir string

	mu    sync.Mutex
	files []keptFile // consecutive
	bytes int64
}

type keptFile struct {
	generation, after, last uint64
	size                    int64
}

func (k *Kept) path(f keptFile) string {
	return k.fs.PathJoin(k.dir, fmt.Sprintf(keptName, f.generation, f.after, f.last))
}

// OpenKept lists the files in dir, and removes those that do not lead up to the log.
func OpenKept(log *Log, dir string) (*Kept, error) {
	fs, k := log.opts.FS, &Kept{log: log, fs: log.opts.FS, dir: dir}
	if err := makeDir(fs, dir); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		var f keptFile
		info, statErr := fs.Stat(fs.PathJoin(dir, name))
		if _, scanErr := fmt.Sscanf(name, keptName, &f.generation, &f.after, &f.last); scanErr != nil || statErr != nil {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(dir, name)))
			continue
		}
		f.size = info.Size()
		err = errors.Join(err, k.add(f))
	}
	return k, errors.Join(err, k.Trim(0, k.bytes))
}

// add drops the earlier files, unless f follows them.
func (k *Kept) add(f keptFile) (err error) {
	if last, ok := k.newest(); ok && (last.last != f.after || last.generation != f.generation) {
		err = k.Trim(0, 0)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.files, k.bytes = append(k.files, f), k.bytes+f.size
	return err
}

func (k *Kept) newest() (f keptFile, ok bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.files) == 0 {
		return f, false
	}
	return k.files[len(k.files)-1], true
}

// meets reports whether the log goes on from the newest file. After a copy or a recovery it does not.
func (k *Kept) meets(s consensus.State) bool {
	f, ok := k.newest()
	return ok && f.generation == s.Roster.Generation && s.Base.Index <= f.last && f.last <= s.Commit
}

// Bytes is the size of the files.
func (k *Kept) Bytes() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.bytes
}

// Reach says that the files and the log together hold the committed entries above after, up to last.
func (k *Kept) Reach() (after, last uint64) {
	s := k.log.State()
	meets := k.meets(s)
	k.mu.Lock()
	defer k.mu.Unlock()
	if meets && len(k.files) > 0 {
		return min(k.files[0].after, s.Base.Index), s.Commit
	}
	return s.Base.Index, s.Commit
}

// Extend packs the log's entries up to a committed index, which the log may then drop.
func (k *Kept) Extend(upTo uint64) error {
	for {
		s := k.log.State()
		f := keptFile{generation: s.Roster.Generation, after: s.Base.Index}
		if newest, _ := k.newest(); k.meets(s) {
			f.after = newest.last
		}
		if f.after >= min(upTo, s.Commit) {
			return nil
		}
		if err := k.write(&f, min(upTo, s.Commit)); err != nil {
			return err
		}
		if err := k.add(f); err != nil {
			return err
		}
	}
}

// write makes one file, of at most about a segment's size.
func (k *Kept) write(f *keptFile, upTo uint64) (err error) {
	fs := k.fs
	draft := fs.PathJoin(k.dir, draftName)
	file, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: keptSyncBytes})
	for f.last = f.after; err == nil && f.last < upTo && f.size < k.log.opts.SegmentBytes; {
		var p Packed
		if p, err = k.log.pack(f.last, upTo); err == nil {
			f.last, f.size = p.last(), f.size+int64(len(p))
			_, err = file.Write(p)
		}
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fs.Remove(draft))
	}
	if err := fs.Rename(draft, k.path(*f)); err != nil {
		return err
	}
	return SyncDir(fs, k.dir)
}

// Trim removes the oldest files, until each has an entry above needed and together they fit in budget.
func (k *Kept) Trim(needed uint64, budget int64) (err error) {
	if !k.meets(k.log.State()) {
		budget = 0
	}
	k.mu.Lock()
	count := 0
	for ; count < len(k.files) && (k.files[count].last <= needed || k.bytes > budget || budget == 0); count++ {
		k.bytes -= k.files[count].size
	}
	gone := k.files[:count]
	k.files = k.files[count:]
	k.mu.Unlock()
	for _, f := range gone {
		err = errors.Join(err, k.fs.Remove(k.path(f)))
	}
	return err
}

// Runs yields the committed entries above an index, from the files and then from the log, until it has caught up with the log.
// The first run may start earlier. It ends with consensus.ErrCompacted if some are gone.
func (k *Kept) Runs(after uint64) iter.Seq2[Packed, error] {
	return func(yield func(Packed, error) bool) {
		for more := true; more; {
			s := k.log.State()
			if after < s.Base.Index {
				after, more = k.yieldFile(after, yield)
				continue
			}
			if after >= s.Commit {
				return
			}
			p, err := k.log.pack(after, s.Commit)
			if errors.Is(err, consensus.ErrCompacted) {
				continue // They have just moved to a file.
			}
			if more = yield(p, err) && err == nil && p.last() < s.Commit; more {
				after = p.last()
			}
		}
	}
}

// yieldFile yields the rest of the file that has the entry above after, and returns that file's last index.
func (k *Kept) yieldFile(after uint64, yield func(Packed, error) bool) (last uint64, more bool) {
	k.mu.Lock()
	files := k.files // Their elements never change.
	k.mu.Unlock()
	i := slices.IndexFunc(files, func(f keptFile) bool { return f.after <= after && after < f.last })
	if i < 0 || !k.meets(k.log.State()) {
		yield(nil, consensus.ErrCompacted)
		return 0, false
	}
	f := files[i]
	file, err := k.fs.Open(k.path(f))
	if err != nil {
		yield(nil, &DamageError{f.last, err})
		return 0, false
	}
	defer func() { _ = file.Close() }() // It was only read.
	for in := bufio.NewReader(file); after < f.last; {
		p, err := readPacked(in, f.size)
		if err != nil {
			yield(nil, &DamageError{f.last, fmt.Errorf("%s: %w", k.path(f), err)})
			return 0, false
		}
		if p.last() > after {
			if after = p.last(); !yield(p, nil) {
				return 0, false
			}
		}
	}
	return f.last, true
}

// DamageError says that the kept log is unreadable somewhere up to an index, to which it should be trimmed.
type DamageError struct {
	Through uint64
	Cause   error
}

func (e *DamageError) Error() string { return "the kept log cannot be read: " + e.Cause.Error() }

func readPacked(in io.Reader, most int64) (Packed, error) {
	p := make(Packed, packedHeaderSize)
	if _, err := io.ReadFull(in, p); err != nil {
		return nil, err
	}
	size := int64(order.Uint32(p[4:]))
	if size > most {
		return nil, errBadRun
	}
	p = append(p, make([]byte, size)...) //nolint:makezero // The header comes first.
	if _, err := io.ReadFull(in, p[packedHeaderSize:]); err != nil {
		return nil, err
	}
	return p, p.check()
}
