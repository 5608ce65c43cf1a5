package follow_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// inBacklog makes a pass while the leader says that many orders wait, and returns how many views it has read.
func (r *bookRig) inBacklog() (views int) {
	r.spoil = func(_ int, q *chain.Query, _ *chain.Answer) {
		if views++; !q.Patient {
			r.t.Fatal("a read is in a hurry")
		}
	}
	r.untold.Backlog = true
	r.run(passTime)
	return views
}

func TestInABacklogAMoveIsReadNoFasterThanItsStopsCanBeChecked(t *testing.T) {
	r := newBookRig(t, 1, 20_000)
	r.run(15 * time.Second)
	r.price = 1
	views := 0
	for range 5 {
		views += r.inBacklog()
	}
	// Each pass reads 1,000 near ones and 500 hurried, and a sixth of the book falls due in a second.
	if most := 5*1500 + 20_000/6 + 500; views > most {
		t.Errorf("a second took %d views", views)
	}
	r.spoil = func(int, *chain.Query, *chain.Answer) {}
	r.allFireWithin(2 * time.Second)
}

func TestABacklogLeavesEachTriggerItsTurn(t *testing.T) {
	r := newBookRig(t, 1, 40_000)
	distant := r.rest(1000, 1)
	r.run(12 * time.Second)
	distant.loss = r.price
	for range 7 * time.Second / passTime { // The price falls on and on, so others are hurried all the time.
		r.price -= 5000
		distant.loss = r.price
		if r.inBacklog(); r.seen.Book.Oldest > 7*time.Second {
			t.Fatalf("the oldest reading is %v old", r.seen.Book.Oldest)
		}
	}
	if !distant.fired {
		t.Error("it has not fired")
	}
}
