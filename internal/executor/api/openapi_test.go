package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// description is the OpenAPI file, tightened so that a field that it does not describe is an error.
var description = sync.OnceValue(func() *openapi3.T {
	doc := must.Get(openapi3.NewLoader().LoadFromData(openAPI))
	var tighten func(*openapi3.SchemaRef)
	tighten = func(ref *openapi3.SchemaRef) {
		if ref == nil {
			return
		}
		tighten(ref.Value.Items)
		for _, property := range ref.Value.Properties {
			ref.Value.AdditionalProperties.Has = new(false)
			tighten(property)
		}
	}
	for _, schema := range doc.Components.Schemas {
		tighten(schema)
	}
	return doc
})

// described routes a request to a pattern of the OpenAPI file.
var described = sync.OnceValue(func() *http.ServeMux {
	mux := http.NewServeMux()
	for path, item := range description().Paths.Map() {
		for method := range item.Operations() {
			mux.Handle(method+" "+path, http.NotFoundHandler())
		}
	}
	return mux
})

func conform(t testing.TB, request *http.Request, got reply) {
	t.Helper()
	_, pattern := described().Handler(request)
	if pattern == "" {
		return
	}
	method, path, _ := strings.Cut(pattern, " ")
	route := &routers.Route{Spec: description(), Operation: description().Paths.Value(path).GetOperation(method)}
	err := openapi3filter.ValidateResponse(context.Background(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route},
		Status:                 got.status, Header: got.header, Body: io.NopCloser(bytes.NewReader(got.body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
	if err != nil {
		t.Errorf("%s: the reply %d breaks the OpenAPI file: %.1000s", pattern, got.status, err)
	}
}

func TestOpenAPIDescribesEveryRoute(t *testing.T) {
	if err := description().Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	undescribed := map[string]route{}
	for _, route := range (&server{limits: newLimits()}).routes() {
		undescribed[route.pattern] = route
	}
	r := newRig(t, 1)
	for path, item := range description().Paths.Map() {
		for method, operation := range item.Operations() {
			if operation.Security != nil {
				r.expect(method+" "+path, "", http.StatusOK, "")
				continue
			}
			route, served := undescribed[method+" "+path]
			delete(undescribed, route.pattern)
			var query []string
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == "query" {
					query = append(query, parameter.Value.Name)
				}
			}
			if !served || !slices.Equal(query, route.query) || (operation.RequestBody != nil) != (route.maxBody > 0) ||
				!strings.HasSuffix(operation.Description, "scope "+route.scope.String()+".") {
				t.Errorf("%s %s is described otherwise than it is served", method, path)
			}
		}
	}
	for pattern := range undescribed {
		t.Errorf("%s is not described", pattern)
	}
}

func TestOpenAPIAllowsAFullOrder(t *testing.T) { conformsTo(t, "OrderInput", []byte(fullOrder)) }

func conformsTo(t *testing.T, schema string, text []byte) {
	t.Helper()
	var value any
	if err := json.Unmarshal(text, &value); err != nil {
		t.Fatal(err)
	}
	if err := description().Components.Schemas[schema].Value.VisitJSON(value); err != nil {
		t.Error(err)
	}
}
