package store

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/version"
)

func TestAnOldBackupThatWaitsForItsTargetBarsAnUpgrade(t *testing.T) {
	began := time.Now()
	for name, c := range map[string]struct {
		last   *seenBackup
		silent time.Duration
		barred bool
	}{
		"old, and two requests to its target time out": {&seenBackup{version.Newest - 1, began}, 45 * time.Second, true},
		"old, and stopped":                 {&seenBackup{version.Newest - 1, began}, 2 * time.Minute, false},
		"new":                              {&seenBackup{version.Newest, began}, 0, false},
		"not heard since the store began":  {&seenBackup{at: began}, 45 * time.Second, true},
		"not heard for long, so stopped":   {&seenBackup{at: began}, 2 * time.Minute, false},
		"the cluster has no backup at all": {},
	} {
		if why := c.last.barsUpgrade(version.Newest, began.Add(c.silent)); (why != "") != c.barred {
			t.Errorf("%s: the obstacle is %q", name, why)
		}
	}
}
