package ethrpc

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// paceSample is how many blocks show a chain's block time.
const paceSample = 1000

// tryPace holds the block time that the newest blocks show against the configured one. It returns the one to go by, and no
// finding if they show none.
func (c *Client) tryPace(ctx context.Context, remotes []*remote, head chain.Head) (time.Duration, []Finding) {
	profile := c.profile()
	first := max(head.Number, paceSample+1) - paceSample // A genesis block may have any date.
	for _, e := range remotes {
		earlier, err := c.outlines(ctx, e, first, 1)
		if err != nil || len(earlier) == 0 || first >= head.Number || earlier[0].Time > head.Time {
			continue
		}
		pace := profile.Pace(head.Number-first, head.Time-earlier[0].Time).Round(time.Millisecond)
		if pace == 0 {
			break
		}
		shown := fmt.Sprint("blocks come every ", pace)
		wrong := fmt.Sprintf("%s, and the preset or block_time says %s; set block_time", shown, profile.BlockTime)
		return pace, []Finding{graded("block time", chain.SamePace(pace, profile.BlockTime), Costs, shown, wrong)}
	}
	return profile.BlockTime, nil
}
