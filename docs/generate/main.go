// Command generate writes the manual's reference pages from the source: the settings from the comments of package
// config, an order's fields from the OpenAPI file, and the warnings from what the product says of them.
package main

//go:generate go generate ../../internal/executor/api
//go:generate go run .

import (
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/node/warning"
)

var pages = map[string]func(*page) error{
	"../settings.gen.md": settings,
	"../fields.gen.md":   fields,
	"../warnings.gen.md": warnings,
}

func main() {
	for path, write := range pages {
		var p page
		if err := write(&p); err != nil {
			log.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(p.String()), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

// page is Markdown in the making.
type page struct {
	strings.Builder
	// undescribed are the names whose source has no comment.
	undescribed []string
}

func (p *page) title(title, source, intro string) {
	fmt.Fprintf(&p.Builder, "<!-- Generated from %s by `go generate ./docs/...`. Do not edit. -->\n\n# %s\n\n%s\n", source, title, intro)
}

// table begins a section, whose rows follow.
func (p *page) table(heading, intro string, columns ...string) {
	p.require(heading, intro)
	fmt.Fprintf(&p.Builder, "\n## %s\n\n%s\n\n| %s |\n%s|\n", heading, intro, strings.Join(columns, " | "), strings.Repeat("|---", len(columns)))
}

func (p *page) row(name string, cells ...string) {
	p.require(name, cells[0])
	fmt.Fprintf(&p.Builder, "| `%s` | %s |\n", name, strings.Join(cells, " | "))
}

func (p *page) require(name, description string) {
	if description == "" {
		p.undescribed = append(p.undescribed, name)
	}
}

// withoutSubject turns the comment "Keep is how long…" into "How long…".
func withoutSubject(comment, subject string) string {
	comment = strings.Join(strings.Fields(comment), " ")
	rest, found := strings.CutPrefix(comment, subject+" ")
	if !found {
		return comment
	}
	rest = strings.TrimPrefix(strings.TrimPrefix(rest, "is "), "are ")
	return strings.ToUpper(rest[:1]) + rest[1:]
}

func warnings(p *page) error {
	p.title("Warnings", "internal/node/warning",
		"`kestrel status` prints each warning with this advice, and each raises an [alert](operations.md#alerts). A warning ends by itself once its cause is gone.")
	list := func(urgent bool) {
		for _, kind := range slices.Sorted(maps.Keys(warning.Meanings)) {
			if meaning := warning.Meanings[kind]; meaning.Urgent == urgent {
				p.row(string(kind), meaning.Why, meaning.Advice)
			}
		}
	}
	p.table("Urgent", "Orders wait, or could be lost, until someone acts.", "Kind", "Meaning", "What to do")
	list(true)
	p.table("Not urgent", "Kestrel works around these, but may not survive a second fault.", "Kind", "Meaning", "What to do")
	list(false)
	return nil
}
