package history

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"
)

const witnessFile = "witness.log"

// ReadWitness visits every arrival in the order logged. The arrival and its bytes are valid only during the visit.
func ReadWitness(dir string, visit func(*Arrival) error) error {
	file, err := os.Open(filepath.Join(dir, witnessFile))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()

	includable := map[common.Hash]int64{}
	end, err := scan(file, func(_ int64, payload []byte) error { return collectIncludables(payload, includable) })
	if err != nil {
		return err
	}
	var record witnessRecord
	_, err = scan(file, func(offset int64, payload []byte) error {
		if offset >= end {
			return nil // written since the first pass, so its times are not known
		}
		if _, err := record.UnmarshalMsg(payload); err != nil {
			return err
		}
		for i := range record.Arrivals {
			arrival := &record.Arrivals[i]
			arrival.IncludableAt = includable[arrival.Hash]
			if err := visit(arrival); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// ReadStays visits every stay in the order logged.
func ReadStays(dir string, visit func(Stay)) error {
	file, err := os.Open(filepath.Join(dir, witnessFile))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()

	var record witnessRecord
	_, err = scan(file, func(_ int64, payload []byte) error {
		_, err := record.UnmarshalMsg(payload)
		for _, stay := range record.Stays {
			visit(stay)
		}
		return err
	})
	return err
}

// collectIncludables decodes only the first field of a witnessRecord.
func collectIncludables(payload []byte, first map[common.Hash]int64) error {
	_, payload, err := msgp.ReadArrayHeaderBytes(payload)
	if err != nil {
		return err
	}
	count, payload, err := msgp.ReadArrayHeaderBytes(payload)
	for ; err == nil && count > 0; count-- {
		var event Includable
		payload, err = event.UnmarshalMsg(payload)
		if at, seen := first[event.Hash]; !seen || event.At < at {
			first[event.Hash] = event.At
		}
	}
	return err
}

// WitnessLog appends to the witness log. It is safe for concurrent use.
type WitnessLog struct {
	mu    sync.Mutex
	added witnessRecord

	flushing sync.Mutex
	writing  witnessRecord
	out      *appender
}

// OpenWitnessLog opens or creates the witness log in dir.
func OpenWitnessLog(dir string) (*WitnessLog, error) {
	out, err := openAppender(filepath.Join(dir, witnessFile), func(int64, []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	return &WitnessLog{out: out}, nil
}

// Add notes arrivals, transactions that have become includable and stays that have ended, for the next Flush. It never waits for the disk.
func (w *WitnessLog) Add(arrivals []Arrival, includables []Includable, stays ...Stay) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.added.Arrivals = append(w.added.Arrivals, arrivals...)
	w.added.Includables = append(w.added.Includables, includables...)
	w.added.Stays = append(w.added.Stays, stays...)
}

// Flush writes all that was added before it was called.
func (w *WitnessLog) Flush() error {
	w.flushing.Lock()
	defer w.flushing.Unlock()
	w.mu.Lock()
	w.writing, w.added = w.added, witnessRecord{w.writing.Includables[:0], w.writing.Arrivals[:0], w.writing.Stays[:0]}
	w.mu.Unlock()
	if len(w.writing.Arrivals)+len(w.writing.Includables)+len(w.writing.Stays) == 0 {
		return nil
	}
	_, err := w.out.append(w.writing.MarshalMsg)
	return err
}

// Close flushes and closes the file.
func (w *WitnessLog) Close() error { return errors.Join(w.Flush(), w.out.close()) }
