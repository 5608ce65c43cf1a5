package replica

import (
	"bytes"
	"io/fs"
	"os"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// An entry holds its signatures whether or not the ledger then takes them.
func TestOpenBug81AStoresDiskShowsNoEntry(t *testing.T) {
	knownbug.Expect(t, 81, `\.log has it`)
	c := newCluster(t, 1, nil)
	signature := []byte("a signature that the journal refuses")
	leader, term := c.leader()
	must.Do(t, leader.node.Propose(term, signature))
	c.commit(1, 10)
	disk := os.DirFS(c.config(leader).Dir)
	must.Do(t, fs.WalkDir(disk, ".", func(name string, _ fs.DirEntry, err error) error {
		if content, _ := fs.ReadFile(disk, name); bytes.Contains(content, signature) { // A directory has none.
			t.Errorf("%s has it", name)
		}
		return err
	}))
}
