package backup

import (
	"fmt"
	"regexp"
	"strconv"
)

// seriesID names a series. Numbers rise by one.
type seriesID struct {
	number     uint64
	generation uint64
	// forked means that the stores had lost entries that the series before this one holds.
	forked bool
}

// object is a base, which holds the state at index last, or the log's entries from first to last.
type object struct {
	Stored
	series      seriesID
	base        bool
	first, last uint64
	// sum is that of the entry at last. It shows whether a store's log goes on from this one.
	sum uint64
}

const forkedMark = "-forked"

// named returns the object with its name, under a shelf's prefix.
func (o object) named(prefix string) object {
	o.Name = fmt.Sprintf("%sseries-%06d-generation-%d", prefix, o.series.number, o.series.generation)
	if o.series.forked {
		o.Name += forkedMark
	}
	if o.base {
		o.Name += fmt.Sprintf("/base-%015d.age", o.last)
	} else {
		o.Name += fmt.Sprintf("/log-%015d-%015d-%016x.age", o.first, o.last, o.sum)
	}
	return o
}

var (
	objectName = regexp.MustCompile(`series-(\d+)-generation-(\d+)(` + forkedMark + `)?/(?:base-(\d+)|log-(\d+)-(\d+)-([0-9a-f]+))\.age$`)
	// unfinishedName is that of a file which a directory's Put has not yet renamed.
	unfinishedName = regexp.MustCompile(`/\.(base|log)-[-0-9a-f]+\.age\d+$`)
)

// parseObject accepts only a name that named would give.
func parseObject(prefix string, stored Stored) (o object, ok bool) {
	parts := objectName.FindStringSubmatch(stored.Name)
	if parts == nil {
		return o, false
	}
	number := func(text string, base int) uint64 {
		n, _ := strconv.ParseUint(text, base, 64) // The comparison below fails if this did.
		return n
	}
	o = object{
		Stored: stored, series: seriesID{number(parts[1], 10), number(parts[2], 10), parts[3] != ""},
		base: parts[4] != "", first: number(parts[5], 10), last: number(parts[4]+parts[6], 10), sum: number(parts[7], 16),
	}
	return o, o.first <= o.last && o.named(prefix).Name == stored.Name
}
