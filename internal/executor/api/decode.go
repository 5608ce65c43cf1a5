package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// decoder walks a JSON body strictly. A bad field is noted and the walk goes on, so that one order
// of a batch does not spoil the next; only bad syntax stops it.
type decoder struct {
	json   jsontext.Decoder
	source bytes.Buffer
	syntax error
	// refusal is the first problem noted.
	refusal *client.Problem
	at      place
}

// place is the path of a field: parent[index].name, where each part may be missing.
type place struct {
	parent string
	listed bool
	index  int
	name   string
}

func (p place) String() string {
	path := p.parent
	if p.listed {
		path = fmt.Sprintf("%s[%d]", path, p.index)
	}
	if path != "" && p.name != "" {
		path += "."
	}
	return path + p.name
}

var (
	decoders = sync.Pool{New: func() any { return new(decoder) }}
	// The decoder finds repeated names and bad text itself, and blames the one order that has them.
	decoderOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}
)

// decode lets walk read body, which must hold exactly one value.
func decode(body []byte, walk func(*decoder)) *client.Problem {
	if len(body) > 0 && body[0] != '{' {
		body = textfile.Decode(body)
	}
	d := decoders.Get().(*decoder)
	d.source, d.syntax, d.refusal, d.at = *bytes.NewBuffer(body), nil, nil, place{}
	d.json.Reset(&d.source, decoderOptions...)
	walk(d)
	refusal := d.refusal
	if d.syntax != nil {
		refusal = syntaxProblem(body, d.syntax)
	} else if len(bytes.TrimSpace(d.json.UnreadBuffer())) > 0 {
		refusal = problem(client.CodeInvalidJSON, "more follows the first JSON value; send several orders to /v1/orders/batch")
	}
	if len(body) <= freeBody { // A pooled decoder keeps its last body alive.
		decoders.Put(d)
	}
	return refusal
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

func (d *decoder) fail(code, format string, args ...any) {
	if d.refusal != nil {
		return
	}
	if field := d.at.String(); field != "" {
		d.refusal = fieldProblem(code, field, format, args...)
	} else {
		d.refusal = problem(code, format, args...)
	}
}

func (d *decoder) invalid(format string, args ...any) {
	d.fail(client.CodeInvalidField, format, args...)
}

// blame notes a problem with a field of the object that was just read.
func (d *decoder) blame(name, code, format string, args ...any) {
	d.at.name = name
	d.fail(code, format, args...)
}

// value consumes a value. What it returns is valid until the next read.
func (d *decoder) value() (raw jsontext.Value) {
	if d.syntax == nil {
		raw, d.syntax = d.json.ReadValue()
	}
	return raw
}

// enter consumes the opening of an object or array, or else the whole value.
func (d *decoder) enter(kind jsontext.Kind, what string) bool {
	if d.syntax != nil || d.json.PeekKind() != kind {
		d.value()
		d.invalid("must be %s", what)
		return false
	}
	_, d.syntax = d.json.ReadToken()
	return true
}

// more reports whether an object or array goes on, and consumes its end if not.
func (d *decoder) more(end jsontext.Kind) bool {
	if d.syntax == nil && d.json.PeekKind() == end {
		_, d.syntax = d.json.ReadToken()
		return false
	}
	return d.syntax == nil
}

// shape lists an object's fields, the required ones first.
type shape struct {
	names    []string
	required int
}

func (s *shape) find(name []byte) int {
	for i, known := range s.names {
		if known == string(name) {
			return i
		}
	}
	return -1
}

// object calls field, which must consume a value, for each member that is not null.
func (d *decoder) object(s *shape, field func(name string)) {
	if !d.enter('{', "a JSON object") {
		return
	}
	var seen, given uint32
	for d.more('}') {
		name := unquote(d.value())
		i := s.find(name)
		switch {
		case i < 0:
			if d.refusal == nil {
				unknown := excerpt(name)
				d.blame(unknown, client.CodeUnknownField, "unknown field; %s", hint(unknown, s.names))
			}
			d.value()
			continue
		case seen&(1<<i) != 0:
			d.blame(s.names[i], client.CodeRepeatedField, "given more than once")
			d.value()
		case d.json.PeekKind() == 'n':
			d.value()
		default:
			given |= 1 << i
			d.at.name = s.names[i]
			field(s.names[i])
		}
		seen |= 1 << i
	}
	for i, name := range s.names[:s.required] {
		if given&(1<<i) == 0 {
			d.blame(name, client.CodeMissingField, "is required")
		}
	}
}

// array calls item, which must consume a value, for each of at most limit elements.
func (d *decoder) array(limit int, item func(index int)) {
	at := d.at
	if !d.enter('[', "a JSON array") {
		return
	}
	for i := 0; d.more(']'); i++ {
		if i < limit {
			item(i)
			d.at = at
			continue
		}
		if i == limit {
			d.fail(client.CodeTooLarge, "has more than the limit of %d items", limit)
		}
		d.value()
	}
}

// unquote returns the text of a JSON string, or nil for any other value.
func unquote(raw jsontext.Value) []byte {
	if len(raw) == 0 || raw[0] != '"' {
		return nil
	}
	if bytes.IndexByte(raw, '\\') < 0 {
		return raw[1 : len(raw)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, raw) // Bad text is replaced, and no field accepts the replacement.
	return text
}
