package ops

import (
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// sharedRange is what carriers and overlay networks use in place of a private one.
var sharedRange = netip.MustParsePrefix("100.64.0.0/10")

// PublicScrape reports whether a request asks for metrics from outside private networks, itself or
// through a proxy. Metrics show addresses, balances and the flow of orders.
func PublicScrape(r *http.Request) bool {
	if r.URL.Path != "/metrics" {
		return false
	}
	peer, _, _ := net.SplitHostPort(r.RemoteAddr) // The server wrote it.
	return slices.ContainsFunc(append(callers(r.Header), peer), func(host string) bool {
		ip, _ := netip.ParseAddr(host) // What does not parse is not private.
		ip = ip.Unmap()
		return !ip.IsLoopback() && !ip.IsPrivate() && !ip.IsLinkLocalUnicast() && !sharedRange.Contains(ip)
	})
}

// forwardedFor finds a caller in the header of RFC 7239, without its quotes, brackets and port.
var forwardedFor = regexp.MustCompile(`(?i)\bfor="?(?:\[([^\]]*)|([^":;, ]*))`)

// callers returns those whom proxies say that they have passed a request on for.
func callers(header http.Header) []string {
	listed := slices.Concat(header.Values("X-Forwarded-For"), header.Values("X-Real-IP"))
	hosts := strings.Fields(strings.ReplaceAll(strings.Join(listed, " "), ",", " "))
	for _, match := range forwardedFor.FindAllStringSubmatch(strings.Join(header.Values("Forwarded"), ","), -1) {
		hosts = append(hosts, match[1]+match[2])
	}
	return hosts
}

// keptPrivate refuses public scrapes of a port that listens on every interface. Whoever names one
// interface has chosen who may reach it.
func keptPrivate(listener net.Listener, next http.Handler) http.Handler {
	if !listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if PublicScrape(r) {
			http.Error(w, `metrics are served to private addresses only, unless "ops" names one interface`, http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
