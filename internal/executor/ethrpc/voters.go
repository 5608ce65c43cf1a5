package ethrpc

import (
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// voterOf returns the place of the URL that votes for the one at a place. Only those that vote for themselves are used.
//
// A public host has one vote, or one provider could outvote the others. If it is the only host there is nobody to outvote, and
// its URLs, which a gateway may pass to different nodes, still check each other. That is not enough if min_endpoints asks for two.
func voterOf(urls []string, place int, profile *chain.Profile) int {
	host := publicHost(urls[place])
	if host == "" || onePublicHost(urls) && profile.MinEndpoints < 2 {
		return slices.Index(urls, urls[place])
	}
	return slices.IndexFunc(urls, func(other string) bool { return publicHost(other) == host })
}

func onePublicHost(urls []string) bool {
	host := publicHost(urls[0])
	return host != "" && !slices.ContainsFunc(urls, func(other string) bool { return publicHost(other) != host })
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
