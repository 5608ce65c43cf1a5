package backup

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug81AKeyFileOfVersion4RefusesABaseThatNoBackupWrote(t *testing.T) {
	knownbug.Expect(t, 81, `which took only the public key`)
	r, dir := inDirectory(t)
	r.shard.sendsTar = true
	r.seconds(1)
	r.forge(dir, nil)
	r.authors = nil
	if text, _, err := r.read(0); err == nil {
		t.Errorf("it restored %q, which took only the public key", text)
	}
}

func TestOpenBug930ATargetThatRefusesEvenAnEmptyObjectIsPruned(t *testing.T) {
	knownbug.Expect(t, 930, `has not caught up`)
	simulate(t, func(t *testing.T) {
		w, _ := backAtAFullTarget(t, 2*time.Hour, false, func(_ context.Context, target *memory) Target { return cramped{target, len(target.objects)} })
		w.expectCaughtUp(t)
	})
}
