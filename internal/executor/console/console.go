// Package console serves the operators' web page from files embedded in the binary.
//
// The files hold no cluster data, so they need no token: the page asks for one and sends it to the API itself.
// No cookie is used and no frame is allowed, so another site cannot act in an operator's name.
// The page loads nothing from another origin and cannot turn a string into markup, because order keys and revert
// reasons are written by strangers.
package console

import (
	"embed"
	"net/http"
	"path"
	"strings"
)

// Path is where the API mounts Handler.
const Path = "/ui/"

//go:embed static
var files embed.FS

// Trusted Types with no policy makes every HTML sink, such as innerHTML, throw.
const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Handler serves the page and its files. Mount it at Path.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", contentPolicy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		// An upgraded API must not meet the previous release's script.
		h.Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, r, files, path.Join("static", strings.TrimPrefix(r.URL.Path, Path)))
	})
}
