package api

import (
	"cmp"
	_ "embed"
	"fmt"
	"math"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
)

//go:generate go run ./describe
//go:embed openapi.gen.json
var openAPI []byte

// schema is the part of an OpenAPI schema that the server enforces.
type schema struct {
	Ref        string             `json:"$ref"`
	AllOf      []*schema          `json:"allOf"`
	Properties map[string]*schema `json:"properties"`
	Required   []string           `json:"required"`
	Items      *schema            `json:"items"`
	Enum       []string           `json:"enum"`
	Format     string             `json:"format"`
	Minimum    uint64             `json:"minimum"`
	Maximum    uint64             `json:"maximum"`
	MaxLength  int                `json:"maxLength"`
	MaxItems   int                `json:"maxItems"`
}

var schemas = sync.OnceValue(func() map[string]*schema {
	var file struct {
		Components struct {
			Schemas map[string]*schema `json:"schemas"`
		} `json:"components"`
	}
	if err := json.Unmarshal(openAPI, &file); err != nil {
		panic(err) // The file is part of the program.
	}
	return file.Components.Schemas
})

// rule is what the OpenAPI file says about a body or one of its fields.
type rule struct {
	schema
	// kind is the shared schema that the value follows, such as Key, if there is one.
	kind string
	// members are an object's, in the order of its struct's fields. item is an array's.
	members []*rule
	item    *rule

	// name and required are set if the value is a member.
	name     string
	required bool
}

// ruleFor returns the rule for a body that is read into a T, and has the named schema.
func ruleFor[T any](name string) *rule { return newRule(reflect.TypeFor[T](), &schema{Ref: name}) }

func newRule(t reflect.Type, s *schema) *rule {
	r := &rule{schema: *s}
	r.Maximum, r.MaxLength, r.MaxItems = cmp.Or(r.Maximum, math.MaxUint64), cmp.Or(r.MaxLength, math.MaxInt), cmp.Or(r.MaxItems, math.MaxInt)
	if s.Items != nil {
		r.item = newRule(t.Elem(), s.Items)
		return r
	}
	if s.AllOf != nil {
		s = s.AllOf[0]
	}
	if s.Ref != "" {
		r.kind = path.Base(s.Ref)
		s = schemas()[r.kind]
	}
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	r.Enum = s.Enum
	if s.Properties == nil || t == reflect.TypeFor[entry]() {
		return r
	}
	for field := range t.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if s.Properties[name] == nil {
			panic(fmt.Sprintf("the OpenAPI file lacks %s.%s: run go generate ./internal/executor/api", t, field.Name))
		}
		member := newRule(field.Type, s.Properties[name])
		member.name, member.required = name, slices.Contains(s.Required, name)
		r.members = append(r.members, member)
	}
	return r
}

// find returns the index of a member, or -1.
func (r *rule) find(name []byte) int {
	return slices.IndexFunc(r.members, func(member *rule) bool { return member.name == string(name) })
}

func (r *rule) memberNames() []string {
	names := make([]string, len(r.members))
	for i, member := range r.members {
		names[i] = member.name
	}
	return names
}
