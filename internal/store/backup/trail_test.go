package backup

import (
	"bytes"
	"io"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The stores go back to between the end of the backup's log and a newer base.
func TestARollbackToJustBeforeABaseMixesNoHistories(t *testing.T) {
	for name, takeBase := range map[string]func(*rig){
		"read by this writer": (*rig).base,
		"read from a store of version 4": func(r *rig) {
			r.shard.namesNoSum = true
			r.base()
		},
		"written by a backup of version 4": func(r *rig) {
			u, end := r.upkeep, uint64(len(r.shard.log))
			base := object{series: u.series.seriesID, base: true, last: end}.named(u.shelf.prefix)
			var sealed bytes.Buffer
			must.Do(r, seal(&sealed, base.Name, u.recipients, u.author, bytes.NewBufferString(r.shard.state(end))))
			must.Do(r, u.shelf.Put(r.Context(), base.Name, io.NewSectionReader(bytes.NewReader(sealed.Bytes()), 0, int64(sealed.Len()))))
			r.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := inDirectory(t)
			r.seconds(4)
			logged := len(r.shard.log)
			r.commit(5)
			takeBase(r)
			r.shard.log = r.shard.log[:logged+1]
			for range 3 {
				_ = r.second() // It may refuse the base.
				if text, _, err := r.read(0); err != nil || text != r.shard.state(uint64(len(r.shard.log))) {
					t.Fatalf("a restore gives %q and %v, and the stores have %q", text, err, r.shard.state(uint64(len(r.shard.log))))
				}
			}
		})
	}
}

func TestABaseIsWrittenOnceTheLogHasReachedIt(t *testing.T) {
	for _, namesNoSum := range []bool{false, true} {
		r, _ := inDirectory(t)
		r.shard.namesNoSum = namesNoSum
		r.seconds(2)
		r.commit(2)
		r.base()
		index := uint64(len(r.shard.log))
		r.seconds(1)
		if reached := r.expectWhole(1); reached.Base != index {
			t.Errorf("a restore begins at %d, and the base was of %d", reached.Base, index)
		}
	}
}

func TestNoTrailGrowsWhileATargetRefusesABase(t *testing.T) {
	r, _ := inDirectory(t)
	r.seconds(2)
	u := r.upkeep
	r.target.before = true
	if err := u.writeBase(r.Context(), u.series, u.survey.ranked); err == nil || u.base == nil || u.trail != nil {
		t.Errorf("got %v, with the base %v and the trail %v", err, u.base, u.trail)
	}
	r.target.before = false
	r.seconds(1)
	if reached := r.expectWhole(1); reached.Base != 6 {
		t.Errorf("the base is of %d", reached.Base)
	}
}
