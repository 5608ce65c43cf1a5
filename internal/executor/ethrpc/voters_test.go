package ethrpc

import (
	"log/slog"
	"slices"
	"testing"
)

func TestAPublicHostHasOneVote(t *testing.T) {
	const a, b = "https://a.example/1", "https://b.example/1"
	for _, c := range []struct {
		urls         []string
		minEndpoints int
		voters       []int
	}{
		{[]string{a, "wss://a.example/1", b}, 0, []int{0, 2}},
		{[]string{b, a, "https://A.example.:8443/2"}, 0, []int{0, 1}},
		{[]string{a, "https://a.example/2", "wss://a.example/3"}, 0, []int{0}},
		{[]string{a, "https://a.example/2"}, 1, []int{0}},
		{[]string{a, "https://a.example/2"}, 2, []int{0}},
		{[]string{"http://127.0.0.1:1", "http://127.0.0.1:2", b}, 0, []int{0, 1, 2}},
	} {
		profile := profileOf(1)
		profile.MinEndpoints = c.minEndpoints
		client := New(profile, c.urls[:2], slog.New(slog.DiscardHandler), nil, nil) // It is never run.
		client.Reconfigure(profile, c.urls)
		var voters []int
		for _, e := range client.remotes {
			voters = append(voters, e.Place)
		}
		if !slices.Equal(voters, c.voters) || len(voters) < len(c.urls) && len(client.listing) == 0 {
			t.Errorf("of %v, %v vote, with the warnings %v", c.urls, voters, client.listing)
		}
		if sole := len(c.voters) == 1 && c.minEndpoints < 2; client.Sole() != sole {
			t.Errorf("%v with min_endpoints %d: a sole endpoint is %t", c.urls, c.minEndpoints, client.Sole())
		}
	}
}
