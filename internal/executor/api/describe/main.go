// Command describe writes the OpenAPI file. It joins operations.json, which lists the calls and the
// plain values, with the schemas that it derives from the types of package client.
// Run it with `go generate ./internal/executor/api`.
package main

import (
	_ "embed"
	"encoding/json"
	"log"
	"maps"
	"os"
	"slices"

	"github.com/invopop/jsonschema"

	"github.com/kestrel-perps/kestrel/client"
)

//go:embed operations.json
var operations []byte

// These are the types of whole bodies. The types within them are found by reflection.
var (
	inputs = []any{
		client.BatchInput{}, client.CancelInput{}, client.Settings{},
		client.AcceptInput{}, client.FenceInput{}, client.AdoptInput{}, client.DismissInput{}, client.ResumeInput{}, client.ReleaseInput{},
		client.PreviewInput{}, client.RemoveInput{}, client.SuspendInput{}, client.LiftInput{},
	}
	replies = []any{
		client.BatchReply{}, client.OrderPage{}, client.Position{}, client.CancelSummary{}, client.Event{}, client.JournalPage{}, client.Carrier{},
		client.LaneList{}, client.Status{}, client.Recovery{}, client.OutsidePage{}, client.Resolutions{},
		client.WatchList{}, client.SubjectPage{}, client.SubjectRuns{}, client.Preview{}, client.SuspensionList{},
	}
)

// inputNames name the schemas of types that replies use too, where other fields are required.
var inputNames = map[string]string{"Request": "OrderInput", "Condition": "ConditionInput", "Settings": "SettingsInput", "Feed": "FeedInput", "WatchDefinition": "WatchInput"}

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	var file struct {
		OpenAPI    json.RawMessage           `json:"openapi"`
		Info       json.RawMessage           `json:"info"`
		Security   json.RawMessage           `json:"security"`
		Paths      json.RawMessage           `json:"paths"`
		Components map[string]map[string]any `json:"components"`
	}
	if err := json.Unmarshal(operations, &file); err != nil {
		return err
	}
	schemas, err := derive()
	if err != nil {
		return err
	}
	for name, schema := range schemas {
		file.Components["schemas"][name] = schema
	}
	text, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile("openapi.gen.json", append(text, '\n'), 0o644)
}

func derive() (jsonschema.Definitions, error) {
	api, err := readSource("client")
	if err != nil {
		return nil, err
	}
	store, err := readSource("internal/order")
	if err != nil {
		return nil, err
	}
	schemas := jsonschema.Definitions{
		"Code":   {Type: "string", Enum: api.valuesNamed("Code")},
		"Reason": {Type: "string", Description: "An open set: expect others.", Extras: map[string]any{"x-extensible-enum": store.enums["Reason"]}},
	}
	maps.Copy(schemas, api.schemas(inputs, true))
	maps.Copy(schemas, api.schemas(replies, false))

	// These replies share an input's type, whose tags speak only for the input.
	schemas["Order"].Required = slices.DeleteFunc(schemas["Order"].Required, func(name string) bool { return name == "chain_id" || name == "to" })
	for _, name := range []string{"Lane", "Chain"} {
		schemas[name].Required = append(schemas[name].Required, "mode", "settings_version")
	}
	schemas["Condition"].Required = append(schemas["Condition"].Required, "word")
	schemas["Event"].Properties.Set("state", &jsonschema.Schema{Type: "string", Enum: append(slices.Clone(schemas["State"].Enum), client.Moved)})
	schemas["SettingsInput"].MinProperties = new(uint64(1))
	return schemas, nil
}
