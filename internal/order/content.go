package order

import (
	"crypto/sha256"
	"encoding/binary"
	"reflect"
)

// Content is a digest of what a client has ordered. It only tells a repeat of an ended order from a conflict, and neither has an effect.
type Content [8]byte

// Content is the same for two specs if one, SpeltAs the other, is Equal to it. It is stored for ever, so a field that is zero
// adds nothing: it may not have existed then.
func (s *Spec) Content() Content {
	said := *s
	said.Rearm, said.RetryReverts = uint8((&Order{Spec: s}).Rearms()), uint8(s.Retries())
	said.NoRearm, said.RetriesByDefault, said.Guarded, said.Updated, said.CountsOverhead = false, false, false, nil, false
	sum := sha256.Sum256(appendContent(nil, reflect.ValueOf(said)))
	return Content(sum[:])
}

func appendContent(b []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			if field := v.Field(i); !field.IsZero() && (field.Kind() != reflect.Slice || field.Len() > 0) {
				numbered := binary.AppendUvarint(b, uint64(i+1))
				if with := appendContent(numbered, field); field.Kind() != reflect.Struct || len(with) > len(numbered)+1 {
					b = with
				}
			}
		}
		return append(b, 0)
	case reflect.Pointer:
		return appendContent(b, v.Elem())
	case reflect.String:
		return append(binary.AppendUvarint(b, uint64(v.Len())), v.String()...)
	case reflect.Slice, reflect.Array:
		b = binary.AppendUvarint(b, uint64(v.Len()))
		if v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8 {
			return append(b, v.Bytes()...)
		}
		for i := range v.Len() {
			b = appendContent(b, v.Index(i))
		}
		return b
	case reflect.Bool:
		return b
	case reflect.Int64:
		return binary.AppendVarint(b, v.Int())
	default:
		return binary.AppendUvarint(b, v.Uint())
	}
}
