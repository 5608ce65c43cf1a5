package store

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/node/tcp"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// hearingPeriod lets each witness dial several times.
const hearingPeriod = 1500 * time.Millisecond

// AskWitnessed is HearWitnesses for an operator, while a shard's stores run. Its leader knows what the witnesses remember.
func AskWitnessed(ctx context.Context, operator *config.Node, shard int) backup.Witnessed {
	stores := storeclient.New(operator, nil)
	var connected sync.WaitGroup
	defer connected.Wait()
	ctx, cancel := context.WithTimeout(ctx, hearingPeriod)
	defer cancel()
	connected.Go(func() { stores.Run(ctx) })
	// This is the one question that a store takes from an operator, and it changes nothing.
	reply, _, err := stores.Shards[shard].Do(ctx, wire.Request{Upgrade: &wire.Upgrade{DryRun: true}})
	if err != nil || reply.Overview == nil || reply.Overview.BackedUp.Index == 0 {
		return backup.Witnessed{}
	}
	return backup.Witnessed{LogPlace: reply.Overview.BackedUp, By: reply.Overview.Leader}
}

// HearWitnesses returns the furthest that any witness knows a stopped store's shard to have been backed up. A target alone cannot show
// that its newest objects are gone. Witnesses keep dialling every store, and begin with their last commit, so this only listens in its place.
func HearWitnesses(ctx context.Context, node *config.Node) (furthest backup.Witnessed) {
	self := node.Cluster.Store(node.Name)
	ctx, cancel := context.WithTimeout(ctx, hearingPeriod)
	defer cancel()
	listener, err := tcp.Listen(ctx, self.Listen)
	if err != nil {
		node.Log.Warn("no witness can be heard", "error", err)
		return furthest
	}
	var mu sync.Mutex
	link.Serve(ctx, node.Log, listener, node.TLS, func(conn *link.Conn) {
		if conn.Peer.Role != pki.Signer && conn.Peer.Role != pki.Executor {
			return
		}
		conn.ReceiveMessages(func(m *wire.Message) {
			mu.Lock()
			defer mu.Unlock()
			if c := m.Commit; c != nil && c.BackedUp.Index != 0 && furthest.Before(c.BackedUp) && notaryOf(node, self.Shard).Verify(c) == nil {
				furthest = backup.Witnessed{LogPlace: c.BackedUp, By: conn.Peer.Name}
			}
		})
	})
	return furthest
}
