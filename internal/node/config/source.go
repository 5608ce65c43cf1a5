package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// SourceFile is a [[source]] table.
type SourceFile struct {
	Name string `toml:"name"`
	URL  string `toml:"url"`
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
