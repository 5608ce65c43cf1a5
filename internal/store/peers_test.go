package store

import (
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/version"
)

// peerOfVersion returns a store's end of a connection from an executor whose build has that version.
func peerOfVersion(t *testing.T, newest uint8) *peer {
	authority, self := must.Get(pki.NewAuthority("test")), pki.Identity{Name: "store-1", Role: pki.Store}
	ours := must.Get(pki.TLS(authority.Cert, must.Get(pki.Issue(authority, self))))
	theirs := must.Get(pki.TLS(authority.Cert, must.Get(pki.Issue(authority, pki.Identity{Name: "executor-1", Role: pki.Executor}))))
	link.Offer(ours, "test", version.Oldest, version.Newest)
	link.Offer(theirs, "test", version.Oldest, newest)
	listener, accepted := must.Get(net.Listen("tcp", "127.0.0.1:0")), make(chan *link.Conn)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	hold := func(conn *link.Conn) { _, _, _ = conn.Receive() }
	running.Go(func() {
		link.Serve(t.Context(), slog.New(slog.DiscardHandler), listener, ours, func(conn *link.Conn) { accepted <- conn; hold(conn) })
	})
	far := must.Get(link.Dial(t.Context(), theirs, listener.Addr().String(), self))
	running.Go(func() { hold(far) })
	return &peer{Conn: <-accepted}
}

func dropped(p *peer) bool {
	select {
	case <-p.Closed():
		return true
	default:
		return false
	}
}

func TestAnOldBuildIsDroppedHoweverAStoreLearnsTheVersion(t *testing.T) {
	raise := func(s *store) {
		must.Do(t, s.Apply([]replica.Entry{{Index: 1, Data: ledger.Encode(&ledger.Command{Time: 1, Ops: []ledger.Op{{Raise: version.Newest}}})}}))
	}
	for name, learn := range map[string]func(s *store, join func()){
		"from the log":       func(s *store, join func()) { join(); raise(s) },
		"while it is let in": func(s *store, join func()) { raise(s); join() },
		"from a snapshot": func(s *store, join func()) {
			raised, dir := withKeys(t), t.TempDir()+"/snapshot"
			raise(raised)
			join()
			must.Do(t, s.Restore(dir, must.Get(raised.Checkpoint(dir))))
		},
	} {
		s, old, current := withKeys(t), peerOfVersion(t, version.Newest-1), peerOfVersion(t, version.Newest)
		if learn(s, func() { s.join(old); s.join(current) }); !dropped(old) || dropped(current) {
			t.Errorf("%s: the old build was dropped: %t; the current one: %t", name, dropped(old), dropped(current))
		}
	}
}
