package api

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A chain has these causes of ill health beside those of one shard.
const (
	shardsDiffer wire.Health = "shards_differ"
	shardUnknown wire.Health = "unknown"
	// partly goes before a mode that stops all the lanes of only some shards.
	partly = "partly_"
)

// shardViews has each shard's view of one chain, or nil. It never shows one shard's state as that of them all.
type shardViews []*wire.ChainView

func isMode(health wire.Health) bool { return health == wire.Paused || health == wire.Draining }

// limits returns the strictest mode and ceilings that every shard is known to keep.
func (views shardViews) limits() (order.Mode, order.Ceilings) {
	if slices.Contains(views, nil) {
		return order.Active, order.Ceilings{}
	}
	looser := func(a, b uint64) uint64 {
		if a == 0 || b == 0 {
			return 0
		}
		return max(a, b)
	}
	mode, ceilings := views[0].Chain.Mode, views[0].Chain.Ceilings
	for _, view := range views {
		mode = min(mode, view.Chain.Mode)
		ceilings = order.Ceilings{Call: looser(ceilings.Call, view.Chain.Ceilings.Call), Noop: looser(ceilings.Noop, view.Chain.Ceilings.Noop)}
	}
	return max(mode, order.Active), ceilings
}

// modes returns nil if all shards have the same.
func (views shardViews) modes() []string {
	return views.unlessAlike(func(c *order.Chain) string { return max(c.Mode, order.Active).String() })
}

func (views shardViews) unlessAlike(describe func(*order.Chain) string) []string {
	texts := slices.Repeat([]string{string(shardUnknown)}, len(views))
	for shard, view := range views {
		if view != nil {
			texts[shard] = describe(&view.Chain)
		}
	}
	if slices.Min(texts) == slices.Max(texts) {
		return nil
	}
	return texts
}

func describeSettings(c *order.Chain) string {
	text := max(c.Mode, order.Active).String()
	if c.Ceilings.Call != 0 {
		text += ", fee ceiling " + order.Gwei(c.Ceilings.Call)
	}
	if c.Ceilings.Noop != 0 {
		text += ", no-op fee ceiling " + order.Gwei(c.Ceilings.Noop)
	}
	return text
}

// diagnose says how much of the chain has the worst health that any shard reports.
func (views shardViews) diagnose(worst wire.Health, halt string) client.Diagnosis {
	alike := 0
	for _, view := range views {
		if view != nil && view.Health == worst {
			alike++
		}
	}
	settings, whole := views.unlessAlike(describeSettings), diagnose(worst, halt)
	switch chosen := worst == wire.Healthy || isMode(worst); {
	case chosen && slices.Contains(views, nil):
		return diagnose(shardUnknown, "")
	case chosen && settings != nil:
		for shard := range settings {
			settings[shard] = fmt.Sprintf("shard %d: %s", shard, settings[shard])
		}
		return diagnose(shardsDiffer, strings.Join(settings, "; "))
	case alike > 0 && alike < len(views):
		whole.Why += fmt.Sprintf(" Only %d of %d shards report this, and the others may be trading.", alike, len(views))
		if chosen {
			whole.Health = partly + whole.Health
		}
	}
	return whole
}
