package backup

import (
	"bytes"
	"container/heap"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
)

// maxManifestBytes is far above any base in parts, or its list.
const maxManifestBytes = 1 << 30

// readParts gives sink the rows of a base in parts. The base's signature covers their digests, so a part's own does not count,
// and may be by a certificate that has long been replaced.
func (r Reading) readParts(ctx context.Context, base object, sink Sink, reached *Reached) (damage, err error) {
	var manifest []byte
	damage, err = r.read(ctx, base.Name, base.Name, func(content io.Reader) (err error) {
		manifest, err = io.ReadAll(io.LimitReader(content, maxManifestBytes))
		return err
	})
	if damage != nil || err != nil {
		return damage, err
	}
	refs := make([]partRef, max(len(manifest)-sha256.Size, 0)/binary.Size(partRef{}))
	if len(refs) == 0 {
		return fmt.Errorf("%s: it names no part", base.Name), nil
	}
	_, _ = binary.Decode(manifest[sha256.Size:], binary.BigEndian, refs) // It is long enough.
	found, err := r.Shelf.stock(ctx)
	if err != nil {
		return nil, err
	}
	r.Authors = nil
	m := &merger{fetch: func(ref partRef) fetchedPart { return r.fetchPart(ctx, ref, manifest[:sha256.Size], found) }, refs: refs}
	err = sink.Rows(m.rows)
	reached.Damage = append(reached.Damage, m.flaws...)
	if m.damaged {
		return fmt.Errorf("%s: one of its parts has no sound copy", base.Name), nil
	}
	return nil, errors.Join(m.err, err)
}

// fetchedPart has no content if every copy is damaged.
type fetchedPart struct {
	content []byte
	flaws   []string
	err     error
}

func (r Reading) fetchPart(ctx context.Context, ref partRef, salt []byte, found *stock) (f fetchedPart) {
	name, wanted, sound := fmt.Sprintf("%s%x", r.Shelf.parts, ref.ID), 1, 0
	if r.EveryCopy {
		wanted = partCopies
	}
	for _, object := range found.copies[ref.ID] {
		content := make([]byte, ref.Size)
		damage, err := r.read(ctx, r.Shelf.parts+object, name, func(from io.Reader) error {
			if _, err := io.ReadFull(from, content); err != nil || idOf(salt, content) == ref.ID {
				return err
			}
			return errors.New("it is not the part that the base names")
		})
		if f.err = err; err != nil {
			return f
		} else if damage != nil {
			f.flaws = append(f.flaws, damage.Error()+"; delete it, and a running backup will write it again")
		} else if f.content, sound = content, sound+1; sound == wanted {
			return f
		}
	}
	if len(found.copies[ref.ID]) < partCopies {
		f.flaws = append(f.flaws, name+"-*: a copy is missing or cut")
	}
	return f
}

// merger yields the rows of parts in the order of their keys. It holds about one part of each era.
type merger struct {
	fetch func(partRef) fetchedPart
	// refs have yet to be fetched, and ahead to be opened. Both are in the order of their first keys.
	refs  []partRef
	ahead []*cursor
	open  cursors

	flaws   []string
	damaged bool
	err     error
}

func (m *merger) rows(yield func(key, value []byte) bool) {
	for m.fill() && len(m.ahead)+len(m.open) > 0 {
		if len(m.ahead) > 0 && (len(m.open) == 0 || bytes.Compare(m.ahead[0].key, m.open[0].key) < 0) {
			heap.Push(&m.open, m.ahead[0])
			m.ahead[0], m.ahead = nil, m.ahead[1:]
			continue
		}
		switch first := m.open[0]; {
		case !yield(first.key, first.value):
			return
		case len(first.rest) == 0:
			heap.Pop(&m.open)
		default:
			first.step()
			heap.Fix(&m.open, 0)
		}
	}
}

// fill fetches more parts once none is ahead, and reports whether the merge can go on.
func (m *merger) fill() bool {
	if len(m.ahead) > 0 || len(m.refs) == 0 {
		return true
	}
	results := make([]fetchedPart, min(len(m.refs), readAhead))
	var fetches sync.WaitGroup
	for i := range results {
		fetches.Go(func() { results[i] = m.fetch(m.refs[i]) })
	}
	fetches.Wait()
	m.refs = m.refs[len(results):]
	for _, f := range results {
		m.flaws, m.err = append(m.flaws, f.flaws...), errors.Join(m.err, f.err)
		if m.damaged = m.damaged || f.err == nil && f.content == nil; f.content != nil {
			next := &cursor{rest: f.content}
			next.step()
			m.ahead = append(m.ahead, next)
		}
	}
	return m.err == nil && !m.damaged
}

// cursor is a row of a part, and those after it.
type cursor struct{ key, value, rest []byte }

func (c *cursor) step() {
	c.key, c.rest = cutField(c.rest)
	c.value, c.rest = cutField(c.rest)
}

// cursors is a heap.
type cursors []*cursor

func (h *cursors) Len() int           { return len(*h) }
func (h *cursors) Less(i, j int) bool { return bytes.Compare((*h)[i].key, (*h)[j].key) < 0 }
func (h *cursors) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *cursors) Push(c any)         { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() any {
	(*h)[len(*h)-1], *h = nil, (*h)[:len(*h)-1]
	return nil
}
