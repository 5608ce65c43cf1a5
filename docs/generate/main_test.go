package main

import (
	"os"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestTheReferenceIsCurrentAndComplete(t *testing.T) {
	for path, write := range pages {
		var p page
		must.Do(t, write(&p))
		if p.String() != string(must.Get(os.ReadFile(path))) {
			t.Errorf("%s is out of date: run `go generate ./docs/...`", path)
		}
		if len(p.undescribed) > 0 {
			t.Errorf("%s does not describe %q: give each a comment where it is declared", path, p.undescribed)
		}
	}
}
