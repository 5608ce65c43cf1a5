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
	// sum is that of the entry at last. It shows whether a store's log goes on from this one. A base's name does not have it.
	sum uint64
	// list is that of a base in parts. Any other base holds a tar file of the state.
	list string
}

const (
	forkedMark = "-forked"
	seriesName = `series-(\d+)-generation-(\d+)(` + forkedMark + `)?`
)

func (s seriesID) String() string {
	name := fmt.Sprintf("series-%06d-generation-%d", s.number, s.generation)
	if s.forked {
		name += forkedMark
	}
	return name
}

// parseSeries reads the submatches of a name that starts with seriesName.
func parseSeries(parts []string) seriesID {
	return seriesID{decimal(parts[1]), decimal(parts[2]), parts[3] != ""}
}

// named returns the object with its name, under a shelf's prefix.
func (o object) named(prefix string) object {
	o.Name = prefix + o.series.String()
	switch {
	case o.list != "":
		o.Name += fmt.Sprintf("/base-%015d-%s.age", o.last, o.list)
	case o.base:
		o.Name += fmt.Sprintf("/base-%015d.age", o.last)
	default:
		o.Name += fmt.Sprintf("/log-%015d-%015d-%016x.age", o.first, o.last, o.sum)
	}
	return o
}

var (
	objectName = regexp.MustCompile(seriesName + `/(?:base-(\d+)(?:-(\w+-[0-9a-f]{16}))?|log-(\d+)-(\d+)-([0-9a-f]+))\.age$`)
	// unfinishedName is that of a file which a directory's Put has not yet renamed.
	unfinishedName = regexp.MustCompile(`/\.((base|log)-[-\w]+\.age|series-[-.\w]+)\d+$`)
)

// parseObject accepts only a name that named would give.
func parseObject(prefix string, stored Stored) (o object, ok bool) {
	parts := objectName.FindStringSubmatch(stored.Name)
	if parts == nil {
		return o, false
	}
	sum, _ := strconv.ParseUint(parts[8], 16, 64) // The comparison below fails if this did.
	o = object{Stored: stored, series: parseSeries(parts), base: parts[4] != "", first: decimal(parts[6]), last: decimal(parts[4] + parts[7]), sum: sum, list: parts[5]}
	return o, o.first <= o.last && o.named(prefix).Name == stored.Name
}
