package api

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/agnivade/levenshtein"

	"github.com/kestrel-perps/kestrel/client"
)

func problem(code, format string, args ...any) *client.Problem {
	return client.NewProblem(code, fmt.Sprintf(format, args...))
}

func fieldProblem(code, field, format string, args ...any) *client.Problem {
	p := problem(code, "%s: %s", field, fmt.Sprintf(format, args...))
	p.Field = field
	return p
}

// mustWait reports whether the same request could succeed later, but not at once.
func mustWait(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

// excerpt bounds a user's text before it is repeated in a reply.
func excerpt[T string | []byte](text T) string {
	const most = 80
	if len(text) > most {
		return strings.ToValidUTF8(string(text[:most]), "") + "…"
	}
	return strings.ToValidUTF8(string(text), "\uFFFD")
}

// hint names the known name that was probably meant, or else all of them.
func hint(name string, known []string) string {
	name = strings.ToLower(name)
	best, least := "", 2+len(name)/5
	for _, candidate := range known {
		if distance := levenshtein.ComputeDistance(name, candidate); distance < least {
			best, least = candidate, distance
		}
	}
	switch {
	case best != "":
		return fmt.Sprintf("did you mean %q?", best)
	case len(known) == 0:
		return "there are none here"
	}
	return "expected one of: " + strings.Join(known, ", ")
}
