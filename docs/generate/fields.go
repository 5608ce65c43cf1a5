package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/invopop/jsonschema"
)

func fields(p *page) error {
	text, err := os.ReadFile("../../internal/executor/api/openapi.gen.json")
	if err != nil {
		return err
	}
	var api struct {
		Components struct{ Schemas jsonschema.Definitions }
	}
	if err := json.Unmarshal(text, &api); err != nil {
		return err
	}
	schemas := api.Components.Schemas
	p.title("An order's fields", "client/orders.go",
		"[Orders](orders.md) shows how to use these, and [the API](api.md#an-order) how to write their values.")
	p.table("What you submit", "This is the body of `POST /v1/orders`.", "Field", "Meaning", "Limits")
	inputs(p, schemas["OrderInput"])
	p.table("A condition", "A trigger, a precondition or a postcondition compares one 32-byte word of a call's result with a value.", "Field", "Meaning", "Limits")
	inputs(p, schemas["ConditionInput"])
	p.table("What a reply adds", "A reply leaves out the fields that do not apply yet.", "Field", "Meaning")
	for name, field := range schemas["Order"].Properties.FromOldest() {
		if input, submitted := schemas["OrderInput"].Properties.Get(name); !submitted || input.Description != field.Description {
			p.row(name, withoutSubject(field.Description, "`"+name+"`"))
		}
	}
	return nil
}

func inputs(p *page, object *jsonschema.Schema) {
	for name, field := range object.Properties.FromOldest() {
		var limits []string
		if slices.Contains(object.Required, name) {
			limits = append(limits, "required")
		}
		if field.Default != nil {
			limits = append(limits, fmt.Sprint("default ", field.Default))
		}
		if least, err := field.Minimum.Int64(); err == nil && least > 1 {
			limits = append(limits, fmt.Sprint("from ", least))
		}
		if most, err := field.Maximum.Int64(); err == nil && most < math.MaxInt64 {
			limits = append(limits, fmt.Sprint("up to ", most))
		}
		if field.MaxItems != nil {
			limits = append(limits, fmt.Sprint("up to ", *field.MaxItems))
		}
		p.row(name, withoutSubject(field.Description, "`"+name+"`"), strings.Join(limits, ", "))
	}
}
