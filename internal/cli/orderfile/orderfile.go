// Package orderfile splits a file of orders into the orders, without judging any: the API is
// given each one's own text, so a file and a request are held to the same rules.
package orderfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

const maxFile = 256 << 20

// lenient leaves repeated fields and bad text for the API to refuse, one order at a time.
var lenient = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

// Read returns a file's text as UTF-8.
func Read(file io.Reader) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(file, maxFile+1))
	if len(text) > maxFile {
		return nil, fmt.Errorf("the file is over the limit of %d MiB; split it", maxFile>>20)
	}
	return textfile.Decode(text), err
}

// Split returns the orders in a series of JSON values, each of which is an order, an array of
// orders or {"orders": […]}. It returns none unless all of text is JSON, so that a file that was
// cut short is not half submitted.
func Split(text []byte) ([]client.Encoded, error) {
	var orders []client.Encoded
	values := jsontext.NewDecoder(bytes.NewBuffer(text), lenient)
	for {
		value, err := values.ReadValue()
		if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			line := 1 + bytes.Count(text[:min(int(syntax.ByteOffset), len(text))], []byte("\n"))
			return nil, fmt.Errorf("line %d is not JSON, so nothing was sent: %w", line, syntax.Err)
		}
		if err != nil {
			break
		}
		for _, order := range unwrap(value) {
			var named struct {
				Key string `json:"key"`
			}
			_ = json.Unmarshal(order, &named, lenient) // The API says what is wrong with it.
			orders = append(orders, client.Encoded{Key: named.Key, JSON: order})
		}
	}
	if len(orders) == 0 {
		return nil, errors.New("the file holds no orders")
	}
	return orders, nil
}

func unwrap(value jsontext.Value) []jsontext.Value {
	var orders []jsontext.Value
	if value.Kind() == '[' && json.Unmarshal(value, &orders, lenient) == nil {
		return orders
	}
	// With anything beside one "orders" it is no batch, and the API names the field.
	members := jsontext.NewDecoder(bytes.NewBuffer(value), lenient)
	for _, want := range []string{"{", "orders"} {
		if token, err := members.ReadToken(); err != nil || token.String() != want {
			return []jsontext.Value{value.Clone()}
		}
	}
	if list, err := members.ReadValue(); err == nil && json.Unmarshal(list, &orders, lenient) == nil && members.PeekKind() == '}' {
		return orders
	}
	return []jsontext.Value{value.Clone()}
}
