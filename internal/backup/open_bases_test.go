package backup

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// A base is ahead of the backup's log, and the stores go back to between the two.
func TestOpenBug109ARollbackToJustBeforeABaseMixesNoHistories(t *testing.T) {
	knownbug.Expect(t, 109)
	r, _ := inDirectory(t)
	r.seconds(4)
	logged := len(r.shard.log)
	r.commit(2)
	r.base()
	r.shard.log = r.shard.log[:logged+1]
	r.seconds(1)
	if text, _, err := r.read(0); err == nil && text != r.shard.state(uint64(len(r.shard.log))) {
		t.Errorf("with no damage reported, a restore gives %q, and the stores have %q", text, r.shard.state(uint64(len(r.shard.log))))
	}
}
