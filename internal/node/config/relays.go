package config

import (
	"fmt"
	"slices"
	"strings"
)

func (c *checker) relays(place string, f *ChainFile) (sources []string) {
	c.require(len(f.Relays) <= maxEndpoints, place, "relays: expected at most %d", maxEndpoints)
	for i, source := range f.Relays {
		source = strings.TrimSpace(source)
		if c.require(!anotherEndpoint.MatchString(source), place, "relay %d: holds several, separated by commas or spaces; give each an entry of its own in relays", i) {
			c.require(isIndirect(source) || isEndpoint(source), place, `relay %d: expected an http, https, ws or wss URL, "env:NAME" or "file:PATH"`, i)
		}
		c.require(!slices.Contains(sources, source), place, "relay %d: is listed twice", i)
		sources = append(sources, source)
	}
	return sources
}

// Relays returns the URL of each of a chain's relays.
func (p Paths) Relays(c *Chain) (urls []string, err error) {
	for i, source := range c.Relays {
		url, err := p.ResolveRPC(source)
		if err != nil {
			return nil, fmt.Errorf("chain %d, relay %d: %w", c.ID, i, err)
		}
		urls = append(urls, url)
	}
	return urls, nil
}
