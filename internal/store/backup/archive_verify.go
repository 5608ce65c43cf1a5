package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// VerifyArchive reads every file of a shard's archive, and names those that cannot be. Unless state is nil, it also
// names a day that lacks orders which have shrunk in that, or has second lines of them. The state must be older than this call.
func VerifyArchive(ctx context.Context, shelf Shelf, state ledger.Disk) (files, lines int, _ error) {
	found, err := readArchive(ctx, shelf)
	if err != nil {
		return 0, 0, err
	}
	var shrunk map[dayFile]int
	if state != nil {
		shrunk = shrunkIn(state)
	}
	for file := range shrunk { // The listing may be late.
		if size, err := shelf.sizeOrZero(ctx, shelf.nameOf(file)); err != nil {
			return 0, 0, err
		} else if size > 0 {
			found.index[file] = written{Size: size}
		}
	}
	ends := func(keys []string) ([]ledger.End, error) {
		if len(shrunk) == 0 {
			return make([]ledger.End, len(keys)), nil
		}
		return ledger.EndsOf(state, keys), nil
	}
	held := index{}
	for _, file := range oldestFirst(slices.Collect(maps.Keys(found.index))) {
		astray := strays{}
		damage := eachEnd(shelf.lines(ctx, shelf.nameOf(file)), ends, func(l *line, end ledger.End) error {
			if lines++; end.Shrunk { // Another history may have moved its line to another day.
				own := file.homeOf(end)
				if held[own] = (written{Shrunk: held[own].Shrunk + 1}); own != file {
					astray.add(own, l)
				}
			}
			return nil
		})
		var doubles int
		if damage == nil {
			_, doubles, damage = astray.sole(ctx, shelf)
		}
		if doubles > 0 {
			damage = fmt.Errorf("%d of its orders stand twice, here and on the days of their ends, until the backup next compares this file", doubles)
		}
		if damage != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", shelf.nameOf(file), damage))
		}
	}
	files, found.index = len(found.index), held
	if err == nil {
		err = found.short(shelf, shrunk)
	}
	return files, lines, err
}
