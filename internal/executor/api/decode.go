package api

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// fault is what is wrong with a value or, if path is set, with that part of it.
type fault struct{ code, path, text string }

func (f *fault) Error() string { return f.text }

func blame(path, code, format string, args ...any) error {
	return &fault{code, path, fmt.Sprintf(format, args...)}
}

func invalid(format string, args ...any) error {
	return blame("", client.CodeInvalidField, format, args...)
}

// within puts step at the start of a fault's path, which ends up like preconditions[1].op.
func within(step string, err error) error {
	if f, ok := errors.AsType[*fault](err); ok {
		if f.path != "" {
			step += "."
		}
		f.path = step + f.path
	}
	return err
}

// decoder fills a Go value from JSON tokens as a rule directs, and stops at the first fault. A new
// field needs no change here. json.Unmarshal, with the hooks that the rules need, is slower and
// no shorter: see journal/api-schema.md.
type decoder struct {
	json   jsontext.Decoder
	source bytes.Buffer
	body   []byte
	// request is reused for the orders of a batch.
	request client.Request
}

var (
	decoders = sync.Pool{New: func() any { return new(decoder) }}
	// The library would take these for bad syntax, which spoils a whole batch. The rules refuse them.
	decoderOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}
)

// decode reads body, which must hold exactly one value.
func decode[T any](body []byte, r *rule) (*T, *client.Problem) {
	if len(body) > 0 && body[0] != '{' {
		body = textfile.Decode(body)
	}
	d := decoders.Get().(*decoder)
	if len(body) <= freeBody { // A pooled decoder keeps its last body alive.
		defer decoders.Put(d)
	}
	d.body, d.source = body, *bytes.NewBuffer(body)
	d.json.Reset(&d.source, decoderOptions...)

	target := new(T)
	refusal, err := d.whole(target, r)
	if err != nil {
		refusal = syntaxProblem(body, err)
	} else if len(bytes.TrimSpace(d.json.UnreadBuffer())) > 0 {
		refusal = problem(client.CodeInvalidJSON, "more follows the first JSON value; send several orders to /v1/orders/batch")
	}
	return target, refusal
}

// whole consumes all of the next value, even past a fault. Only bad syntax is an error.
func (d *decoder) whole(target any, r *rule) (*client.Problem, error) {
	depth := d.json.StackDepth()
	err := d.value(reflect.ValueOf(target).Elem(), r)
	f, ok := errors.AsType[*fault](err)
	if !ok {
		return nil, err
	}
	for err = nil; err == nil && d.json.StackDepth() > depth; {
		_, err = d.json.ReadToken()
	}
	if f.path == "" {
		return problem(f.code, "%s", f.text), err
	}
	return fieldProblem(f.code, f.path, "%s", f.text), err
}

func (d *decoder) value(v reflect.Value, r *rule) error {
	if v.Kind() == reflect.Pointer {
		v.Set(reflect.New(v.Type().Elem()))
		v = v.Elem()
	}
	if r.members != nil {
		return d.object(v, r)
	}
	target := v.Addr().Interface()
	if e, ok := target.(*entry); ok {
		return d.entry(e)
	}
	raw, err := d.json.ReadValue()
	if err != nil {
		return err
	}
	return readValue(raw, target, r)
}

// expect consumes the opening of an object or an array, or else a whole value of another kind.
func (d *decoder) expect(opening jsontext.Kind, what string) error {
	if d.json.PeekKind() != opening {
		_, err := d.json.ReadValue()
		return cmp.Or(err, invalid("must be %s", what))
	}
	_, err := d.json.ReadToken()
	return err
}

// until calls part for as long as an object or an array goes on, and consumes its end.
func (d *decoder) until(end jsontext.Kind, part func() error) (err error) {
	for err == nil && d.json.PeekKind() != end {
		err = part()
	}
	if err == nil {
		_, err = d.json.ReadToken()
	}
	return err
}

func (d *decoder) array(v reflect.Value, r *rule) error {
	if err := d.expect('[', "a JSON array"); err != nil {
		return within(r.name, err)
	}
	return d.until(']', func() error {
		i := v.Len()
		if i == r.MaxItems {
			return blame(r.name, client.CodeTooLarge, "has more than the limit of %d items", r.MaxItems)
		}
		v.Grow(2 - min(i, 1)) // Most orders have one or two preconditions.
		v.SetLen(i + 1)
		err := d.value(v.Index(i), r.item)
		if err != nil && r.item.members != nil {
			return within(fmt.Sprintf("%s[%d]", r.name, i), err)
		}
		return within(r.name, err)
	})
}

// memberSet has a bit for each member of a rule.
type memberSet uint64

func (s memberSet) has(i int) bool { return s&(1<<i) != 0 }

func (d *decoder) object(v reflect.Value, r *rule) error {
	var seen, given memberSet
	if err := d.expect('{', "a JSON object"); err != nil {
		return err
	}
	err := d.until('}', func() error {
		raw, err := d.json.ReadValue()
		if err != nil {
			return err
		}
		i := r.find(unquote(raw))
		switch {
		case i < 0:
			name := excerpt(unquote(raw))
			return blame(name, client.CodeUnknownField, "unknown field; %s", hint(name, r.memberNames()))
		case seen.has(i):
			return blame(r.members[i].name, client.CodeRepeatedField, "given more than once")
		}
		seen |= 1 << i
		if d.json.PeekKind() == 'n' { // null is the same as leaving the field out.
			return d.json.SkipValue()
		}
		given |= 1 << i
		if r.members[i].item != nil {
			return d.array(v.Field(i), r.members[i])
		}
		return within(r.members[i].name, d.value(v.Field(i), r.members[i]))
	})
	if err != nil {
		return err
	}
	for i, member := range r.members {
		if member.required && !given.has(i) {
			return blame(member.name, client.CodeMissingField, "is required")
		}
	}
	switch target := v.Addr().Interface().(type) {
	case *client.Request:
		if target.Signer == (common.Address{}) && given.has(r.find([]byte("signer"))) {
			return blame("signer", client.CodeInvalidField, "is the zero address; leave it out to let Kestrel choose")
		}
		return checkOrder(target)
	case *client.Condition:
		return checkCondition(target, given.has(r.find([]byte("signed"))))
	}
	return nil
}

func syntaxProblem(body []byte, err error) *client.Problem {
	if errors.Is(err, io.EOF) {
		return problem(client.CodeInvalidJSON, "the body is empty; it must be a JSON object")
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		line := 1 + bytes.Count(body[:min(int(syntax.ByteOffset), len(body))], []byte("\n"))
		return problem(client.CodeInvalidJSON, "the body is not JSON: line %d, byte %d: %v", line, syntax.ByteOffset, syntax.Err)
	}
	return problem(client.CodeInvalidJSON, "the body is not JSON: %v", err)
}
