package audit

import (
	"cmp"
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// Collect reads the logs of up to logSamples orders, for up to logPatience. Each costs the cluster a call of its endpoints.
const (
	logSamples  = 64
	logPatience = 3 * time.Second
)

// collectLogs takes one confirmed order from each shard of the record: the one that shared its transaction with the most others.
func (r *Record) collectLogs(ctx context.Context, c *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, logPatience)
	defer cancel()
	for i, read := 0, 0; i < len(r.shards) && read < logSamples && ctx.Err() == nil; i++ {
		key, most := "", uint64(0)
		if err := r.shards[i].visit(func(e *entry) {
			if v := e.View; v != nil && v.State == confirmed && len(v.Attempts) > 0 && len(v.Members) == 0 {
				if size := cmp.Or(v.Seat, new(seat)).Size; size >= most {
					key, most = e.Key, size
				}
			}
		}); err != nil {
			return err
		}
		if key != "" {
			_, _ = c.OrderWithLogs(ctx, key) // Endpoints may be down. The report counts the replies that showed logs.
			read++
		}
	}
	return nil
}

// checkLogs checks that a confirmed order showed the logs of its own call, all of them and no others.
func (j *judge) checkLogs(s *story) {
	for _, e := range s.replies {
		v := e.View
		if v == nil || v.Logs == 0 || v.State != confirmed || j.chains[v.ChainID] == nil || j.chains[v.ChainID].lanes[v.Signer] == nil {
			continue
		}
		// Other rules object if the chain has no such receipt or member.
		r, mined := j.chains[v.ChainID].receipt(v.Signer, v.Nonce)
		if place := cmp.Or(v.Seat, new(seat)).Place; mined && r.hash == v.TxHash && place < uint64(len(r.logs)) {
			if j.Logs++; r.logs[place] != v.Logs {
				j.violate(wrongLogs, s.key, "those shown at %s are not what its call logged in %s", clock(e.End), r.hash)
			}
		}
	}
}

// digestCalls splits a carrier's logs at the guard's records, each of which follows its call's logs.
func digestCalls(r *history.Receipt) (digests []uint64) {
	if !carried.IsCarrier(r.Data()) {
		return []uint64{digestLogs(r.Logs)}
	}
	first := 0
	for i, log := range r.Logs {
		if log.Address != r.To || len(log.Topics) > 0 {
			continue
		}
		if record, err := carried.DecodeRecord(log.Data); err == nil && !record.OfUpdate {
			digests = append(digests, digestLogs(r.Logs[first:i]))
		}
		first = i + 1
	}
	return digests
}

func digestShown(shown []client.Log) uint64 {
	if shown == nil {
		return 0
	}
	logs := make([]history.Log, len(shown))
	for i, log := range shown {
		logs[i] = history.Log{Address: log.Address, Topics: log.Topics, Data: log.Data}
	}
	return digestLogs(logs)
}

// digestLogs is never 0.
func digestLogs(logs []history.Log) uint64 {
	packed := make([]byte, 0, 512)
	for i := range logs {
		packed, _ = logs[i].MarshalMsg(packed) // Every field has an encoding.
	}
	return cmp.Or(xxhash.Sum64(packed), 1)
}
