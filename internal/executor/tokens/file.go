package tokens

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

const (
	// secretPrefix lets secret scanners recognise a token.
	secretPrefix = "kst_"
	hashPrefix   = "sha256:"
	// A field after the hash may be confinement and a key prefix, percent-encoded where it has a space, # or %.
	confinement = "prefix="
	header      = "# API tokens: name, scope, hash. Change them with `kestrel token`.\n"
)

// The fields of a line.
const (
	nameField = iota
	scopeField
	hashField
	firstOption
)

var (
	validName   = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)
	validPrefix = regexp.MustCompile(`^[ -.0-~]{1,256}$`)
	strayOption = regexp.MustCompile(`(?i)^-+(prefix|contract|function|signer)|^(prefix|contracts?|functions?|signers?)( ?[=:]|$)`)
	escapes     = strings.NewReplacer("%", "%25", " ", "%20", "#", "%23")
	lineEnd     = strings.NewReplacer("\r\n", "\n", "\r", "\n")

	// No error repeats a field, in case someone pasted a secret into it.
	errScope   = errors.New("the scope must be read, submit or admin")
	errName    = errors.New("a token's name is up to 64 letters, digits and . _ @ -")
	errPrefix  = errors.New("a key prefix is up to 256 printable ASCII characters other than /, with %23 for # in the file, and is only for the scopes read and submit")
	errCut     = errors.New("the line may have been cut short, and lost its prefix or its limits; if it is whole, end it with a line break")
	errWrapped = errors.New("a prefix or a limit follows on a line of its own: move it to the end of its token's line, or delete it")
	errFields  = errors.New("expected a name, a scope and a hash, and perhaps one each of prefix=TEXT, contracts=LIST, functions=LIST and signers=LIST, with commas and no spaces")
	errHash    = errors.New(`the hash must be "sha256:" and 64 hex digits`)
)

type entry struct {
	Token
	hash hash
}

// Add makes a token, creating the file if need be, and returns its secret, which is kept nowhere.
func Add(path string, token Token) (secret string, err error) {
	if !validName.MatchString(token.Name) {
		return "", errName
	}
	secret = secretPrefix + rand.Text()
	added := fmt.Sprintf("%s %s %s%x", token.Name, token.Scope, hashPrefix, sha256.Sum256([]byte(secret)))
	if token.Prefix != "" {
		if !token.mayBeConfined() {
			return "", errPrefix
		}
		added += " " + confinement + escapes.Replace(token.Prefix)
	}
	if !token.mayBeLimited() {
		return "", errLimits
	}
	added += token.Limits.String()
	return secret, edit(path, func(lines []string) ([]string, error) {
		if slices.ContainsFunc(lines, func(line string) bool { return field(line, nameField) == token.Name }) {
			return nil, fmt.Errorf("there is already a token named %s: choose another name, or remove it first", token.Name)
		}
		return slices.Insert(lines, len(lines)-1, added), nil
	})
}

// Remove revokes a token. It takes out every line with its name or its hash, sound or not, so that none
// comes to life in its place.
func Remove(path, name string) error {
	return edit(path, func(lines []string) ([]string, error) {
		hashes := map[string]bool{}
		for _, line := range lines {
			if name != "" && field(line, nameField) == name {
				hashes[strings.ToLower(field(line, hashField))] = true
			}
		}
		if len(hashes) == 0 {
			return nil, errors.New("no token has that name: `kestrel token list` shows them")
		}
		delete(hashes, "")
		revoked := func(line string) bool {
			return field(line, nameField) == name || hashes[strings.ToLower(field(line, hashField))]
		}
		var kept []string
		gone := false
		for i, line := range lines {
			if len(fields(line)) > 0 {
				gone = revoked(line) || gone && wrapped(lines[i:]) // A prefix that stayed would seem the token's above.
			}
			if !gone || len(fields(line)) == 0 {
				kept = append(kept, line)
			} else if i == len(lines)-1 {
				kept = append(kept, "") // The line before keeps its line break.
			}
		}
		return kept, nil
	})
}

// List returns the file's tokens, and what is wrong with its other lines.
func List(path string) ([]Token, error) {
	entries, err := readFile(path)
	list := make([]Token, len(entries))
	for i, e := range entries {
		list[i] = e.Token
	}
	return list, err
}

func readFile(path string) ([]entry, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return parse(path, text)
}

// edit rewrites the file under a lock, so that a concurrent add cannot bring a revoked token back.
func edit(path string, change func(lines []string) ([]string, error)) error {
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
	lines, err := change(split(text))
	if err != nil {
		return err
	}
	return textfile.Replace(path, []byte(cmp.Or(strings.Join(lines, "\n"), header)))
}

// split takes any line ending: the first comment would otherwise swallow every token.
// The last element is what follows the last line break. It is empty unless it may have been cut short.
func split(text []byte) []string {
	lines := strings.Split(lineEnd.Replace(string(textfile.Decode(text))), "\n")
	last := lines[len(lines)-1]
	if last != "" && (len(fields(last)) == 0 || wrapped([]string{last}) || strings.Contains(last, "#") || strings.EqualFold(field(last, scopeField), Admin.String())) {
		return append(lines, "") // Nothing more on that line could narrow its token.
	}
	return lines
}

// wrapped reports whether the first of some lines that is not blank or a comment is a prefix or a limit, which then belongs to a line before.
func wrapped(lines []string) bool {
	i := slices.IndexFunc(lines, func(line string) bool { return len(fields(line)) > 0 })
	return i >= 0 && strayOption.MatchString(strings.Join(fields(lines[i]), " "))
}

// fields leaves out a comment. A # within a prefix begins none, since that would shorten the prefix.
func fields(line string) []string {
	code, _, commented := strings.Cut(line, "#")
	all := strings.Fields(code)
	if last := len(all) - 1; commented && last >= 0 && strings.HasPrefix(all[last], confinement) && strings.HasSuffix(code, all[last]) {
		all[last] += "#"
	}
	return all
}

// field returns "" if the line is too short.
func field(line string, index int) string {
	if all := fields(line); index < len(all) {
		return all[index]
	}
	return ""
}

// parse returns the sound lines, and what is wrong with the first of the others.
func parse(path string, text []byte) (entries []entry, damage error) {
	if len(text) == 0 {
		return nil, fmt.Errorf("%s is empty", path)
	}
	names, hashes := map[string]bool{}, map[hash]bool{}
	lines := split(text)
	for number, line := range lines {
		if len(fields(line)) == 0 {
			continue
		}
		e, err := parseEntry(fields(line))
		if err == nil && number == len(lines)-1 {
			err = errCut
		}
		if err == nil && wrapped(lines[number+1:]) {
			err = errWrapped
		}
		if err == nil && (names[e.Name] || hashes[e.hash]) {
			err = errors.New("an earlier line has the same name or hash")
		}
		if err != nil {
			damage = cmp.Or(damage, fmt.Errorf("%s:%d: %w", path, number+1, err))
			continue
		}
		names[e.Name], hashes[e.hash] = true, true
		entries = append(entries, e)
	}
	return entries, damage
}

func parseEntry(fields []string) (e entry, err error) {
	if len(fields) < firstOption {
		return e, errFields
	}
	if e.Name = fields[nameField]; !validName.MatchString(e.Name) {
		return e, errName
	}
	digits, prefixed := strings.CutPrefix(fields[hashField], hashPrefix)
	sum, err := hex.DecodeString(digits)
	if !prefixed || err != nil || len(sum) != sha256.Size {
		return e, errHash
	}
	e.hash = hash(sum)
	if err = e.Scope.UnmarshalText([]byte(fields[scopeField])); err != nil {
		return e, err
	}
	for _, option := range fields[firstOption:] {
		if err := e.parseOption(option); err != nil {
			return e, err
		}
	}
	if !e.mayBeLimited() {
		return e, errLimits
	}
	return e, nil
}

func (t *Token) parseOption(option string) (err error) {
	text, confines := strings.CutPrefix(option, confinement)
	if !confines || t.Prefix != "" {
		return t.Limits.parseField(option)
	}
	if t.Prefix, err = url.PathUnescape(text); err != nil || !t.mayBeConfined() || strings.Contains(text, "#") {
		return errPrefix
	}
	return nil
}

func (t *Token) mayBeConfined() bool { return t.Scope != Admin && validPrefix.MatchString(t.Prefix) }
func (t *Token) mayBeLimited() bool  { return t.Scope == Submit || t.Limits == Limits{} }
