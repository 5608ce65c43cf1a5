package load

import (
	"context"
	"math"

	"github.com/kestrel-perps/kestrel/client"
)

const (
	// Entry is followed at once by its bracket: an Exit, and a Far take-profit.
	Entry Kind = "entry"
	// Exit is a stop-loss whose trigger is already true, so that it waits only for its Entry.
	Exit Kind = "exit"
)

func (s *story) enter(ctx context.Context) {
	as := func(kind Kind) *client.Request {
		s.kind = kind
		return s.begin("")
	}
	entry, stop, profit := as(Entry), as(Exit), as(Far)
	above := s.between(1.1, 1.2)
	stop.After, stop.OCO, stop.Trigger = entry.Key, "exits", new(s.price(client.Lte, above))
	profit.After, profit.OCO, profit.Trigger = entry.Key, "exits", new(s.price(client.Gte, above))
	stop.Preconditions[1].Value = client.Int(math.MinInt64) // The entry may spend all the trader's cash.
	s.g.submit(ctx, entry)
	s.submitAtOnce(ctx, stop, profit)
}
