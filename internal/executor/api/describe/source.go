package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"github.com/invopop/jsonschema"
)

// root is the repository's, as seen from package api.
const root = "../../.."

// source is what reflection cannot see of a package: its comments and its string constants.
type source struct {
	dir      string
	comments map[string]string
	// names are the constants in order, and values what they stand for.
	names  []string
	values map[string]string
	// enums are the values of each named type. JSON leaves an empty one out.
	enums map[string][]any
}

func readSource(pkg string) (*source, error) {
	s := &source{dir: filepath.Join(root, pkg), values: map[string]string{}, enums: map[string][]any{}}
	var reflector jsonschema.Reflector
	if err := reflector.AddGoComments("", s.dir, jsonschema.WithFullComment()); err != nil {
		return nil, err
	}
	s.comments = reflector.CommentMap
	paths, err := filepath.Glob(filepath.Join(s.dir, "*.go"))
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			return nil, err
		}
		if !strings.HasSuffix(path, "_test.go") && ast.FileExports(file) {
			ast.Inspect(file, s.addConstant)
		}
	}
	return s, nil
}

func (s *source) addConstant(node ast.Node) bool {
	spec, ok := node.(*ast.ValueSpec)
	if !ok || len(spec.Values) != 1 {
		return true
	}
	if literal, ok := spec.Values[0].(*ast.BasicLit); ok && literal.Kind == token.STRING {
		name := spec.Names[0].Name
		s.names = append(s.names, name)
		s.values[name], _ = strconv.Unquote(literal.Value) // The parser has checked it.
		if kind, ok := spec.Type.(*ast.Ident); ok && s.values[name] != "" {
			s.enums[kind.Name] = append(s.enums[kind.Name], s.values[name])
		}
	}
	return false
}

// valuesNamed returns the values of the constants whose names start with prefix.
func (s *source) valuesNamed(prefix string) (values []any) {
	for _, name := range s.names {
		if strings.HasPrefix(name, prefix) {
			values = append(values, s.values[name])
		}
	}
	return values
}

var goName = regexp.MustCompile(`\b[A-Z]\w+`)

// comment returns the comment on a type or on its field, with fields and constants spelt as in JSON.
// A type's comment loses the Go name that it starts with.
func (s *source) comment(t reflect.Type, field string) string {
	text := strings.ReplaceAll(s.comments[strings.TrimSuffix(s.dir+"."+t.Name()+"."+field, ".")], "\n", " ")
	if rest, found := strings.CutPrefix(text, t.Name()+" "); found && field == "" {
		rest = strings.TrimPrefix(strings.TrimPrefix(rest, "is "), "are ")
		text = strings.ToUpper(rest[:1]) + rest[1:]
	}
	return goName.ReplaceAllStringFunc(text, func(word string) string {
		if t.Kind() == reflect.Struct {
			if f, found := t.FieldByName(word); found && !f.Anonymous {
				name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
				return "`" + name + "`"
			}
		}
		if value, found := s.values[word]; found {
			return "`" + value + "`"
		}
		return word
	})
}
