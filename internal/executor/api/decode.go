package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// fault is what is wrong with the value being read or, if field is set, with that field of it.
type fault struct{ code, field, text string }

func (f *fault) Error() string { return f.text }

func blame(field, code, format string, args ...any) error {
	return &fault{code, field, fmt.Sprintf(format, args...)}
}

func invalid(format string, args ...any) error {
	return blame("", client.CodeInvalidField, format, args...)
}

// decoder lets the JSON library fill a struct, and holds each value to its rule on the way.
// So the first fault in the text is the one reported.
type decoder struct {
	json    jsontext.Decoder
	options json.Options
	source  bytes.Buffer
	body    []byte
	// objects are those being read, outermost first. Each call of read starts with one that only holds its rule.
	objects []object
	// handedBack is a struct that the library is about to fill itself.
	handedBack any
}

// object is a JSON object that is being read into the struct at address.
type object struct {
	address uintptr
	members []*rule
	// seen and given have a bit for each member that was named, and that was not null.
	seen, given uint64
	// member is being read. If it is an array, items counts the elements so far.
	member *rule
	items  int
}

var decoders = sync.Pool{New: func() any {
	d := new(decoder)
	d.options = json.JoinOptions(
		// The last of these serves every type. The others save an allocation for each common value.
		json.WithUnmarshalers(json.JoinUnmarshalers(
			visitor[*string](d), visitor[*bool](d), visitor[*uint64](d), visitor[*time.Time](d), visitor[*client.Op](d),
			visitor[*client.Amount](d), visitor[*common.Address](d), visitor[*hexutil.Bytes](d), visitor[any](d),
		)),
		json.RejectUnknownMembers(true),
		// The library would take these for bad syntax, which spoils a whole batch. The rules refuse them.
		jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true),
	)
	return d
}}

func visitor[T any](d *decoder) *json.Unmarshalers {
	return json.UnmarshalFromFunc(func(in *jsontext.Decoder, target T) error { return d.visit(in, target) })
}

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
	d.json.Reset(&d.source, d.options)

	value := new(T)
	refusal, err := d.read(value, r)
	if err != nil {
		refusal = syntaxProblem(body, err)
	} else if len(bytes.TrimSpace(d.json.UnreadBuffer())) > 0 {
		refusal = problem(client.CodeInvalidJSON, "more follows the first JSON value; send several orders to /v1/orders/batch")
	}
	return value, refusal
}

// read consumes the next value whole, even if it has a fault. Only bad syntax is an error.
func (d *decoder) read(target any, r *rule) (refusal *client.Problem, err error) {
	depth, outer := d.json.StackDepth(), len(d.objects)
	d.objects = append(d.objects, object{member: r})
	err = json.UnmarshalDecode(&d.json, target)
	if f, ok := errors.AsType[*fault](err); ok {
		for refusal, err = f.within(d.objects[outer+1:]), nil; err == nil && d.json.StackDepth() > depth; {
			_, err = d.json.ReadToken()
		}
	}
	d.objects = d.objects[:outer]
	return refusal, err
}

// visit is called by the library before it reads any value. ErrUnsupported leaves the value to the library.
func (d *decoder) visit(in *jsontext.Decoder, target any) error {
	if target == d.handedBack {
		d.handedBack = nil
		return errors.ErrUnsupported
	}
	value, o := reflect.ValueOf(target).Elem(), &d.objects[len(d.objects)-1]
	if i := o.memberAt(value.UnsafeAddr()); i >= 0 {
		if o.member, o.items = o.members[i], 0; o.seen&(1<<i) != 0 {
			return blame("", client.CodeRepeatedField, "given more than once")
		}
		if o.seen |= 1 << i; in.PeekKind() == 'n' { // null is the same as leaving the field out.
			return in.SkipValue()
		}
		o.given |= 1 << i
		if o.member.Items != nil {
			return expect(in, '[', "a JSON array", errors.ErrUnsupported)
		}
	} else if o.member.Items != nil {
		if o.items++; o.items > o.member.MaxItems {
			o.items = 0
			return blame("", client.CodeTooLarge, "has more than the limit of %d items", o.member.MaxItems)
		}
	}
	switch {
	case value.Kind() == reflect.Pointer:
		return errors.ErrUnsupported
	case o.member.members != nil:
		return d.object(in, target, o.member)
	}
	if e, ok := target.(*entry); ok {
		return d.entry(e)
	}
	raw, err := in.ReadValue()
	if err != nil {
		return err
	}
	return readValue(raw, target, o.member)
}

// memberAt returns the index of the member whose Go field is at address, or -1.
func (o *object) memberAt(address uintptr) int {
	return slices.IndexFunc(o.members, func(member *rule) bool { return o.address+member.offset == address })
}

// has reports whether the named member was given.
func (o *object) has(name string) bool {
	return o.given&(1<<slices.IndexFunc(o.members, func(member *rule) bool { return member.name == name })) != 0
}

// expect returns then if the next value is of the given kind.
func expect(in *jsontext.Decoder, kind jsontext.Kind, what string, then error) error {
	if in.PeekKind() == kind {
		return then
	}
	if _, err := in.ReadValue(); err != nil {
		return err
	}
	return invalid("must be %s", what)
}

// object reads a struct. After a fault it stays in d.objects, which then say where the fault is.
func (d *decoder) object(in *jsontext.Decoder, target any, r *rule) error {
	if err := expect(in, '{', "a JSON object", nil); err != nil {
		return err
	}
	d.objects, d.handedBack = append(d.objects, object{address: reflect.ValueOf(target).Pointer(), members: r.members}), target
	err := json.UnmarshalDecode(in, target)
	o := &d.objects[len(d.objects)-1]
	if unknown, ok := errors.AsType[*json.SemanticError](err); ok && errors.Is(err, json.ErrUnknownName) {
		name := excerpt(unquote(d.body[unknown.ByteOffset:in.InputOffset()]))
		o.member = nil
		return blame(name, client.CodeUnknownField, "unknown field; %s", hint(name, r.memberNames()))
	} else if err != nil {
		return err
	}
	o.member = nil
	for i, member := range o.members {
		if member.required && o.given&(1<<i) == 0 {
			return blame(member.name, client.CodeMissingField, "is required")
		}
	}
	if err := checkTogether(target, o); err != nil {
		return err
	}
	d.objects = d.objects[:len(d.objects)-1]
	return nil
}

// within gives a fault its path, such as preconditions[1].op.
func (f *fault) within(objects []object) *client.Problem {
	var path []string
	for _, o := range objects {
		switch {
		case o.member == nil:
		case o.items > 0 && o.member.members != nil:
			path = append(path, fmt.Sprintf("%s[%d]", o.member.name, o.items-1))
		default:
			path = append(path, o.member.name)
		}
	}
	if f.field != "" {
		path = append(path, f.field)
	}
	if path == nil {
		return problem(f.code, "%s", f.text)
	}
	return fieldProblem(f.code, strings.Join(path, "."), "%s", f.text)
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
