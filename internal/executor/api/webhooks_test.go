package api

import (
	"bufio"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestAFailedPostRepeatsNothingOfItsReceiver(t *testing.T) {
	const secret = "q7w6e5r4t3y2u1"
	for _, reply := range []string{
		"POST /" + secret + " HTTP/1.1\r\n\r\n",
		"HTTP/1.1 308 Moved\r\nLocation: http://127.0.0.1:%PORT%/" + secret + "\r\nContent-Length: 0\r\n\r\n",
		"HTTP/1.1 200 OK\r\nContent-Length: " + secret + "\r\n\r\n",
	} {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		go func() {
			conn := must.Get(listener.Accept())
			_, _ = http.ReadRequest(bufio.NewReader(conn))
			_, _ = conn.Write([]byte(reply))
			_, _ = conn.Close(), listener.Close()
		}()
		c := courier{Webhook: config.Webhook{URL: "http://" + listener.Addr().String() + "/" + secret}, web: newWebhookClient()}
		if err := c.post(t.Context(), letter{}).err; err == nil || strings.Contains(err.Error(), secret) {
			t.Errorf("got %v", err)
		}
	}
}

// posted returns the ID of each message that a courier sends for the events after a number, by key.
func posted(after uint64, events ...order.Event) map[string]string {
	ids := map[string]string{}
	hook := config.Webhook{States: []order.State{order.Included, order.Confirmed, order.Failed}}
	for _, l := range (&courier{Webhook: hook, cluster: "test", shard: &storeclient.Shard{}}).letters(after, events) {
		ids[l.key] = l.id
	}
	return ids
}

func TestAnEndThatComesAgainAfterARestoreHasTheSameID(t *testing.T) {
	event := func(key string, state order.State, successor string) order.Event {
		return order.Event{Key: key, State: state, Successor: successor, At: 1, Owner: order.OfClient}
	}
	fill := event("k", order.Confirmed, "")
	for name, c := range map[string]struct {
		before, after order.Event
		same          bool
	}{
		"a fill":                               {fill, fill, true},
		"a successor's fill, adopted":          {event("k/1", order.Confirmed, ""), fill, true},
		"a failure":                            {event("k", order.Failed, ""), event("k", order.Failed, ""), true},
		"another key's fill":                   {event("j", order.Confirmed, ""), fill, false},
		"a failure that is adopted":            {event("k", order.Failed, ""), fill, false},
		"a failure that now has no successor":  {event("k", order.Failed, "k/1"), event("k", order.Failed, ""), false},
		"two failures with successors":         {event("k", order.Failed, "k/1"), event("k/1", order.Failed, "k/2"), false},
		"an inclusion, which a reorg can undo": {event("k", order.Included, ""), event("k", order.Included, ""), false},
	} {
		if before, after := posted(7, c.before)[c.before.Key], posted(1<<40, c.after)[c.after.Key]; (before == after) != c.same {
			t.Errorf("%s: %s, and then %s", name, before, after)
		}
	}
}

func TestAnEventOfVersion4KeepsTheIDThatItsBuildGivesIt(t *testing.T) {
	if got := posted(7, order.Event{Key: "k", State: order.Confirmed, At: 1})["k"]; got != "evt_"+(cursor{0, 8}).encode("test") {
		t.Errorf("got %s", got)
	}
}

func TestOnlyAFencesOwnEventsAreLeftOut(t *testing.T) {
	clients, fences := order.FenceKey(common.Hash{}, 0), order.FenceKey(common.Hash{}, 1)
	for _, owners := range [][2]order.Owner{{order.OfClient, order.OfFence}, {}} {
		got := posted(0, order.Event{Key: clients, State: order.Confirmed, At: 1, Owner: owners[0]},
			order.Event{Key: fences, State: order.Failed, Reason: order.Fenced, At: 1, Owner: owners[1]})
		if len(got) != 1 || got[clients] == "" {
			t.Errorf("with the owners %v, got %v", owners, got)
		}
	}
}
