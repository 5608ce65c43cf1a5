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
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// reloadPeriod is how soon a running executor sees a change to the file.
const reloadPeriod = 500 * time.Millisecond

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
}

type hash = [sha256.Size]byte

// Set is the tokens of one file. Any goroutine may look one up.
type Set struct {
	path   string
	text   []byte
	byHash atomic.Pointer[map[hash]Token]
}

// Open reads the file at path.
func Open(path string) (*Set, error) {
	s := &Set{path: path}
	if _, err := s.reload(); err != nil {
		return nil, err
	}
	return s, nil
}

// Lookup returns the token that has this secret.
func (s *Set) Lookup(secret string) (Token, bool) {
	token, ok := (*s.byHash.Load())[sha256.Sum256([]byte(secret))]
	return token, ok
}

// Run follows the file until ctx ends. While the file is missing or malformed the last good tokens
// stay in force, so that a slip in an editor does not lock every client out.
func (s *Set) Run(ctx context.Context, log *slog.Logger) {
	ticker := time.NewTicker(reloadPeriod)
	defer ticker.Stop()
	reported := ""
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		switch changed, err := s.reload(); {
		case err == nil:
			if reported = ""; changed {
				log.Info("tokens reloaded", "tokens", len(*s.byHash.Load()))
			}
		case err.Error() != reported:
			reported = err.Error()
			log.Error("tokens not reloaded; the previous ones stay in force", "error", err)
		}
	}
}

func (s *Set) reload() (changed bool, err error) {
	text, err := os.ReadFile(s.path)
	if err != nil {
		return false, fmt.Errorf("tokens: %w", err)
	}
	if s.byHash.Load() != nil && bytes.Equal(text, s.text) {
		return false, nil
	}
	entries, err := parse(s.path, text)
	if err != nil {
		return false, err
	}
	byHash := make(map[hash]Token, len(entries))
	for _, e := range entries {
		byHash[e.hash] = e.Token
	}
	s.text = text
	s.byHash.Store(&byHash)
	return true, nil
}
