package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

const (
	// chunkSilence is how long a store may take over the next chunk of its log, once the others have had their turn.
	chunkSilence = 30 * time.Second
	// readTurn is how long the log is read before what has come is written. Another store then has its turn, and may be faster.
	readTurn = 5 * time.Second
	// oneEntry and allEntries are how many a fetch may want.
	oneEntry, allEntries = 1, math.MaxInt
)

var errTurnOver = errors.New("its turn is over")

// fetch returns entries from index from on. While any store is known to have more, it takes no other's word that there is none.
// Entries may come with an error, which says why there are no more. That is errCompacted only if no store gives what is due.
func (w *writer) fetch(ctx context.Context, generation, from uint64, want int) (entries []replica.Entry, _ error) {
	stores, enough := w.ranked(), 1
	if want > 1 && slices.ContainsFunc(stores, func(p polled) bool { return p.Commit > from }) {
		enough = 2
	}
	var failures []fetchFailure
	for _, store := range stores {
		w.mu.Lock()
		demoted, patience := w.survey.isDemoted(store.name), readTurn
		w.mu.Unlock()
		if demoted {
			patience = chunkSilence
		}
		got, err := w.fetchFrom(ctx, store.name, generation, from, want, patience)
		if err != nil && !errors.Is(err, errCompacted) {
			w.mu.Lock()
			w.survey.demote(store.name)
			w.mu.Unlock()
		}
		if len(got) >= enough {
			return got, err
		} else if len(got) > 0 {
			entries = got
		}
		if err != nil {
			failures = append(failures, fetchFailure{store, err, demoted})
		}
	}
	if len(failures) < len(stores) { // A store that has nothing more is no loss.
		due := from + uint64(len(entries))
		failures = slices.DeleteFunc(failures, func(f fetchFailure) bool { return f.Commit < due })
	}
	if len(failures) == 0 {
		return entries, nil
	}
	first := slices.MinFunc(failures, func(a, b fetchFailure) int { return cmp.Compare(a.precedence(), b.precedence()) })
	return entries, fmt.Errorf("%s: %w", first.name, first.err)
}

type fetchFailure struct {
	polled
	err error
	// lasting means that the store has failed before.
	lasting bool
}

// precedence gives a store that may have the entries a second try before a series is given up, and no third.
func (f fetchFailure) precedence() int {
	switch {
	case errors.Is(f.err, errCompacted):
		return 1
	case f.lasting:
		return 2
	}
	return 0
}

// fetchFrom keeps the entries that came before an error.
func (w *writer) fetchFrom(ctx context.Context, store string, generation, from uint64, want int, patience time.Duration) (entries []replica.Entry, _ error) {
	ctx, alarm := withAlarm(ctx, askTimeout)
	err := w.stores.ask(ctx, store, request{From: from, Progress: w.progress()}, func(a answer, rest io.Reader) error {
		switch {
		case a.Generation != generation:
			return errors.New("its generation has changed")
		case a.Compacted:
			return errCompacted
		}
		began := time.Now()
		for e, err := range entriesIn(alarm.watch(rest, patience), from) {
			if err != nil {
				return err
			}
			if entries = append(entries, e); len(entries) == want {
				break
			} else if len(entries) > 1 && time.Since(began) > readTurn {
				return errTurnOver
			}
		}
		return nil
	})
	return entries, alarm.stop(err)
}
