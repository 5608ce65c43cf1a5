package tokens

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/kestrel-perps/kestrel/internal/textfile"
)

const (
	// secretPrefix lets secret scanners recognise a token.
	secretPrefix = "kst_"
	hashPrefix   = "sha256:"
	header       = "# API tokens: name, scope, hash. Change them with `kestrel token`.\n"
)

var (
	validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)
	lineEnd   = regexp.MustCompile(`\r\n?|\n`)

	// No error repeats a field, in case someone pasted a secret into it.
	errScope = errors.New("the scope must be read, submit or admin")
	errName  = errors.New("a token's name is up to 64 letters, digits and . _ @ -")
	errHash  = errors.New(`the hash must be "sha256:" and 64 hex digits`)
)

type entry struct {
	Token
	hash hash
	// line counts from 0.
	line int
}

// Add makes a token, creating the file if need be, and returns its secret, which is kept nowhere.
func Add(path string, token Token) (secret string, err error) {
	if !validName.MatchString(token.Name) {
		return "", errName
	}
	secret = secretPrefix + rand.Text()
	return secret, edit(path, token.Name, func(lines []string, existing *entry) ([]string, error) {
		if existing != nil {
			return nil, fmt.Errorf("there is already a token named %s: choose another name, or remove it first", token.Name)
		}
		return append(lines, fmt.Sprintf("%s %s %s%x", token.Name, token.Scope, hashPrefix, sha256.Sum256([]byte(secret)))), nil
	})
}

// Remove revokes a token.
func Remove(path, name string) error {
	return edit(path, name, func(lines []string, existing *entry) ([]string, error) {
		if existing == nil {
			return nil, errors.New("no token has that name: `kestrel token list` shows them")
		}
		return slices.Delete(lines, existing.line, existing.line+1), nil
	})
}

// List returns the file's tokens.
func List(path string) ([]Token, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	entries, err := parse(path, text)
	list := make([]Token, len(entries))
	for i, e := range entries {
		list[i] = e.Token
	}
	return list, err
}

// edit rewrites the file under a lock, so that a concurrent add cannot bring a revoked token back.
func edit(path, name string, change func(lines []string, existing *entry) ([]string, error)) error {
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer func() { _ = lock.Unlock() }() // The lock ends with the process anyway.
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte(header)
	} else if err != nil {
		return err
	}
	entries, err := parse(path, text)
	if err != nil {
		return err
	}
	var existing *entry
	if i := slices.IndexFunc(entries, func(e entry) bool { return e.Name == name }); i >= 0 {
		existing = &entries[i]
	}
	lines, err := change(split(text), existing)
	if err != nil {
		return err
	}
	return textfile.Replace(path, []byte(strings.Join(lines, "\n")+"\n"))
}

// split takes any line ending: the first comment would otherwise swallow every token.
func split(text []byte) []string {
	return lineEnd.Split(strings.TrimRight(string(textfile.Decode(text)), "\r\n"), -1)
}

func parse(path string, text []byte) ([]entry, error) {
	if len(text) == 0 { // A copy in progress looks like this, and must not revoke every token.
		return nil, fmt.Errorf("%s is empty", path)
	}
	var entries []entry
	names, hashes := map[string]bool{}, map[hash]bool{}
	for number, line := range split(text) {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		e, err := parseEntry(fields)
		if err == nil && (names[e.Name] || hashes[e.hash]) {
			err = errors.New("an earlier line has the same name or hash")
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, number+1, err)
		}
		e.line, names[e.Name], hashes[e.hash] = number, true, true
		entries = append(entries, e)
	}
	return entries, nil
}

func parseEntry(fields []string) (e entry, err error) {
	if len(fields) != 3 {
		return e, errors.New("expected a name, a scope and a hash")
	}
	if e.Name = fields[0]; !validName.MatchString(e.Name) {
		return e, errName
	}
	digits, prefixed := strings.CutPrefix(fields[2], hashPrefix)
	sum, err := hex.DecodeString(digits)
	if !prefixed || err != nil || len(sum) != sha256.Size {
		return e, errHash
	}
	e.hash = hash(sum)
	return e, e.Scope.UnmarshalText([]byte(fields[1]))
}
