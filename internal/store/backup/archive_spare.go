package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// A write whose outcome is unknown may land at any time, and put back a file that lacks orders which have since shrunk.
// So each write of a day has a mark of its own, which goes once that write is known to have ended. If it is not, the day gets a mark
// that is never deleted. Orders of a marked day shrink only once a spare has them. A spare is named by its lines, so no write can replace it with others.

const unsureSuffix, writingInfix, spareInfix = ".unsure", ".writing-", ".spare-"

var besideName = regexp.MustCompile(`^\d{4}-\d\d-\d\d\.(writing|spare)-[0-9a-f]{16}$`)

// beside is what is listed beside a day's file: its spares, and whether a write has left its own mark.
type beside struct {
	spares  []string
	writing bool
}

func (b beside) with(name string) beside {
	if strings.Contains(path.Base(name), spareInfix) {
		return beside{append(b.spares, name), b.writing}
	}
	return beside{b.spares, true}
}

func (s Shelf) markOf(file dayFile) string { return s.prefix + string(file) + unsureSuffix }

func (s Shelf) putMark(ctx context.Context, name string) error {
	return s.Put(ctx, name, sectionOf([]byte("A write of this day may yet land, so Kestrel keeps a spare of its shrunk orders.\n")))
}

// putMarked writes a day whose orders may shrink.
func (s Shelf) putMarked(ctx context.Context, file dayFile, content *io.SectionReader) error {
	if marked, err := s.sizeOrZero(ctx, s.markOf(file)); err != nil {
		return err
	} else if marked > 0 {
		return s.Put(ctx, s.nameOf(file), content)
	}
	own := fmt.Sprintf("%s%s%s%016x", s.prefix, file, writingInfix, rand.Uint64()) // A deletion may land late too.
	if err := s.putMark(ctx, own); err != nil {
		return err
	}
	before := s.Repeats()
	failure := s.Put(ctx, s.nameOf(file), content)
	if failure != nil || s.Repeats() != before {
		if err := s.putMark(ctx, s.markOf(file)); err != nil {
			return cmp.Or(failure, err)
		}
	}
	return cmp.Or(failure, s.Delete(ctx, own))
}

// keepSpare gives a marked day a spare with the lines of its finished draft, in place of those that the draft has taken in.
func (s Shelf) keepSpare(ctx context.Context, d *draft) error {
	if marked, err := s.sizeOrZero(ctx, s.markOf(d.file)); marked == 0 && !d.writing || err != nil {
		return err
	}
	name := fmt.Sprintf("%s%s%s%016x", s.prefix, d.file, spareInfix, d.sum)
	if !slices.Contains(d.spares, name) {
		content, err := d.finish()
		if err == nil {
			err = s.Put(ctx, name, content)
		}
		if err == nil {
			_, err = s.countLines(ctx, name)
		}
		if err != nil {
			return err
		}
	}
	for _, old := range d.spares {
		if old != name {
			if err := s.Delete(ctx, old); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeSpare keeps a spare's lines of the orders that have shrunk on its day. The day's file has newer lines of any others.
func (old *oldLines) takeSpare(lines iter.Seq2[*line, error]) error {
	return eachEnd(lines, old.ends, func(l *line, end ledger.End) error {
		if key := hashOfKey(l.Key); end.Shrunk && fileOf(end.At, false).day() == old.file.day() && !old.has[key] {
			old.has[key], old.shrunk = true, old.shrunk+1
			return old.write(l.text)
		}
		return nil
	})
}
