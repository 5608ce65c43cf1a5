package cli

import (
	"reflect"
	"regexp"

	"github.com/alecthomas/kong"
)

var zeroPadded = regexp.MustCompile(`^([+-]?)0[0_]*(\d[\d_]*)$`)

// decimalIntegers keeps kong from reading 010 as octal, which would name another chain or nonce.
func decimalIntegers() (options []kong.Option) {
	standard := kong.NewRegistry().RegisterDefaults()
	unpadded := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if text, ok := ctx.Scan.Peek().Value.(string); ok {
			ctx.Scan.PushTyped(zeroPadded.ReplaceAllString(text, "$1$2"), ctx.Scan.Pop().Type)
		}
		return standard.ForValue(target).Decode(ctx, target)
	})
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, unpadded))
	}
	return options
}
