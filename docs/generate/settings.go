package main

import (
	"reflect"
	"strings"

	"github.com/invopop/jsonschema"

	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const configDir = "../../internal/node/config"

func settings(p *page) error {
	var source jsonschema.Reflector
	if err := source.AddGoComments("", configDir, jsonschema.WithFullComment()); err != nil {
		return err
	}
	p.title("Settings", "internal/node/config",
		"These are all the settings of `cluster.toml`. [Configuration](configuration.md) has an example, and says which changes need a restart.")
	p.table("The cluster", "These come before any table.", "Key", "Meaning")
	keys(p, source.CommentMap, reflect.TypeFor[config.File](), "")
	return nil
}

// keys writes a row for each key of a TOML table, and then a section for each table within it.
func keys(p *page, comments map[string]string, table reflect.Type, prefix string) {
	describe := func(field reflect.StructField) (key, meaning string) {
		key, _, _ = strings.Cut(field.Tag.Get("toml"), ",")
		return key, withoutSubject(comments[configDir+"."+table.Name()+"."+field.Name], field.Name)
	}
	var nested []reflect.StructField
	for field := range table.Fields() {
		switch key, meaning := describe(field); {
		case field.Anonymous:
			keys(p, comments, field.Type, prefix)
		case isTable(element(field.Type)):
			nested = append(nested, field)
		default:
			p.row(key, meaning)
		}
	}
	for _, field := range nested {
		key, meaning := describe(field)
		header := "[" + prefix + key + "]"
		if field.Type.Kind() == reflect.Slice {
			header = "[" + header + "]"
		}
		p.table("`"+header+"`", meaning, "Key", "Meaning")
		keys(p, comments, element(field.Type), prefix+key+".")
	}
}

func element(t reflect.Type) reflect.Type {
	for t.Kind() == reflect.Slice || t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return t
}

// isTable tells a struct of settings from a struct that is one value, such as an amount.
func isTable(t reflect.Type) bool {
	return t.Kind() == reflect.Struct && t.Field(t.NumField()-1).Tag.Get("toml") != ""
}
