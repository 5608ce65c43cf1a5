package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// maxHeld keeps a request within a frame. It is about seven years of orders, and what is past it is uploaded again.
	maxHeld = 2 << 20
	// uploads is how many parts are on their way at once.
	uploads = 8
)

// upload is the parts of a base on its way to the target.
type upload struct {
	// copies has the objects of each part, new or reused, and listed is the content of its list.
	copies map[partID][]string
	listed []byte
	// list is written first, and then the new objects, which are pending.
	list    *spooledObject
	pending []*spooledObject
	// added is the size of the new objects, and weight that of one copy of every part.
	added, weight int64
}

type spooledObject struct {
	name    string
	content *io.SectionReader
	written bool
}

func heldIDs(held map[partID][]string) (ids []byte) {
	for id := range held {
		if len(ids) < maxHeld*len(id) {
			ids = append(ids, id[:]...)
		}
	}
	return ids
}

// spoolParts seals a store's new parts into the base's file, and returns the base's own content: the salt, and its parts in order.
func (u *upkeep) spoolParts(from io.Reader, held map[partID][]string) (manifest io.Reader, _ error) {
	up, nonce, salt := &upload{copies: map[partID][]string{}}, strings.ToLower(rand.Text()[:12]), saltOf(u.recipients)
	refs, err := receiveParts(from, salt, func(id partID, content []byte) error {
		sealed, err := u.sealSpooled(fmt.Sprintf("%s%x", u.shelf.parts, id), bytes.NewReader(content))
		if err != nil {
			return err
		}
		for which := range partCopies {
			name := nameOfPart(id, nonce, which+1, sealed.Size())
			up.copies[id], up.added = append(up.copies[id], name), up.added+sealed.Size()
			up.pending = append(up.pending, &spooledObject{name: u.shelf.parts + name, content: sealed})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, ref := range refs {
		if up.copies[ref.ID] == nil && held[ref.ID] == nil {
			return nil, errors.New("it left out a part that the target lacks")
		} else if up.copies[ref.ID] == nil {
			up.copies[ref.ID] = held[ref.ID][:partCopies]
		}
		names := up.copies[ref.ID]
		up.listed = append(up.listed, strings.Join(names, "\n")+"\n"...)
		up.weight += int64(decimal(partName.FindStringSubmatch(names[0])[3]))
	}
	u.base.list, u.base.upload = nameOfList(nonce, up.listed), up
	up.list = &spooledObject{name: u.shelf.lists + u.base.list, content: sectionOf(up.listed)}
	content, err := binary.Append(salt, binary.BigEndian, refs)
	return bytes.NewReader(content), err
}

func sectionOf(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

var (
	errUnstocked    = errors.New("the target has lost a part of the base that was being written")
	errNotListedYet = errors.New("the target has yet to list an object that it holds")
)

// writeParts does all that must come before a base. After a failure it goes on from where it was.
func (u *upkeep) writeParts(ctx context.Context, up *upload) error {
	if err := u.writeSpooled(ctx, up.list); err != nil {
		return err
	}
	writes, writing := errgroup.WithContext(ctx)
	writes.SetLimit(uploads)
	for _, o := range up.pending {
		writes.Go(func() error { return u.writeSpooled(writing, o) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	return u.checkParts(ctx, up)
}

// checkParts waits for a listing that is late. Other writers know of the list only by one, and a restore finds the parts by one.
func (u *upkeep) checkParts(ctx context.Context, up *upload) error {
	lists, err := u.shelf.listFolder(ctx, u.shelf.lists, listName, new(stock))
	if err != nil {
		return err
	} else if !up.isAmong(lists) {
		return u.whyUnlisted(ctx, up.list)
	}
	vouched, err := u.shelf.reusable(ctx)
	if err != nil {
		return err
	}
	brought := map[string]*spooledObject{}
	for _, o := range up.pending {
		brought[path.Base(o.name)] = o
	}
	for id, names := range up.copies {
		if !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(vouched[id], name) }) {
			continue
		}
		for _, name := range names {
			if brought[name] == nil {
				return errUnstocked
			} else if err = u.whyUnlisted(ctx, brought[name]); !errors.Is(err, errNotListedYet) {
				break
			}
		}
		return err
	}
	return nil
}

// whyUnlisted tells an object that was lost from one whose listing is late.
func (u *upkeep) whyUnlisted(ctx context.Context, o *spooledObject) error {
	size, err := u.shelf.sizeOrZero(ctx, o.name)
	if err == nil && size == o.content.Size() {
		return errNotListedYet
	}
	return cmp.Or(err, errUnstocked)
}

func (up *upload) isAmong(lists map[string]Stored) bool {
	return lists[path.Base(up.list.name)].Size == up.list.content.Size()
}

func (u *upkeep) writeSpooled(ctx context.Context, o *spooledObject) error {
	if o.written || ctx.Err() != nil {
		return ctx.Err()
	}
	err := u.shelf.putOnce(ctx, o.name, io.NewSectionReader(o.content, 0, o.content.Size()))
	o.written = err == nil
	return err
}

// stocked reports whether the target has every object of an upload, and whether it has one copy of each part at least.
func (up *upload) stocked(found *stock) (whole, readable bool) {
	whole, readable = up.isAmong(found.lists), true
	for id, names := range up.copies {
		readable = readable && len(found.copies[id]) > 0
		whole = whole && !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(found.copies[id], name) })
	}
	return whole, readable
}

// sweep deletes the parts that no list names. Only the going of a list can make any.
func (u *upkeep) sweep(ctx context.Context, found *stock, bases *catalog) error {
	lists := slices.Sorted(maps.Keys(found.lists))
	if u.swept != nil && slices.Equal(lists, u.swept) {
		return nil
	}
	if b := u.base; b != nil && b.upload != nil && b.upload.list.written && !b.upload.isAmong(found.lists) { // Its parts may be listed first.
		return nil
	}
	names, err := u.shelf.unnamed(ctx, found, bases)
	switch {
	case errors.Is(err, errMoved):
		return nil
	case errors.Is(err, errUnlisted):
		u.log.Warn(err.Error())
		err = nil
	case err == nil:
		err = u.delete(ctx, names)
	}
	if err == nil {
		u.swept = lists
	}
	return err
}
