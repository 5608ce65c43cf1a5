package backup_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

var ordersPerDay = flag.Int("orders-per-day", 27_400, "the size of BenchmarkADaysBase's days")

// replica is a store's Pebble, with flushes of its own.
type replica struct {
	*pebble.DB
	dir        string
	flushEvery int
}

func (replica) Get([]byte) []byte        { return nil }
func (replica) GetAll([][]byte) [][]byte { return nil }

func (r replica) Scan(_, _ []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		it := must.Get(r.NewIter(nil))
		defer func() { _ = it.Close() }()
		for more := it.First(); more; {
			more = yield(it.Key(), it.Value()) && it.Next()
		}
	}
}

// year makes up orders with random keys and hashes. One in ten is a stop that rests for two weeks on average.
type year struct {
	*rand.ChaCha8
	stores []replica
	last   order.ID
	nonce  uint64
	ending map[int][]*order.Order
}

func (y *year) set(value []byte, key ...byte) {
	for _, r := range y.stores {
		_ = r.Set(key, value, pebble.NoSync)
	}
}

func (y *year) save(o *order.Order, endedAt order.Time) {
	if id := binary.AppendUvarint(nil, uint64(o.ID)); endedAt != 0 {
		var attempt order.Attempt
		_, _ = y.Read(attempt.Hash[:])
		_, _ = y.Read(attempt.Signature[:])
		y.nonce++
		o.State, o.EndedAt, o.Signer, o.Nonce = order.Confirmed, endedAt, common.Address{byte(y.nonce % 16)}, order.Nonce(y.nonce/16)
		o.Attempts, o.Inclusion = []order.Attempt{attempt}, &order.Inclusion{Hash: attempt.Hash, GasUsed: 52_000, Block: order.BlockRef{Number: y.nonce / 16}}
		y.set(id, binary.BigEndian.AppendUint64(append([]byte{'s'}, o.Signer[:]...), uint64(o.Nonce))...)
		if hour := order.Time(3600e6); endedAt/hour > o.AcceptedAt/hour+1 {
			id = binary.AppendUvarint(id, uint64(endedAt/hour))
		}
		y.set(id, append([]byte{'a'}, attempt.Hash[:]...)...)
	}
	y.set(must.Get(o.MarshalMsg(nil)), binary.BigEndian.AppendUint64([]byte{'o'}, uint64(o.ID))...)
}

func (y *year) trade(b *testing.B, day int) {
	const length = 24 * time.Hour
	random, dawn := rand.New(y), order.Time(1).Add(time.Duration(day)*length)
	for i := range *ordersPerDay {
		y.last++
		o := &order.Order{ID: y.last, State: order.Waiting, AcceptedAt: dawn.Add(length / time.Duration(*ordersPerDay) * time.Duration(i))}
		o.Spec = &order.Spec{Key: fmt.Sprintf("{%06d}%016x%016x", random.IntN(1e6), y.Uint64(), y.Uint64()), Call: order.Call{Data: make([]byte, 164)}}
		_, _ = y.Read(o.Spec.Call.Data[:40])
		y.set(binary.AppendUvarint(nil, uint64(o.ID)), append(binary.BigEndian.AppendUint16([]byte{'k'}, order.Bucket(o.Spec.Key)), o.Spec.Key...)...)
		if random.IntN(10) == 0 {
			end := day + int(14*random.ExpFloat64())
			y.ending[end] = append(y.ending[end], o)
			y.save(o, 0)
		} else {
			y.save(o, o.AcceptedAt.Add(3*time.Second))
		}
		for _, r := range y.stores {
			if int(y.last)%r.flushEvery == 0 {
				must.Do(b, r.Flush())
			}
		}
	}
	for _, o := range y.ending[day] {
		y.save(o, dawn.Add(length))
	}
	delete(y.ending, day)
}

// fileSizes is backup.PartSizes for the design that uploads the files which the target lacks.
func fileSizes(b *testing.B, r replica, known map[string]int) (added, whole int) {
	dir := r.dir + "-copy"
	must.Do(b, r.Flush())
	must.Do(b, r.Checkpoint(dir))
	for _, path := range must.Get(filepath.Glob(dir + "/*.sst")) {
		content := must.Get(os.ReadFile(path))
		id := fmt.Sprint(xxhash.Sum64(content))
		added, whole = added+len(content)-known[id], whole+len(content)
		known[id] = len(content)
	}
	must.Do(b, os.RemoveAll(dir))
	return added, whole
}

// BenchmarkADaysBase prints the share of a year's state that each of its last days uploads, by three designs. The last two
// bases come from another store. See journal/bases-in-parts.md.
func BenchmarkADaysBase(b *testing.B) {
	y := &year{ChaCha8: rand.NewChaCha8([32]byte{}), ending: map[int][]*order.Order{}}
	for _, flushes := range []int{4, 3} {
		dir := filepath.Join(b.TempDir(), "state")
		db := must.Get(pebble.Open(dir, store.PebbleOptions(slog.New(slog.DiscardHandler))))
		defer func() { must.Do(b, db.Close()) }()
		y.stores = append(y.stores, replica{db, dir, *ordersPerDay / flushes})
	}
	files, ranges, eras := map[string]int{}, map[string]int{}, map[string]int{}
	for day := range 365 {
		if y.trade(b, day); day < 357 {
			continue
		}
		source := y.stores[day/363]
		newFiles, allFiles := fileSizes(b, source, files)
		newRanges, allRanges, _ := backup.PartSizes(func(yield func(ledger.Row) bool) {
			ledger.Rows(source)(func(row ledger.Row) bool { return yield(ledger.Row{Key: row.Key, Value: row.Value}) })
		}, ranges)
		began := time.Now()
		newEras, allEras, parts := backup.PartSizes(ledger.Rows(source), eras)
		fmt.Printf("day %d, store %d: files %.1f%% of %d MB; ranges of keys %.1f%%; eras %.1f%% of %d MB in %d parts, in %.1f s\n", day+1, day/363+1,
			percent(newFiles, allFiles), allFiles/1e6, percent(newRanges, allRanges), percent(newEras, allEras), allEras/1e6, parts, time.Since(began).Seconds())
	}
}

func percent(part, whole int) float64 { return 100 * float64(part) / float64(whole) }
