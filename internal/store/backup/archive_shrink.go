package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

const (
	// shrunkPerRequest is a second's work on a quiet shard.
	shrunkPerRequest = 4096
	// shrinkingPerPass lets the archive go on while a long past shrinks.
	shrinkingPerPass = passPatience / 2
)

var errPassOver = errors.New("the pass has had its time")

var errNoIndex = errors.New("orders have shrunk, and the archive that holds them is not here: mount it or copy it here, or to do without it, write {} to ")

// isDue reports whether the archiver asks for an ended order to shrink. due is zero without retention.
func isDue(o *order.Order, due order.Time) bool { return o.EndedAt < due && ledger.IsShrinkable(o) }

// shrink has the leader shrink the orders of a file that has just been written, or read back and found whole.
func (a *archiver) shrink(ctx context.Context, shelf Shelf, d *draft, size int64, until time.Time) (count int, _ error) {
	notes, err := d.readNotes()
	if err != nil {
		return 0, err
	}
	var orders []ledger.Archived
	for _, n := range notes {
		if n.Due {
			orders = append(orders, n.Archived)
		}
	}
	if len(orders) == 0 {
		return 0, nil
	}
	if err := shelf.keepSpare(ctx, d); err != nil {
		return 0, err
	}
	for some := range slices.Chunk(orders, shrunkPerRequest) {
		if time.Now().After(until) {
			return count, errPassOver
		}
		stores := a.ranked()
		i := slices.IndexFunc(stores, func(p polled) bool { return p.Leading })
		if i < 0 {
			return count, errors.New("no store that answers leads the shard")
		}
		if err := shelf.expectSize(ctx, shelf.nameOf(d.file), size); err != nil {
			return count, err
		}
		if err := a.askOf(ctx, stores[i], request{Shrink: some}, func(said answer, _ io.Reader) error { count += said.Shrunk; return nil }); err != nil {
			return count, err
		}
	}
	return count, nil
}
