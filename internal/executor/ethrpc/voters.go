package ethrpc

import (
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// Votes returns how many endpoints a list of URLs amounts to.
func Votes(urls []string) (count int) {
	for place := range urls {
		if voterOf(urls, place) == place {
			count++
		}
	}
	return count
}

// voterOf returns the place of the URL that votes for the one at a place. Only those that vote for themselves are used.
// A public host has one vote, or one provider could pass for a quorum.
func voterOf(urls []string, place int) int {
	host := publicHost(urls[place])
	if host == "" {
		return slices.Index(urls, urls[place])
	}
	return slices.IndexFunc(urls, func(other string) bool { return publicHost(other) == host })
}

// publicHost returns a URL's host if that may be a provider's. On a private one, each port or path may be a node of its own.
func publicHost(rawURL string) string {
	u, err := url.Parse(strings.TrimSpace(rawURL))
	if err != nil {
		return ""
	}
	if host := strings.TrimSuffix(strings.ToLower(u.Hostname()), "."); isPublic(host) {
		return host
	}
	return ""
}

func isPublic(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.IsGlobalUnicast() && !address.IsPrivate()
	}
	dot := strings.LastIndexByte(host, '.')
	return dot >= 0 && !slices.Contains([]string{"localhost", "local", "internal", "lan", "svc"}, host[dot+1:])
}

// Providers returns the places of the URLs that are used, and whose hosts may be a provider's.
func Providers(urls []string) (places []int) {
	for place, url := range urls {
		if publicHost(url) != "" && voterOf(urls, place) == place {
			places = append(places, place)
		}
	}
	return places
}
