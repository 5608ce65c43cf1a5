package main

import (
	"maps"
	"reflect"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/invopop/jsonschema"

	"github.com/kestrel-perps/kestrel/client"
)

const components = "#/components/schemas/"

// A string field refers to a shared schema by its type, or by the format in its tag.
var (
	byType = map[reflect.Type]string{
		reflect.TypeFor[common.Address](): "Address", reflect.TypeFor[common.Hash](): "Hash",
		reflect.TypeFor[hexutil.Bytes](): "Bytes", reflect.TypeFor[client.Amount](): "Amount",
	}
	byFormat = map[string]string{"key": "Key", "name": "Name", "outcome": "Outcome", "reason": "Reason", "code": "Code"}
)

// schemas describes bodies, and the types within them. An input requires the fields that are tagged
// so, and allows no unknown ones. A reply also always has the fields that are not omitzero.
func (s *source) schemas(bodies []any, input bool) jsonschema.Definitions {
	all := jsonschema.Definitions{}
	reflector := jsonschema.Reflector{RequiredFromJSONSchemaTags: input, AllowAdditionalProperties: !input, LookupComment: s.comment}
	if input {
		reflector.Namer = func(t reflect.Type) string { return inputNames[t.Name()] }
	}
	reflector.Mapper = func(t reflect.Type) *jsonschema.Schema {
		name := byType[t]
		switch {
		case name == "Amount" && input:
			name = "AmountInput"
		case s.enums[t.Name()] != nil:
			name = t.Name()
			all[name] = &jsonschema.Schema{Type: "string", Enum: s.enums[name], Description: s.comment(t, "")}
		case t.Kind() >= reflect.Uint && t.Kind() <= reflect.Uint64:
			return &jsonschema.Schema{Type: "integer", Minimum: "0"}
		case name == "":
			return nil
		}
		return &jsonschema.Schema{Type: "string", Ref: components + name} // Tags apply only where there is a type.
	}
	for _, body := range bodies {
		objects := reflector.Reflect(body).Definitions
		for _, object := range objects {
			for _, property := range object.Properties.FromOldest() {
				toOpenAPI(property, input)
			}
		}
		maps.Copy(all, objects)
	}
	return all
}

// toOpenAPI rewrites a property from JSON Schema into the dialect of OpenAPI 3.0.
func toOpenAPI(p *jsonschema.Schema, input bool) {
	if p.OneOf != nil { // The value, or null.
		*p = *p.OneOf[0]
		p.Extras = map[string]any{"nullable": true}
	}
	if p.Items != nil {
		toOpenAPI(p.Items, input)
	}
	if name := byFormat[p.Format]; name != "" {
		p.Ref, p.Format = components+name, ""
	}
	if !input {
		p.Default = nil
	}
	if p.Ref == "" {
		return
	}
	ref := jsonschema.Schema{Ref: strings.Replace(p.Ref, "#/$defs/", components, 1)}
	p.Ref, p.Type = "", ""
	if reflect.ValueOf(*p).IsZero() {
		*p = ref
	} else { // A reference may have nothing beside it.
		p.AllOf = []*jsonschema.Schema{&ref}
	}
}
