package config

import "regexp"

// Any text hashes to some selector. So a slip in a signature, a parameter's name or an alias such as "uint" would allow another function.

var (
	signature = regexp.MustCompile(`^[A-Za-z_$][\w$]*\(([a-z0-9(),\[\]]*)\)$`)
	basicType = regexp.MustCompile(`\b(address|bool|string|function|bytes([1-9]|[12]\d|3[0-2])?|u?int` +
		`(8|16|24|32|40|48|56|64|72|80|88|96|104|112|120|128|136|144|152|160|168|176|184|192|200|208|216|224|232|240|248|256))\b`)
	// In these T stands for a sound type.
	arrayOrTuple = regexp.MustCompile(`T\[([1-9]\d*)?\]|\(T(,T)*\)`)
	typeList     = regexp.MustCompile(`^(T(,T)*)?$`)
)

// isSignature reports whether text is a function's signature in the one form that compilers hash.
func isSignature(text string) bool {
	parts := signature.FindStringSubmatch(text)
	if parts == nil {
		return false
	}
	types := basicType.ReplaceAllString(parts[1], "T")
	for arrayOrTuple.MatchString(types) {
		types = arrayOrTuple.ReplaceAllString(types, "T")
	}
	return typeList.MatchString(types)
}
