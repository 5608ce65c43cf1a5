package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A shard's series share one stock of parts. The writer cannot read its bases, so each has a list: the names of its parts, in the clear.
// These rules keep writers that know nothing of each other from deleting what one of them is about to name:
//
//  1. A list is written before its parts and its base, and deleted after its base.
//  2. A part is deleted only if no list names it.
//  3. No name is given twice, so a deletion that comes late cannot hit a new upload.
//  4. A base is written only if, once a listing showed its list, each part that it reuses was still vouched for: by the list
//     of another base, or by the one that brought it. So no writer can have found that part unnamed.

const (
	// partCopies keeps one damaged object from spoiling every base.
	partCopies = 2
	// abandonedAfter is how long a list waits for its base. Meanwhile a writer that starts again need not upload its parts.
	abandonedAfter = 7 * 24 * time.Hour
)

var (
	// A part's name has its ID, the upload that brought it, which copy it is, and its size.
	partName = regexp.MustCompile(`^([0-9a-f]{40})-(\w+)-\d-(\d+)\.age$`)
	// A list's name has its upload, and a digest of its content. The base's name has both too.
	listName = regexp.MustCompile(`^(\w+)-[0-9a-f]{16}$`)
)

func nameOfPart(id partID, upload string, which int, size int64) string {
	return fmt.Sprintf("%x-%s-%d-%d.age", id, upload, which, size)
}

func nameOfList(upload string, content []byte) string {
	return fmt.Sprintf("%s-%.8x", upload, sha256.Sum256(content))
}

func uploadOf(list string) string {
	upload, _, _ := strings.Cut(list, "-")
	return upload
}

// stock is what a shard has of parts and lists. Its names lack their folders.
type stock struct {
	// copies has the objects whose sizes are right, by their parts.
	copies map[partID][]string
	// parts has those of any size too.
	parts, lists map[string]Stored
	unfinished   []Stored
}

// stock lists the parts first. Each one's list is older than itself, so it is seen too.
func (s Shelf) stock(ctx context.Context) (_ *stock, err error) {
	found := &stock{copies: map[partID][]string{}}
	if found.parts, err = s.listFolder(ctx, s.parts, partName, found); err != nil {
		return nil, err
	}
	for name, stored := range found.parts {
		if fields := partName.FindStringSubmatch(name); fields[3] == fmt.Sprint(stored.Size) {
			id, _ := hex.DecodeString(fields[1]) // It has matched.
			found.copies[partID(id)] = append(found.copies[partID(id)], name)
		}
	}
	for _, names := range found.copies {
		slices.Sort(names)
	}
	found.lists, err = s.listFolder(ctx, s.lists, listName, found)
	return found, err
}

func (s Shelf) listFolder(ctx context.Context, folder string, names *regexp.Regexp, into *stock) (map[string]Stored, error) {
	listed, err := s.List(ctx, folder)
	if err != nil {
		return nil, fmt.Errorf("listing the target: %w", err)
	}
	byName := make(map[string]Stored, len(listed))
	for _, stored := range listed {
		if name := strings.TrimPrefix(stored.Name, folder); names.MatchString(name) {
			byName[name] = stored
		} else if isUnfinished(stored, names) {
			into.unfinished = append(into.unfinished, stored)
		}
	}
	return byName, nil
}

// isUnfinished reports whether a directory's Put has yet to rename a file. It adds a dot and some digits to the name.
func isUnfinished(stored Stored, names *regexp.Regexp) bool {
	name, hidden := strings.CutPrefix(path.Base(stored.Name), ".")
	for hidden && name != "" && !names.MatchString(name) {
		name = name[:len(name)-1]
	}
	return hidden && name != ""
}

// readList returns nil for a list that is missing or altered.
func (s Shelf) readList(ctx context.Context, list string) ([]string, error) {
	stream, err := s.Get(ctx, s.lists+list)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(stream, maxManifestBytes))
	if err := errors.Join(err, stream.Close()); err != nil || nameOfList(uploadOf(list), content) != list {
		return nil, err
	}
	return strings.Fields(string(content)), nil
}

// based returns the lists that bases name.
func (c *catalog) based() map[string]bool {
	lists := map[string]bool{}
	for _, s := range c.series {
		for _, base := range s.bases {
			if base.list != "" {
				lists[base.list] = true
			}
		}
	}
	return lists
}

// reusable returns the parts that a new base may name, with their copies: those that are vouched for, as in rule 4.
func (s Shelf) reusable(ctx context.Context) (map[partID][]string, error) {
	found, err := s.stock(ctx)
	if err != nil {
		return nil, err
	}
	bases, err := s.catalog(ctx)
	if err != nil {
		return nil, err
	}
	based, vouched := bases.based(), map[string]bool{}
	for list := range found.lists {
		names, err := s.readList(ctx, list)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			vouched[name] = vouched[name] || based[list] || strings.Contains(name, "-"+uploadOf(list)+"-")
		}
	}
	for id, names := range found.copies {
		if found.copies[id] = slices.DeleteFunc(names, func(name string) bool { return !vouched[name] }); len(found.copies[id]) < partCopies {
			delete(found.copies, id)
		}
	}
	return found.copies, nil
}

// expired returns the lists whose bases never came, and the files that were never finished.
func (found *stock) expired(bases *catalog) (names []string) {
	latest, based := bases.latest(), bases.based()
	for list, stored := range found.lists {
		if !based[list] && latest.Sub(stored.Modified) > abandonedAfter {
			names = append(names, stored.Name)
		}
	}
	for _, stored := range found.unfinished {
		if latest.Sub(stored.Modified) > abandonedAfter {
			names = append(names, stored.Name)
		}
	}
	return names
}

var errUnlisted = errors.New("a base's list is missing or altered, so no part is deleted until that base is")

// unnamed returns the parts that no list names. The catalog must be older than the stock.
func (s Shelf) unnamed(ctx context.Context, found *stock, bases *catalog) (names []string, _ error) {
	named, read := map[string]bool{}, map[string]bool{}
	for list := range found.lists {
		parts, err := s.readList(ctx, list)
		if err != nil {
			return nil, err
		}
		for _, name := range parts {
			named[name] = true
		}
		read[list] = parts != nil
	}
	// A listing is no snapshot. It may miss both a list that goes meanwhile, and the one that takes its parts over.
	again, err := s.listFolder(ctx, s.lists, listName, new(stock))
	for list := range again {
		if _, seen := read[list]; !seen {
			err = cmp.Or(err, errMoved)
		}
	}
	for _, series := range bases.series {
		for _, base := range series.bases {
			if base.list != "" && !read[base.list] && err == nil {
				if _, absent := s.Size(ctx, base.Name); !errors.Is(absent, fs.ErrNotExist) { // One that was deleted may still be listed.
					err = cmp.Or(absent, errUnlisted)
				}
			}
		}
	}
	for name, stored := range found.parts {
		if !named[name] && err == nil {
			names = append(names, stored.Name)
		}
	}
	return names, err
}

var errMoved = errors.New("another writer has begun a base")
