package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// strays are a file's lines of orders that have shrunk on other days, by those days' files and their keys.
// Another history has left them. No store can write such an order again, so a stray may be its only line.
type strays map[dayFile]map[string]*line

// homeOf returns the file for an end that a line of this one has.
func (f dayFile) homeOf(end ledger.End) dayFile {
	return fileOf(end.At, strings.HasPrefix(string(f), carriersFolder))
}

func (s strays) add(home dayFile, l *line) {
	if s[home] == nil {
		s[home] = map[string]*line{}
	}
	s[home][l.Key] = l
}

// sole returns those whose own days have no line for them, and counts the others. It reads those days to their checksums.
func (s strays) sole(ctx context.Context, shelf Shelf) (sole []*line, doubles int, _ error) {
	for _, home := range slices.Sorted(maps.Keys(s)) {
		name, left := shelf.nameOf(home), maps.Clone(s[home])
		if size, err := shelf.sizeOrZero(ctx, name); err != nil {
			return nil, 0, err
		} else if size > 0 {
			for l, err := range shelf.lines(ctx, name) {
				if err != nil {
					return nil, 0, fmt.Errorf("comparing it with %s: %w", name, err)
				}
				delete(left, l.Key)
			}
		}
		doubles += len(s[home]) - len(left)
		for _, key := range slices.Sorted(maps.Keys(left)) {
			sole = append(sole, left[key])
		}
	}
	return sole, doubles, nil
}
