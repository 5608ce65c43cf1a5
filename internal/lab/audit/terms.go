package audit

import (
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
)

// firstTerm is that of a new shard's first leader.
const firstTerm = 2

// term is one leader's time in a shard, as far as statuses have shown it: it had begun by Begun, and was not over at Lasted.
type term struct {
	Shard  int    `json:"shard"`
	Number uint64 `json:"number"`
	Begun  int64  `json:"begun"`
	Lasted int64  `json:"lasted"`
}

func (r *Record) observeStatus(e entry, t *client.Try) {
	var status struct {
		Shards []client.Shard `json:"shards"`
	}
	if e.Status != http.StatusOK || json.Unmarshal(t.Reply, &status) != nil {
		return
	}
	r.update(func(n *run) {
		n.Terms = slices.Clone(n.Terms) // Snapshots share it.
		for _, s := range status.Shards {
			switch i := slices.IndexFunc(n.Terms, func(seen term) bool { return seen.Shard == s.Shard && seen.Number == s.Term }); {
			case s.Leader == "":
			case i < 0:
				n.Terms = append(n.Terms, term{s.Shard, s.Term, e.End, e.Start})
			default:
				n.Terms[i].Begun, n.Terms[i].Lasted = min(n.Terms[i].Begun, e.End), max(n.Terms[i].Lasted, e.Start)
			}
		}
	})
}

// electionsBetween returns the most elections that a shard can have had within a span.
func (n *run) electionsBetween(from, until int64) (most int) {
	before, after := map[int]uint64{}, map[int]uint64{}
	for _, t := range n.Terms {
		if t.Begun <= from {
			before[t.Shard] = max(before[t.Shard], t.Number)
		}
		if lowest, ok := after[t.Shard]; t.Lasted >= until && (!ok || t.Number < lowest) {
			after[t.Shard] = t.Number
		}
	}
	for shard, number := range after {
		most = max(most, int(number)-int(max(before[shard], firstTerm)))
	}
	return most
}

// Elections returns the most that any shard has had since its first.
func Elections(status *client.Status) (most int) {
	for _, s := range status.Shards {
		most = max(most, int(s.Term)-firstTerm)
	}
	return most
}
