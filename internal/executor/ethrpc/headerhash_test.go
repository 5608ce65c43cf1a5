package ethrpc

import (
	"math/big"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/valyala/fastjson"
)

// randomHeader fills the first fields of a header, whichever go-ethereum has.
func randomHeader(t testing.TB, fields int) *fastjson.Value {
	var header types.Header
	source := rand.NewChaCha8([32]byte{})
	for i := range fields {
		field := reflect.ValueOf(&header).Elem().Field(i)
		if field.Kind() == reflect.Pointer {
			field.Set(reflect.New(field.Type().Elem()))
			field = field.Elem()
		}
		switch v := field.Addr().Interface().(type) {
		case *big.Int:
			v.SetUint64(source.Uint64())
		case *uint64:
			*v = source.Uint64()
		case *[]byte:
			*v = []byte("extra")
		default:
			_, _ = source.Read(field.Bytes())
		}
	}
	text, err := header.MarshalJSON()
	if err != nil {
		t.Fatal(err)
	}
	return fastjson.MustParseBytes(text)
}

// A field that go-ethereum adds to its headers fails this test until hashesRight reads it.
func TestEveryFieldOfAHeaderCountsInItsHash(t *testing.T) {
	const frontierFields = 15
	for fields := frontierFields; fields <= reflect.TypeFor[types.Header]().NumField(); fields++ {
		block := randomHeader(t, fields)
		if !hashesRight(block) {
			t.Errorf("a sound header of %d fields does not give its hash", fields)
		}
		block.GetObject().Visit(func(name []byte, v *fastjson.Value) {
			if isNull(v) {
				return
			}
			text := string(v.GetStringBytes())
			last := "0"
			if strings.HasSuffix(text, last) {
				last = "1"
			}
			for _, wrong := range []string{`"` + text[:len(text)-1] + last + `"`, `"0xzz"`, `null`} {
				changed := fastjson.MustParse(block.String())
				if changed.Set(string(name), fastjson.MustParse(wrong)); hashesRight(changed) {
					t.Errorf("a header of %d fields gives its hash with %s for %s", fields, wrong, name)
				}
			}
		})
	}
	if hashesRight(nil) || hashesRight(fastjson.MustParse("null")) {
		t.Error("no block gives a hash")
	}
}

func BenchmarkHashesRight(b *testing.B) {
	block := randomHeader(b, reflect.TypeFor[types.Header]().NumField())
	hash := block.Get("hash").String()
	block.Set("transactions", fastjson.MustParse("["+strings.Repeat(hash+",", 1999)+hash+"]"))
	for b.Loop() {
		hashesRight(block)
	}
}
