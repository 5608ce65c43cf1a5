package config

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// SourceFile is a [[source]] table.
type SourceFile struct {
	// Name is what orders call the source.
	Name string `toml:"name"`
	// URL is an HTTP URL, `"env:NAME"` or `"file:PATH"`. It may differ between hosts.
	URL string `toml:"url"`

	// Updates gives the calls that verify the source's bytes.
	Updates []UpdateFile `toml:"update,omitempty"`
}

// UpdateFile is a [[source.update]] table.
type UpdateFile struct {
	// Chain is the ID of the chain that the call is for. The default is every chain.
	Chain uint64 `toml:"chain,omitempty"`
	// ID is the one `id` whose bytes it verifies. Such a table comes before one for every `id`.
	ID string `toml:"id,omitempty"`
	// To is the contract that verifies the bytes.
	To Address `toml:"to"`
	// Data is what comes before the bytes: a signature such as `"verify(bytes)"`, or hex that begins with a selector.
	Data string `toml:"data"`
	// Value is the oracle's fee. The default is 0.
	Value *Amount `toml:"value,omitempty"`
	// GasLimit is the gas that the guard gives the call. The default is 1,000,000, or an eighth of a carrier's if that is less.
	GasLimit uint32 `toml:"gas_limit,omitempty"`
}

// Source serves the bytes that orders append to their calls.
type Source struct {
	Name string
	// URL may contain secrets. It is as written, except in an executor.
	URL string
}

func (s Source) name() string { return s.Name }

// Source returns the source with this name, or nil.
func (c *Cluster) Source(name string) *Source { return named(c.Sources, name) }

// SourceNames lists the sources for a message.
func (c *Cluster) SourceNames() string {
	var names []string
	for _, s := range c.Sources {
		names = append(names, s.Name)
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}

func (c *checker) source(index int, f SourceFile) Source {
	place, s := table("source", index, f.Name), Source{Name: f.Name, URL: strings.TrimSpace(f.URL)}
	c.require(validName.MatchString(s.Name), place, "name: expected up to 63 lower-case letters, digits and hyphens")
	c.unique(place, "source name "+s.Name)
	c.require(isIndirect(s.URL) || isWebURL(s.URL), place, `url: expected an http or https URL, "env:NAME" or "file:PATH"`)
	return s
}

// updates gives each chain its part of a source's update calls.
func (c *checker) updates(index int, f SourceFile, cluster *Cluster) {
	for i, written := range f.Updates {
		place := table("source", index, f.Name) + ": " + table("source.update", i, "")
		update := policy.Update{Feed: order.Feed{Source: f.Name, ID: written.ID}, Call: order.Call{To: common.Address(written.To), Data: c.updateData(place, written.Data)}}
		update.GasLimit = uint64(written.GasLimit)
		if written.Value != nil {
			update.Call.Value = written.Value.Wei
		}
		c.require(written.GasLimit == 0 || written.GasLimit >= order.MinViewGas && written.GasLimit <= order.MaxViewGas, place, "gas_limit: must be from %d to %d", order.MinViewGas, order.MaxViewGas)
		c.require(written.To != Address{}, place, "to: missing")
		c.require(written.Chain == 0 || cluster.Chain(written.Chain) != nil, place, "chain: no [[chain]] has the id %d", written.Chain)
		for k := range cluster.Chains {
			if chain := &cluster.Chains[k]; written.Chain == 0 || written.Chain == chain.ID {
				c.unique(place, fmt.Sprintf("the update call of source %s for id %q on chain %d", f.Name, written.ID, chain.ID))
				chain.Policy.Updates = append(chain.Policy.Updates, update)
			}
		}
	}
}

// updateData reads a function, or hex that begins with its selector.
func (c *checker) updateData(place, text string) []byte {
	var function Selector
	if function.UnmarshalText([]byte(text)) == nil && !function.Any {
		return function.Bytes[:]
	}
	data, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"))
	c.require(err == nil && len(data) >= len(function.Bytes), place, `data: expected a signature such as "verify(bytes)", or hex that begins with a selector`)
	return data
}

// updatesOf returns what of a source must be the same on every node. That is true if it has no update call, as in version 5.
func (c *Cluster) updatesOf(source string) any {
	var lines []string
	for _, chain := range c.Chains {
		for _, u := range chain.Policy.Updates {
			if u.Feed.Source == source {
				lines = append(lines, fmt.Sprintf("%d %q %x %x %s %d", chain.ID, u.Feed.ID, u.Call.To, u.Call.Data, u.Call.Value.Dec(), u.GasLimit))
			}
		}
	}
	if lines == nil {
		return true
	}
	slices.Sort(lines)
	return lines
}

func (p Paths) resolveSources(written []Source) ([]Source, error) {
	sources := slices.Clone(written)
	for i := range sources {
		var err error
		if sources[i].URL, err = p.resolveWebURL(sources[i].URL); err != nil {
			return nil, fmt.Errorf("[[source]] %s: %w", sources[i].Name, err)
		}
	}
	return sources, nil
}
