// Package docs_test keeps the manual's links, and the code that it names, from going stale.
package docs_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	md "github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var (
	codePath = regexp.MustCompile(`(?:^|[\s(` + "`" + `]|\./)((?:internal|cmd)/[\w./-]*\w)`)
	// declared matches "`dir/file.go`: `first`, `second`", which is how a page names what a file declares.
	declared    = regexp.MustCompile("`([\\w./-]+\\.go)`: ((?:`\\w+`(?:, )?)+)")
	manualPage  = regexp.MustCompile(`docs/[\w.-]+\.md(?:#[\w-]+)?`)
	word        = regexp.MustCompile(`\w+`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func TestWhatTheManualPointsToExists(t *testing.T) {
	root := os.DirFS("..")
	for _, pattern := range []string{"*.md", "docs/*.md", "internal/lab/*/README.md"} {
		for _, page := range must.Get(fs.Glob(root, pattern)) {
			for _, target := range missing(root, page) {
				t.Errorf("%s points to %s, which does not exist", page, target)
			}
		}
	}
}

func TestWhatPointsToTheManualExists(t *testing.T) {
	root := os.DirFS("..")
	for _, dir := range []string{"client", "clients", "cmd", "deploy", "examples", "internal", "journal", "model", "test"} {
		must.Do(t, fs.WalkDir(root, dir, func(file string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "node_modules" && entry.IsDir() {
				return fs.SkipDir
			}
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			for _, target := range manualPage.FindAllString(string(must.Get(fs.ReadFile(root, file))), -1) {
				if !resolves(root, "README.md", must.Get(url.Parse(target))) {
					t.Errorf("%s points to %s, which does not exist", file, target)
				}
			}
			return nil
		}))
	}
}

func TestEachKindOfStalePointerIsFound(t *testing.T) {
	root := fstest.MapFS{
		"internal/a/a.go": {Data: []byte("package a\ntype T struct{}\nfunc (T) kept() {}")},
		"docs/other.md":   {Data: []byte("## `[[chain.allow]]` and max_value\n```sh\n# comment\n```")},
		"docs/page.md": {Data: []byte("[a](other.md#chainallow-and-max_value) [b](https://example.com/x) [c](../internal/a)\n" +
			"[d](other.md#comment) [e](#gone) ![f](gone.png)\n\n    go test ./internal/a/... ./internal/b\n\n" +
			"`internal/a/a.go`: `T`, `kept`, `renamed`.")},
	}
	want := []string{"other.md#comment", "#gone", "gone.png", "internal/b", "renamed in internal/a/a.go"}
	if got := missing(root, "docs/page.md"); !slices.Equal(got, want) {
		t.Errorf("found %q, want %q", got, want)
	}
}

// missing returns the links, paths and declarations that a page names and the tree lacks.
func missing(root fs.FS, page string) (targets []string) {
	source := must.Get(fs.ReadFile(root, page))
	links, _ := parse(source)
	for _, link := range links {
		if !resolves(root, page, must.Get(url.Parse(link))) {
			targets = append(targets, link)
		}
	}
	for _, match := range codePath.FindAllStringSubmatch(string(source), -1) {
		if _, err := fs.Stat(root, match[1]); err != nil {
			targets = append(targets, match[1])
		}
	}
	for _, match := range declared.FindAllStringSubmatch(string(source), -1) {
		names := declarations(root, match[1])
		for _, name := range word.FindAllString(match[2], -1) {
			if !slices.Contains(names, name) {
				targets = append(targets, name+" in "+match[1])
			}
		}
	}
	return targets
}

func resolves(root fs.FS, page string, link *url.URL) bool {
	if link.IsAbs() {
		return true
	}
	if link.Path != "" {
		page = path.Join(path.Dir(page), link.Path)
	}
	if _, err := fs.Stat(root, page); err != nil || link.Fragment == "" {
		return err == nil
	}
	_, anchors := parse(must.Get(fs.ReadFile(root, page)))
	return slices.Contains(anchors, link.Fragment)
}

// parse returns a page's links, and the anchors that GitHub gives its headings.
func parse(source []byte) (links, anchors []string) {
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	_ = md.Walk(document, func(node md.Node, entering bool) (md.WalkStatus, error) { // The visitor never fails.
		if !entering {
			return md.WalkContinue, nil
		}
		switch node := node.(type) {
		case *md.Link:
			links = append(links, string(node.Destination))
		case *md.Image:
			links = append(links, string(node.Destination))
		case *md.Heading:
			title := strings.ToLower(string(node.Lines().Value(source)))
			anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(title, ""), " ", "-"))
		}
		return md.WalkContinue, nil
	})
	return links, anchors
}

// declarations returns the names of a Go file's functions, methods and types, or none if it is not there.
func declarations(root fs.FS, file string) (names []string) {
	source, err := fs.ReadFile(root, file)
	if err != nil {
		return nil
	}
	for node := range ast.Preorder(must.Get(parser.ParseFile(token.NewFileSet(), file, source, parser.SkipObjectResolution))) {
		switch node := node.(type) {
		case *ast.FuncDecl:
			names = append(names, node.Name.Name)
		case *ast.TypeSpec:
			names = append(names, node.Name.Name)
		}
	}
	return names
}
