// Package warning keeps the faults that a node has noticed and that still stand.
package warning

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Board holds standing warnings by topic. It is safe for concurrent use. A nil Board discards them.
type Board struct {
	log    *slog.Logger
	mu     sync.Mutex
	topics map[string][]wire.Warning
}

// NewBoard returns a board that logs each warning when it is raised and when it ends. log may be nil.
func NewBoard(log *slog.Logger) *Board {
	return &Board{log: cmp.Or(log, slog.New(slog.DiscardHandler)), topics: map[string][]wire.Warning{}}
}

// Set replaces the warnings of a topic, which is any name that one caller uses. With none, it clears them.
func (b *Board) Set(topic string, warnings ...wire.Warning) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	former := b.topics[topic]
	for _, w := range warnings {
		if !slices.ContainsFunc(former, w.Alike) {
			b.log.Warn(w.Detail, "warning", w.Kind, "about", w.Node, "chain", w.ChainID)
		}
	}
	for _, w := range former {
		if !slices.ContainsFunc(warnings, w.Alike) {
			b.log.Info("a warning has ended", "warning", w.Kind, "about", w.Node, "chain", w.ChainID)
		}
	}
	b.topics[topic] = slices.Clone(warnings)
	if len(warnings) == 0 {
		delete(b.topics, topic)
	}
}

// List returns the standing warnings, sorted.
func (b *Board) List() (all []wire.Warning) {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, warnings := range b.topics {
		all = append(all, warnings...)
	}
	return Sorted(all)
}

// Sorted sorts warnings in place, and drops repeats.
func Sorted(warnings []wire.Warning) []wire.Warning {
	slices.SortFunc(warnings, func(a, b wire.Warning) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Node, b.Node), cmp.Compare(a.ChainID, b.ChainID), cmp.Compare(a.Detail, b.Detail))
	})
	return slices.Compact(warnings)
}
