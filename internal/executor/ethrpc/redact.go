package ethrpc

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

const (
	// minRun is how many characters in a row of a credential give too much of it away.
	minRun = 8
	// minSecret is the length from which a whole password or query value is hidden. Blanking a shorter one out of ordinary words would reveal it.
	minSecret = 4
	// minKeyLabel is the length from which one label of a host's name may be a key.
	minKeyLabel = 16
)

// redactor hides an endpoint's URL, which dial errors quote, and its credentials, which providers echo in whole or in part.
type redactor struct {
	// pieces are in lower case.
	pieces []string
}

func basicCredentials(user *url.Userinfo) string {
	password, _ := user.Password()
	return base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
}

func newRedactor(u *url.URL) *redactor {
	r := &redactor{}
	add := func(least int, secrets ...string) {
		for _, secret := range secrets {
			for start, run := 0, min(len(secret), minRun); len(secret) >= least && start+run <= len(secret); start++ {
				r.pieces = append(r.pieces, lowerASCII(secret[start:start+run]))
				r.pieces = append(r.pieces, encodings([]byte(secret[start:start+run]))...)
			}
		}
	}
	add(minRun, strings.FieldsFunc(u.Path+"/"+u.EscapedPath()+"/"+u.RawQuery, func(c rune) bool { return strings.ContainsRune("/&=", c) })...)
	add(minKeyLabel, strings.Split(u.Hostname(), ".")...)
	for _, values := range u.Query() {
		add(minSecret, values...)
	}
	if password, _ := u.User.Password(); u.User != nil {
		add(minRun, u.User.Username())
		add(minSecret, password, basicCredentials(u.User))
	}
	if len(u.Hostname()) >= minRun {
		r.pieces = append(r.pieces, lowerASCII(u.Hostname()))
	}
	slices.Sort(r.pieces)
	r.pieces = slices.Compact(r.pieces)
	return r
}

// encodings returns a piece in hex, in percent-encoding and in both kinds of base64. Pieces begin at every place of their
// secret, so some line up with base64's groups wherever the encoded text begins.
func encodings(piece []byte) []string {
	groups := piece[:len(piece)/3*3]
	if len(groups) < 6 { // A shorter one would match ordinary words.
		groups = piece
	}
	return []string{
		hex.EncodeToString(piece), "%" + strings.ReplaceAll(fmt.Sprintf("% x", piece), " ", "%"),
		lowerASCII(base64.StdEncoding.EncodeToString(groups)), lowerASCII(base64.URLEncoding.EncodeToString(groups)),
	}
}

// Replace returns the start of a text, with each stretch that the pieces cover blanked. No more than that is ever shown.
func (r *redactor) Replace(text string) string {
	const most = 8 * maxDetail
	lower, hidden := lowerASCII(text[:min(len(text), 2*most)]), []bool(nil)
	for _, piece := range r.pieces {
		for from := 0; ; from++ {
			at := strings.Index(lower[from:], piece)
			if at < 0 {
				break
			}
			if from += at; hidden == nil {
				hidden = make([]bool, len(lower))
			}
			copy(hidden[from:], slices.Repeat([]bool{true}, len(piece)))
		}
	}
	if text = text[:min(len(text), most)]; hidden == nil {
		return text
	}
	var shown strings.Builder
	for i := range len(text) {
		if !hidden[i] {
			shown.WriteByte(text[i])
		} else if i == 0 || !hidden[i-1] {
			shown.WriteString("[redacted]")
		}
	}
	return shown.String()
}

// lowerASCII keeps every byte in its place, which strings.ToLower does not.
func lowerASCII(text string) string {
	lower := []byte(text)
	for i, c := range lower {
		if 'A' <= c && c <= 'Z' {
			lower[i] = c - 'A' + 'a'
		}
	}
	return string(lower)
}
