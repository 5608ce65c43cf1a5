package config

import (
	"bytes"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2/unstable"
)

// Most cuts of a TOML file are valid TOML, and a node that starts has no earlier text to compare with.
// So what narrows a right must not be the last thing in the file.

// heading is the first line of a table.
type heading struct {
	name   string
	offset int
}

// headings returns those of a text that has been decoded already.
func headings(text []byte) (all []heading) {
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		if node := parser.Expression(); node.Kind == unstable.Table || node.Kind == unstable.ArrayTable {
			var names []string
			var offset int
			for key := node.Key(); key.Next(); {
				names, offset = append(names, string(key.Node().Data)), int(key.Node().Raw.Offset)
			}
			all = append(all, heading{strings.Join(names, "."), bytes.LastIndexByte(text[:offset], '\n') + 1})
		}
	}
	return all
}

// endsOpen refuses a file whose last table permits more only by lacking a line, since that is what a cut leaves.
func (f *File) endsOpen(path string, text []byte) error {
	const cut = "%s: it may have been cut short, since it ends in a table that would "
	all := headings(text)
	switch {
	case len(all) == 0:
	case all[len(all)-1].name == "chain.allow" && len(f.Chains) > 0:
		allow := f.Chains[len(f.Chains)-1].Allow
		if last := allow[len(allow)-1]; last.Selectors == nil {
			return fmt.Errorf(cut+`allow any data at %#x: list its selectors, or write selectors = ["*"]`, path, last.To[:])
		}
	case all[len(all)-1].name == "webhook" && len(f.Webhooks) > 0:
		if last := f.Webhooks[len(f.Webhooks)-1]; last.Prefix == nil {
			return fmt.Errorf(cut+`give webhook %s every key's events: give it a prefix, or write prefix = ""`, path, last.Name)
		}
	}
	return nil
}

// WithFirstTable returns a configuration with a table before all its others, where no cut can lose that one alone.
func WithFirstTable(text, table []byte) []byte {
	all := headings(text)
	if len(all) == 0 {
		return fmt.Appendf(nil, "%s\n%s", text, table)
	}
	at := all[0].offset
	for at > 0 { // The comment above a table stays with it.
		above := bytes.LastIndexByte(text[:at-1], '\n') + 1
		if !bytes.HasPrefix(bytes.TrimSpace(text[above:at]), []byte("#")) {
			break
		}
		at = above
	}
	return fmt.Appendf(nil, "%s%s\n%s", text[:at], table, text[at:])
}

// withLowerNames returns a text whose keys and tables are named in lower case. The library matches names in any case,
// but lets each new spelling replace what the others gave.
func withLowerNames(text []byte) []byte {
	lower := bytes.Clone(text)
	var visit func(*unstable.Node)
	visit = func(node *unstable.Node) {
		if name := lower[node.Raw.Offset:][:node.Raw.Length]; node.Kind == unstable.Key && utf8.RuneCount(name) == len(name) {
			copy(name, bytes.ToLower(name))
		}
		for children := node.Children(); children.Next(); {
			visit(children.Node())
		}
	}
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		visit(parser.Expression())
	}
	return lower
}
