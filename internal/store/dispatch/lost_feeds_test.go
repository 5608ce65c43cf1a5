package dispatch

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bugs 250 and 278. A capital letter is an unreadable trigger of that feed.
func TestAFeedIsLostThoughSomeTriggersAreNotYetRead(t *testing.T) {
	for triggers, want := range map[string][]string{"A": {"a"}, "AAa": {"a"}, "Aaa": nil, "Ab": {""}, "ABc": {""}, "AB": {"a", "b"}} {
		var probes []order.Probe
		for _, letter := range []byte(triggers) {
			probes = append(probes, order.Probe{Data: []byte{letter}, Append: &order.Feed{Source: "prices", ID: string(letter | ' ')}})
		}
		var got []string
		for _, feed := range new(blindness).lostFeeds(probes, func(p *order.Probe) bool { return p.Data[0] < 'a' }, true) {
			got = append(got, feed.ID)
		}
		if slices.Sort(got); !slices.Equal(slices.Compact(got), want) {
			t.Errorf("%s: got %q", triggers, got)
		}
	}
}
