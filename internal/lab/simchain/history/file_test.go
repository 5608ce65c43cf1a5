package history

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// extend opens the log in dir, adds a block to its head, and returns that block's number and offset.
func extend(t *testing.T, dir string) (uint64, int64) {
	t.Helper()
	log, index, err := OpenBlockLog(dir)
	must.Do(t, err)
	n := len(index.Canonical)
	offsets, err := log.Append(&Block{Header: Header{Number: uint64(n), Hash: common.Hash{byte(n + 1)}, Parent: common.Hash{byte(n)}}})
	must.Do(t, errors.Join(err, log.Close()))
	return uint64(n), offsets[0]
}

func TestCutShortIsDroppedButDamageIsAnError(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, blocksFile)
	extend(t, dir)
	_, second := extend(t, dir)
	whole, err := os.ReadFile(path)
	must.Do(t, err)

	for size := int(second); size < len(whole); size += 7 {
		must.Do(t, os.WriteFile(path, whole[:size], 0o600))
		if number, offset := extend(t, dir); number != 1 || offset != second {
			t.Fatalf("cut to %d bytes, the log went on with block %d at %d", size, number, offset)
		}
	}
	for i := range whole {
		whole[i] ^= 0x80
		must.Do(t, os.WriteFile(path, whole, 0o600))
		if _, _, err := OpenBlockLog(dir); !errors.Is(err, errDamaged) {
			t.Fatalf("with byte %d changed: %v", i, err)
		}
		whole[i] ^= 0x80
	}
}

func TestEveryArrivalGetsTheFirstIncludableTime(t *testing.T) {
	dir, tx := t.TempDir(), Tx{Hash: common.Hash{1}}
	for _, at := range []int64{20, 30} {
		log, err := OpenWitnessLog(dir)
		must.Do(t, err)
		log.Add([]Arrival{{Tx: tx}, {Verdict: Malformed}}, nil)
		must.Do(t, log.Flush())
		log.Add(nil, []Includable{{tx.Hash, at}})
		must.Do(t, log.Close())
	}
	var times []int64
	must.Do(t, ReadWitness(dir, func(a *Arrival) error {
		times = append(times, a.IncludableAt)
		return nil
	}))
	if len(times) != 4 || [4]int64(times) != [4]int64{20, 0, 20, 0} {
		t.Fatalf("got %v", times)
	}
}
