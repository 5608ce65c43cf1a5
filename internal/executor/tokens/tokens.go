// Package tokens keeps the API's bearer tokens. A file holds each token's name, scope and SHA-256
// hash, never its secret, and a running executor follows changes to that file.
//
// A secret has 128 random bits, so a fast hash is as safe as a slow one, and looking its hash up
// in a map tells a timing observer nothing about any secret.
package tokens

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
)

// reloadPeriod is how often a running executor reads the file. A revocation takes two reads.
const reloadPeriod = 250 * time.Millisecond

// Scope is what a token may do. Each scope includes the lesser ones.
type Scope uint8

// The scopes.
const (
	Read Scope = iota + 1
	Submit
	Admin
)

var scopeNames = []string{"", "read", "submit", "admin"}

// Allows reports whether a token of this scope may do what needs another.
func (s Scope) Allows(needed Scope) bool { return s >= needed }

func (s Scope) String() string { return scopeNames[s] }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Scope) UnmarshalText(text []byte) error {
	i := slices.Index(scopeNames, string(bytes.ToLower(text)))
	if i < 1 {
		return errScope
	}
	*s = Scope(i)
	return nil
}

// Token is who holds a secret, and what they may do.
type Token struct {
	Name  string
	Scope Scope
	// Prefix, unless empty, confines the token to the keys that start with it.
	Prefix string
	Limits Limits
}

type hash = [sha256.Size]byte

// Set is the tokens of one file. Any goroutine may look one up.
type Set struct {
	path string
	// last is what the last read gave. byHash adds what the one before gave, so that a token
	// outlives a copy in progress.
	last   map[hash]Token
	byHash atomic.Pointer[map[hash]Token]
	denied atomic.Bool
}

// Open reads the file at path. It fails if the file is damaged and gives no token at all.
func Open(path string) (*Set, error) {
	s := &Set{path: path}
	if err := s.read(); err != nil && len(s.last) == 0 {
		return nil, err
	}
	return s, nil
}

// DigestOf returns what Run would tell of the file at path, or zero if Open fails.
func DigestOf(path string) uint64 {
	s, err := Open(path)
	if err != nil {
		return 0
	}
	return s.digest()
}

// Lookup returns the token that has this secret.
func (s *Set) Lookup(secret string) (Token, bool) {
	token, ok := (*s.byHash.Load())[sha256.Sum256([]byte(secret))]
	return token, ok
}

// All returns every token, in no order.
func (s *Set) All() []Token { return slices.Collect(maps.Values(*s.byHash.Load())) }

// Denied reports whether the file may not be read, as after a copy that has yet to be given its owner.
// Nothing is then known of any token.
func (s *Set) Denied() bool { return s.denied.Load() }

// Run follows the file until ctx ends. Only its sound lines count, so a file that is missing or empty
// admits nobody until it is back. After each read, tell is given the tokens' digest and what is wrong
// with the file, if that has lasted.
func (s *Set) Run(ctx context.Context, tell func(digest uint64, damage error)) {
	sound := true
	for range threads.Ticks(ctx, reloadPeriod) {
		err := s.read()
		if err == nil || !sound {
			tell(s.digest(), err)
		}
		sound = err == nil
	}
}

func (s *Set) read() error {
	entries, err := readFile(s.path)
	if errors.Is(err, textfile.ErrUnfinished) && s.last != nil {
		return err
	}
	found := make(map[hash]Token, len(entries))
	for _, e := range entries {
		found[e.hash] = e.Token
	}
	admitted := map[hash]Token{}
	maps.Copy(admitted, s.last)
	maps.Copy(admitted, found)
	s.last = found
	s.denied.Store(errors.Is(err, fs.ErrPermission))
	s.byHash.Store(&admitted)
	return err
}

// digest stands for who is admitted with which rights, in any order. It is not zero.
func (s *Set) digest() (digest uint64) {
	for hash, token := range s.last {
		sum := sha256.Sum256(append(append(hash[:], byte(token.Scope)), token.Prefix+token.Limits.String()...))
		digest ^= binary.BigEndian.Uint64(sum[:])
	}
	return digest | 1
}
