package ethrpc

import (
	"encoding/base64"
	"net/url"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/chain"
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
	// keyed means that some of the URL may be a credential.
	keyed bool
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
	r.keyed = len(r.pieces) > 0
	if len(u.Hostname()) >= minRun {
		r.pieces = append(r.pieces, lowerASCII(u.Hostname()))
	}
	slices.Sort(r.pieces)
	r.pieces = slices.Compact(r.pieces)
	return r
}

// Replace returns what may be shown of a text.
func (r *redactor) Replace(text string) string {
	text = r.withoutPieces(text)
	if r.keyed {
		return inHarmlessWords(text)
	}
	return text
}

// withoutPieces returns the start of a text, with each stretch that the pieces cover blanked.
func (r *redactor) withoutPieces(text string) string {
	const most = 8 * chain.MaxDetail
	lower, hidden := lowerASCII(text[:min(len(text), 2*most)]), []bool(nil)
	for _, piece := range r.pieces {
		for from := 0; ; from++ {
			at := strings.Index(lower[from:], piece)
			if at < 0 {
				break
			}
			from += at
			if hidden == nil {
				hidden = make([]bool, len(lower))
			}
			copy(hidden[from:], slices.Repeat([]bool{true}, len(piece)))
		}
	}
	text = text[:min(len(text), most)]
	if hidden == nil {
		return text
	}
	var shown strings.Builder
	for i := range len(text) {
		if !hidden[i] {
			shown.WriteByte(text[i])
		} else if i == 0 || !hidden[i-1] {
			shown.WriteString(redacted)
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
