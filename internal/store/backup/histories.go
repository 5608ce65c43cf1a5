package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A series replaces its parent if it holds all that the parent does. Each series that none replaces ends a
// history. With more than one, each has something that the others lack, and only a person can choose.

var errNoBase = errors.New("the target holds no base here; check the target, and the id in cluster.toml")

// History is a series that a restore could read.
type History struct {
	// Series is its name for Reading.Series.
	Series string
	// About says where it comes from, and how far it goes.
	About string
}

// ForkError means that a backup holds several histories, and none was chosen.
type ForkError struct{ Histories []History }

func (e *ForkError) Error() string {
	return "the backup holds several histories, since stores went back in time or a copy of the cluster wrote here. " +
		"Each lacks what the others did after they parted. Choose one with --series:" + listOf(e.Histories)
}

func listOf(histories []History) string {
	var list strings.Builder
	for _, h := range histories {
		fmt.Fprintf(&list, "\n  series %s %s", h.Series, h.About)
	}
	return list.String()
}

func (c *catalog) find(p Point) *series {
	if i := slices.IndexFunc(c.series, func(s *series) bool { return s.number == p.Series && s.generation == p.Generation }); i >= 0 {
		return c.series[i]
	}
	return nil
}

// replaced returns the series that s replaces, or nil.
func (c *catalog) replaced(s *series) *series {
	if s.label != nil {
		if parent := c.find(s.label.parent); parent != nil && parent.number < s.number && parent.end() <= s.label.parent.Index {
			return parent
		}
		return nil
	}
	// Version 3 did not record where a generation began, so only a series of the same one is known to follow.
	for _, before := range slices.Backward(c.series) {
		if before.number < s.number && before.generation == s.generation && !s.forked {
			return before
		}
	}
	return nil
}

// histories returns the last series of each history that has a base, and the last series that lack one.
func (c *catalog) histories() (whole, unfinished []*series) {
	replaced := map[*series]bool{}
	for _, s := range slices.Backward(c.series) {
		// A series without a base replaces nothing by itself, but one that follows it does.
		if len(s.bases) > 0 || replaced[s] {
			replaced[c.replaced(s)] = true
		}
		switch {
		case replaced[s]:
		case len(s.bases) > 0:
			whole = append(whole, s)
		case len(s.logs) > 0:
			unfinished = append(unfinished, s)
		}
	}
	slices.Reverse(whole)
	return whole, unfinished
}

// nameOf is a series' number, with its generation if two writers of version 3 gave that number twice.
func (c *catalog) nameOf(s *series) string {
	if slices.ContainsFunc(c.series, func(other *series) bool { return other != s && other.number == s.number && other.end() > 0 }) {
		return fmt.Sprintf("%d.%d", s.number, s.generation)
	}
	return fmt.Sprint(s.number)
}

func (c *catalog) describe(all []*series) (histories []History) {
	for _, s := range all {
		about := fmt.Sprintf("reaches index %d", s.end())
		if s.label != nil {
			about += ", and was begun by " + s.label.writer
			if parent := s.label.parent; parent.Index > 0 {
				about += fmt.Sprintf(" from series %d at index %d", parent.Series, parent.Index)
			}
		}
		histories = append(histories, History{c.nameOf(s), about})
	}
	return histories
}

// choose returns the series with a name, or without one the only history's.
func (c *catalog) choose(name string) (*series, error) {
	based := slices.DeleteFunc(slices.Clone(c.series), func(s *series) bool { return len(s.bases) == 0 })
	named := slices.IndexFunc(based, func(s *series) bool { return c.nameOf(s) == strings.TrimLeft(name, "0") })
	switch whole, _ := c.histories(); {
	case len(based) == 0:
		return nil, errNoBase
	case named >= 0:
		return based[named], nil
	case name != "":
		return nil, fmt.Errorf("there is no series %s with a base. There are:%s", name, listOf(c.describe(based)))
	case len(whole) > 1:
		return nil, &ForkError{c.describe(whole)}
	default:
		return whole[0], nil
	}
}

// Furthest returns the last place that any series could be restored to. It goes by the objects' names, and needs no key.
func (s Shelf) Furthest(ctx context.Context) (furthest wire.LogPlace, err error) {
	found, err := s.catalog(ctx)
	if err != nil {
		return furthest, err
	}
	for _, series := range found.series {
		if place := (wire.LogPlace{Generation: series.generation, Index: series.reach()}); len(series.bases) > 0 && furthest.Before(place) {
			furthest = place
		}
	}
	if furthest == (wire.LogPlace{}) {
		return furthest, errNoBase
	}
	return furthest, nil
}
