package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/kestrel-perps/kestrel/internal/lab/fakekms"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func outOfInodes(_ context.Context, target *memory) Target {
	return cramped{target, len(target.objects)}
}

// Bug 930. What does not fit is a log, or a new series' label.
func TestATargetThatRefusesEvenAnEmptyObjectIsPruned(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		simulate(t, func(t *testing.T) {
			w, _ := backAtAFullTarget(t, 2*time.Hour, compacted, outOfInodes)
			w.expectCaughtUp(t)
		})
	}
}

// misdated tells a time that is off by so much.
type misdated struct {
	Target
	by time.Duration
}

func (m misdated) Clock() time.Time { return time.Now().Add(m.by) }

func TestAFullTargetLosesNothingUnlessBothClocksSayThatItIsOld(t *testing.T) {
	for away, by := range map[time.Duration]time.Duration{20 * time.Minute: 0, 30 * time.Minute: 24 * time.Hour, 24 * time.Hour: -24 * time.Hour} {
		simulate(t, func(t *testing.T) {
			_, deleted := backAtAFullTarget(t, away, false, func(ctx context.Context, target *memory) Target { return misdated{outOfInodes(ctx, target), by} })
			if deleted > 0 {
				t.Errorf("after %s, and with a target that is %s ahead, %d objects went", away, by, deleted)
			}
		})
	}
}

func TestADirectoryTellsItsTimeWithoutAFile(t *testing.T) {
	dir, old := t.TempDir(), time.Unix(1e9, 0)
	must.Do(t, os.Chtimes(dir, old, old))
	if told := directory(dir).Clock(); !told.After(old) || len(must.Get(os.ReadDir(dir))) > 0 {
		t.Errorf("it tells %s, or holds a file", told)
	}
}

func TestABucketsTimeIsTheDateOfItsLastSuccess(t *testing.T) {
	fakekms.UseProfile(t, "aws_access_key_id = test\naws_secret_access_key = test")
	buckets, date := s3mem.New(), time.Unix(1e9, 0).UTC()
	must.Do(t, buckets.CreateBucket("backups"))
	store := gofakes3.New(buckets).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("list-type") {
			w.Header().Set("Date", date.Format(http.TimeFormat))
		}
		store.ServeHTTP(w, r)
	}))
	defer server.Close()
	target := must.Get(OpenTarget("s3://backups?region=test&endpoint="+server.URL, ""))
	if told := target.Clock(); !told.IsZero() {
		t.Errorf("before any reply it tells %s", told)
	}
	must.Get(target.List(t.Context(), "dir/"))
	if _, err := target.Size(t.Context(), "absent"); err == nil || !target.Clock().Equal(date) {
		t.Errorf("after a listing and %v, it tells %s", err, target.Clock())
	}
}
