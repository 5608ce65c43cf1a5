package backup

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// filesPerPass bounds the scratch space of a first pass over a long past.
const filesPerPass = 32

// dayFile names one of the archive's files, as in "orders/2027-01-10".
type dayFile string

const ordersFolder, carriersFolder = "orders/", "carriers/"

func fileOf(at order.Time, carrier bool) dayFile {
	day := at.Std().UTC().Format(time.DateOnly)
	if carrier {
		return dayFile(carriersFolder + day)
	}
	return dayFile(ordersFolder + day)
}

func (f dayFile) day() string { return string(f[len(f)-len(time.DateOnly):]) }

// dayRequest says what the archive holds.
type dayRequest struct {
	// Digests has the store's digest of each file when that was last written, or zero.
	Digests map[dayFile]uint64
	// Again are wanted even if they have not changed.
	Again []dayFile
	// Due is the time before which ended orders are to shrink, or zero. Their files are wanted too, from the day DueFrom on.
	Due     order.Time
	DueFrom string `json:",omitempty"`
}

// dayOffer follows the answer. After it come the rows of its files, in no order.
type dayOffer struct {
	Digests map[dayFile]uint64
	// More means that other files are due too.
	More bool
	// DueNext, unless empty, is the first day of the files with orders to shrink that were left out.
	DueNext string `json:",omitempty"`
	// Shrunk counts, for every file, the lines that the store could not send again.
	Shrunk map[dayFile]int
}

// offerDays finds the files whose rows have changed. The oldest go first, so that an order which has ended anew leaves
// its old file before it enters the new one.
func offerDays(view ledger.Disk, r *dayRequest, generation uint64, pace func(bytes int) error) (*dayOffer, error) {
	digests, due, mayShrink := map[dayFile]uint64{}, map[dayFile]bool{}, ledger.MayShrink(view, r.Due)
	for row := range ledger.AllEnded(view) {
		file := fileOf(row.At, row.Carrier)
		if digests[file] += xxhash.Sum64(row.Row); row.At < r.Due && !due[file] && file.day() >= r.DueFrom {
			o := new(order.Order)
			if _, err := o.UnmarshalMsg(row.Row); err != nil {
				return nil, err
			}
			if mayShrink(o) {
				due[file] = true
			}
		}
		if err := pace(len(row.Row)); err != nil {
			return nil, err
		}
	}
	for file := range r.Digests {
		if digests[file] == 0 { // No row shows whether a restore has taken its orders away.
			digests[file] = generation
		}
	}
	changed := slices.DeleteFunc(slices.Collect(maps.Keys(digests)), func(f dayFile) bool { return digests[f] == r.Digests[f] })
	offer := &dayOffer{Digests: map[dayFile]uint64{}, More: len(changed) > filesPerPass, Shrunk: shrunkIn(view)}
	shrinking := oldestFirst(slices.Collect(maps.Keys(due)))
	if len(shrinking) > filesPerPass { // The leader may refuse the oldest for ever, so the others must get their turn.
		shrinking, offer.DueNext = shrinking[:filesPerPass], shrinking[filesPerPass].day()
	}
	waits := func(f dayFile) bool { return offer.More && f.day() >= changed[filesPerPass].day() }
	for _, files := range [][]dayFile{oldestFirst(changed), r.Again, shrinking} {
		for _, file := range files {
			if !waits(file) {
				offer.Digests[file] = digests[file]
			}
		}
	}
	return offer, nil
}

func shrunkIn(view ledger.Disk) map[dayFile]int {
	shrunk := map[dayFile]int{}
	for _, day := range ledger.ShrunkDays(view) {
		shrunk[fileOf(day.Dawn, day.Carriers)] = day.Count
	}
	return shrunk
}

func sendDays(out *bufio.Writer, view ledger.Disk, r *dayRequest, generation uint64, pace func(bytes int) error) error {
	offer, err := offerDays(view, r, generation, pace)
	if err != nil {
		return err
	}
	text, _ := json.Marshal(offer) // Numbers always encode.
	if _, err := out.Write(appendField(nil, text)); err != nil || len(offer.Digests) == 0 {
		return err
	}
	var buf []byte
	for row := range ledger.AllEnded(view) {
		if _, wanted := offer.Digests[fileOf(row.At, row.Carrier)]; wanted {
			buf = appendField(buf[:0], row.Row)
			_, err = out.Write(buf)
		}
		if err := errors.Join(err, pace(len(row.Row))); err != nil {
			return err
		}
	}
	return nil
}

func (s *Source) sendArchive(ctx context.Context, conn *link.Conn, out *bufio.Writer, r *dayRequest, a answer, store Store, scratch string) error {
	if !s.archiving.TryLock() {
		a.Problem = "it is serving another backup's archive"
		return sendJSON(conn, kindAnswer, a)
	}
	defer s.archiving.Unlock()
	defer func() { _ = os.RemoveAll(scratch) }() // The store clears what is left when it starts.
	if _, err := store.Checkpoint(scratch); err != nil {
		a.Problem = err.Error()
		return sendJSON(conn, kindAnswer, a)
	}
	return store.View(scratch, func(view ledger.Disk) error {
		a.Archives = ledger.VersionOf(view) >= archiveFrom
		if err := sendJSON(conn, kindAnswer, a); err != nil || !a.Archives {
			return err
		}
		return sendDays(out, view, r, a.Generation, scanPace(ctx, conn))
	})
}
