package backup

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Bug 903. Each write in turn is cut off, once or at every try, and lands after later orders of its day have shrunk.
func TestAWriteThatLandsLateLosesNoShrunkOrder(t *testing.T) {
	for _, tries := range []int{1, bucketTries} {
		for skipped, reached := 0, true; reached; skipped++ {
			simulate(t, func(t *testing.T) { reached = landLate(t, skipped, tries) })
		}
	}
}

func landLate(t *testing.T, skipped, tries int) (reached bool) {
	far, b := newFarBucket(), newBooks(t)
	var late []func()
	writes, target := 0, far.target()
	far.delays = func(r *http.Request, land func()) bool {
		if r.Method != http.MethodPut && r.Method != http.MethodDelete {
			return false
		}
		if writes++; writes <= skipped || len(late) == tries {
			return false
		}
		late = append(late, land)
		return true
	}
	keys := []string{"a", "b", "c"}
	for _, key := range keys {
		b.end(1, key)
		b.today = 3
		b.due = b.now()
		for range tries {
			_, _ = b.pass(target) // It may fail.
		}
		if must.Get(b.pass(target)); b.ledger.Order(key).Shrunk == nil {
			t.Fatalf("%s has not shrunk", key)
		}
	}
	for _, land := range late {
		land()
	}
	far.delays, reached = nil, len(late) > 0
	must.Get(b.pass(target))
	must.Do(t, b.verify(target))
	shelf := ShelfOf(target, "test", 0)
	var got []string
	for l, err := range shelf.lines(t.Context(), shelf.nameOf("orders/2027-01-01")) {
		if must.Do(t, err); strings.Contains(string(l.text), `"whole":true`) {
			got = append(got, l.Key)
		}
	}
	if others := len(far.held("/orders/")) - 1; len(got) != len(keys) || others > 4 || !reached && others > 0 {
		t.Errorf("with write %d late, the day has %v, and %d other objects", skipped, got, others)
	}
	return reached
}

// Bug 947.
func TestALateDeletionTakesNoOtherWritesMark(t *testing.T) {
	simulate(t, func(t *testing.T) {
		far, b := newFarBucket(), newBooks(t)
		target := far.target()
		pass := func(key, method, delayed string) (land func()) {
			far.delays = func(r *http.Request, carryOut func()) bool {
				if land != nil || r.Method != method || !strings.HasSuffix(r.URL.Path, delayed) {
					return false
				}
				land = carryOut
				return true
			}
			b.end(1, key)
			b.today = 3
			must.Get(b.pass(target))
			return land
		}
		b.due = 1 // There is a retention, and nothing is due.
		deletion, write := pass("a", http.MethodDelete, ""), pass("b", http.MethodPut, daySuffix)
		deletion()
		b.due = b.now()
		pass("c", "", "")
		write()
		must.Get(b.pass(target))
		if must.Do(t, b.verify(target)); b.ledger.Order("c").Shrunk == nil {
			t.Error("nothing was at stake")
		}
	})
}
