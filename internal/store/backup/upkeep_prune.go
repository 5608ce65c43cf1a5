package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// prune deletes a base before its list. The next inspection then finds which parts that has left unnamed.
func (u *upkeep) prune(ctx context.Context, found *catalog, stock *stock, expired []string) error {
	for _, name := range slices.Clone(expired) {
		if o, _ := parseObject(u.shelf.prefix, Stored{Name: name}); o.list != "" {
			expired = append(expired, u.shelf.lists+o.list)
		}
	}
	err := u.sweep(ctx, stock, found)
	if err == nil {
		err = u.delete(ctx, append(expired, stock.expired(found)...))
	}
	if err != nil {
		err = fmt.Errorf("pruning the target: %w", err)
	}
	u.note(&u.pruning, err)
	return err
}

// pruneOthers makes room for a series that has no base yet, or has yet to begin, in which case current is nil. It leaves that series
// alone, and keeps first the bases of the one that the stores would be restored from.
func (u *upkeep) pruneOthers(ctx context.Context, current *series) error {
	stores := u.ranked()
	if len(stores) == 0 || time.Now().Before(u.listAt) {
		return nil
	}
	found, stock, err := u.list(ctx)
	if err != nil {
		return err
	}
	var former seriesID
	for _, s := range found.series {
		ours := s.generation == stores[0].Generation || s.number == stores[0].Origin.Series
		if ours && len(s.bases) > 0 && (current == nil || s.seriesID != current.seriesID) {
			former = s.seriesID
		}
	}
	expired := found.expired(u.keep(), former)
	if current != nil {
		expired = slices.DeleteFunc(expired, func(name string) bool { return strings.Contains(name, current.String()) })
	}
	return u.prune(ctx, found, stock, expired)
}

// refusedAt has objects age as if the log that the target refuses had been written, since only their going may make room for it.
func (u *upkeep) refusedAt() time.Time {
	u.mu.Lock()
	unwritten := u.unwritten
	u.mu.Unlock()
	if !unwritten {
		return time.Time{}
	}
	// The target's word may be a gateway's, and a deletion cannot be undone. So the host must agree that it is that late.
	return slices.MinFunc([]time.Time{u.shelf.Clock(), time.Now()}, time.Time.Compare)
}

func (u *upkeep) delete(ctx context.Context, names []string) error {
	for _, name := range names {
		deleting, cancel := context.WithTimeout(ctx, deleteTimeout)
		err := u.shelf.Delete(deleting, name)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
