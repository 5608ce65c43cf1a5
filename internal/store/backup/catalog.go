package backup

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A new base is due once replaying the log would cost more than reading the last base, and at least
	// minReplayBytes. Fetching an object costs as much as objectBytes of it.
	minReplayBytes = 256 << 20
	objectBytes    = 64 << 10
	// maxReplayObjects is a day of log, after which a base is due however large it is.
	maxReplayObjects = int(24 * time.Hour / logPeriod)
	// basesKept are kept whatever their age, with their logs, so that one damaged base loses nothing.
	basesKept = 2
)

// catalog is what a shelf holds.
type catalog struct {
	// series is oldest first.
	series []*series
	// foreign are the names that no backup gives. They are left alone.
	foreign    []string
	unfinished []Stored
	// refusedAt, unless zero, is the target's time, at which it was refusing what would have been its newest object.
	refusedAt time.Time
}

// series lists its bases and its logs by index. Logs overlap if two processes wrote at once, or version 4 lost a reply.
type series struct {
	seriesID
	label       *label
	bases, logs []object
	// inherited means that an earlier process wrote its newest base. The sizes that were written are not known, so an object may have been cut unseen.
	inherited bool
	// upload is that of its newest base, if this process wrote that in parts. frail means that the target has lost some of it.
	upload *upload
	frail  bool
}

func catalogOf(prefix string, listed []Stored) *catalog {
	c := &catalog{}
	byID := map[seriesID]*series{}
	of := func(id seriesID) *series {
		if byID[id] == nil {
			byID[id] = &series{seriesID: id}
			c.series = append(c.series, byID[id])
		}
		return byID[id]
	}
	slices.SortFunc(listed, func(a, b Stored) int { return cmp.Compare(a.Name, b.Name) }) // Indexes have a fixed width.
	for _, stored := range listed {
		if o, ok := parseObject(prefix, stored); ok {
			of(o.series).add(o)
		} else if l, ok := parseLabel(prefix, stored); ok {
			of(l.series).label = &l
		} else if unfinishedName.MatchString(stored.Name) {
			c.unfinished = append(c.unfinished, stored)
		} else {
			c.foreign = append(c.foreign, stored.Name)
		}
	}
	slices.SortStableFunc(c.series, func(a, b *series) int { return cmp.Compare(a.number, b.number) })
	return c
}

// newest returns nil for an empty shelf.
func (c *catalog) newest() *series {
	if len(c.series) == 0 {
		return nil
	}
	return c.series[len(c.series)-1]
}

func (c *catalog) hasBase(name string) bool {
	return slices.ContainsFunc(c.series, func(s *series) bool {
		return slices.ContainsFunc(s.bases, func(base object) bool { return base.Name == name })
	})
}

func (s *series) add(o object) {
	if o.base {
		s.bases = append(slices.DeleteFunc(s.bases, func(old object) bool { return old.Name == o.Name }), o)
	} else {
		s.logs = append(s.logs, o)
	}
}

// tip returns the log that reaches furthest, which is zero if there is none.
func (s *series) tip() (tip object) {
	for _, log := range s.logs {
		if log.last > tip.last {
			tip = log
		}
	}
	return tip
}

// end is the highest index that any object holds.
func (s *series) end() uint64 {
	if len(s.bases) == 0 {
		return s.tip().last
	}
	return max(s.tip().last, s.bases[len(s.bases)-1].last)
}

// chain returns what a restore would read: the newest base, and the logs that follow it without a gap.
func (s *series) chain() (chain []object) {
	if len(s.bases) == 0 {
		return nil
	}
	chain = append(chain, s.bases[len(s.bases)-1])
	for _, log := range s.logs {
		if reach := chain[len(chain)-1].last; log.first <= reach+1 && log.last > reach {
			chain = append(chain, log)
		}
	}
	return chain
}

// reach returns the index to which the series can be restored, or 0.
func (s *series) reach() uint64 {
	chain := s.chain()
	if len(chain) == 0 {
		return 0
	}
	return chain[len(chain)-1].last
}

// wantsBase reports whether a base is due, given the last index that was written to the log.
func (s *series) wantsBase(written uint64) bool {
	chain := s.chain()
	if len(chain) == 0 || chain[len(chain)-1].last < written {
		return true
	}
	var cost int64
	for _, log := range chain[1:] {
		cost += log.Size + objectBytes
	}
	if s.upload != nil {
		chain[0].Size += s.upload.weight
	}
	return s.frail || cost > max(chain[0].Size, minReplayBytes) || len(chain) > maxReplayObjects
}

// latest returns when the newest object was written.
func (c *catalog) latest() (latest time.Time) {
	for _, s := range c.series {
		for _, o := range slices.Concat(s.bases, s.logs) {
			if o.Modified.After(latest) {
				latest = o.Modified
			}
		}
	}
	return latest
}

// expired returns what may be deleted, bases first. Age counts back from the newest object, so a backup
// that has stopped loses nothing, and no clock but the target's matters. The bases that are always kept are
// first those of own, since a newer series may be another writer's.
func (c *catalog) expired(keep time.Duration, own seriesID) (names []string) {
	latest := c.latest()
	if c.refusedAt.After(latest) {
		latest = c.refusedAt
	}
	young := func(o object) bool { return latest.Sub(o.Modified) < keep }
	var logs []string
	kept, ownLast := 0, slices.Clone(c.series)
	if i := slices.IndexFunc(ownLast, func(s *series) bool { return s.seriesID == own }); i >= 0 {
		ownLast = append(slices.Delete(ownLast, i, i+1), c.series[i])
	}
	for _, s := range slices.Backward(ownLast) {
		neededFrom, lives := ^uint64(0), slices.ContainsFunc(s.logs, young)
		for i, base := range slices.Backward(s.bases) {
			if kept < basesKept || young(base) || lives && i == len(s.bases)-1 {
				kept, neededFrom = kept+1, base.last
			} else {
				names = append(names, base.Name)
			}
		}
		for _, log := range s.logs {
			if log.last < neededFrom && !young(log) {
				logs = append(logs, log.Name)
			}
		}
	}
	// A label links the series before it with those after it, so it goes only once all before it have.
	for _, s := range c.series {
		if s.end() > 0 || s.label == nil || s.seriesID == own || young(object{Stored: s.label.Stored}) {
			break
		}
		logs = append(logs, s.label.Name)
	}
	for _, stored := range c.unfinished {
		if !young(object{Stored: stored}) {
			logs = append(logs, stored.Name)
		}
	}
	return append(names, logs...)
}
