package backup

import (
	"context"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// A write whose outcome is unknown may land at any time, and put back a file that lacks orders which have since shrunk.
// So a mark stands beside a day while it is written, and for good unless that write is known to have ended. Orders of a marked
// day shrink only once a spare has them. A spare is named by its lines, so no write can replace it with others.

const unsureSuffix, spareInfix = ".unsure", ".spare-"

var spareName = regexp.MustCompile(`^\d{4}-\d\d-\d\d\.spare-[0-9a-f]{16}$`)

func (s Shelf) markOf(file dayFile) string { return s.prefix + string(file) + unsureSuffix }

// putMarked writes a day whose orders may shrink.
func (s Shelf) putMarked(ctx context.Context, file dayFile, content *io.SectionReader) error {
	const text = "A write of this day may yet land, so Kestrel keeps a spare of its shrunk orders.\n"
	marked, err := s.sizeOrZero(ctx, s.markOf(file))
	if err == nil && marked == 0 {
		err = s.Put(ctx, s.markOf(file), sectionOf([]byte(text)))
	}
	if err != nil {
		return err
	}
	before := s.Repeats()
	if err := s.Put(ctx, s.nameOf(file), content); err != nil || marked > 0 || s.Repeats() != before {
		return err
	}
	return s.Delete(ctx, s.markOf(file))
}

// keepSpare gives a marked day a spare with the lines of its finished draft, in place of those that the draft has taken in.
func (s Shelf) keepSpare(ctx context.Context, d *draft) error {
	if marked, err := s.sizeOrZero(ctx, s.markOf(d.file)); marked == 0 || err != nil {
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
