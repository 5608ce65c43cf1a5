package tokens

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-perps/kestrel/internal/must"
)

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyTheSecretFindsItsToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	want := Token{Name: "desk", Scope: Submit}
	secret := must.Get(Add(path, want))
	set := must.Get(Open(path))
	if got, ok := set.Lookup(secret); !ok || got != want {
		t.Fatalf("got %v, %t", got, ok)
	}
	text := string(must.Get(os.ReadFile(path)))
	if strings.Contains(text, secret[len(secretPrefix):]) {
		t.Error("the file holds the secret")
	}
	for _, wrong := range append(strings.Fields(text), "", secret[1:], secret+" ") {
		if _, ok := set.Lookup(wrong); ok {
			t.Errorf("%q is taken for a token", wrong)
		}
	}
	if _, err := Add(path, want); err == nil {
		t.Error("a name was given out twice")
	}
}

func TestScopesNest(t *testing.T) {
	if !Admin.Allows(Submit) || !Submit.Allows(Read) || Submit.Allows(Admin) || Read.Allows(Submit) || Scope(0).Allows(Read) {
		t.Error("scopes do not nest as read < submit < admin")
	}
}

func TestRotationNeedsNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tokens")
		old := must.Get(Add(path, Token{Name: "old", Scope: Admin}))
		set := must.Get(Open(path))
		var log bytes.Buffer
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go set.Run(ctx, slog.New(slog.NewTextHandler(&log, nil)))
		expect := func(when, secret string, want bool) {
			t.Helper()
			time.Sleep(2 * reloadPeriod)
			synctest.Wait()
			if _, ok := set.Lookup(secret); ok != want {
				t.Fatalf("%s: valid = %t", when, ok)
			}
		}

		fresh := must.Get(Add(path, Token{Name: "fresh", Scope: Admin}))
		expect("added", fresh, true)
		if err := Remove(path, "old"); err != nil {
			t.Fatal(err)
		}
		expect("removed", old, false)
		good := string(must.Get(os.ReadFile(path)))
		write(t, path, "")
		expect("while the file is being copied", fresh, true)
		write(t, path, good+"pasted admin "+old+"\n")
		expect("while the file is malformed", fresh, true)
		if text := log.String(); strings.Count(text, "tokens:3") != 1 || strings.Contains(text, old) {
			t.Errorf("the log must name the line once, without its text:\n%s", text)
		}
		write(t, path, good)
		if err := Remove(path, "fresh"); err != nil {
			t.Fatal(err)
		}
		expect("the last one removed", fresh, false)
	})
}

func TestRemovingTheOnlyLineStillRevokes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	secret := must.Get(Add(path, Token{Name: "only", Scope: Read}))
	write(t, path, strings.TrimPrefix(string(must.Get(os.ReadFile(path))), header))
	if err := Remove(path, "only"); err != nil {
		t.Fatal(err)
	}
	if _, ok := must.Get(Open(path)).Lookup(secret); ok {
		t.Error("the token is still valid")
	}
}

func TestConcurrentEditsAllCount(t *testing.T) {
	const editors = 8
	path := filepath.Join(t.TempDir(), "tokens")
	var adding sync.WaitGroup
	for i := range editors {
		adding.Go(func() { must.Get(Add(path, Token{Name: fmt.Sprint("t", i), Scope: Read})) })
	}
	adding.Wait()
	if list := must.Get(List(path)); len(list) != editors {
		t.Errorf("got %v", list)
	}
}

func TestFileAsEditorsSaveIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	secret := must.Get(Add(path, Token{Name: "desk", Scope: Read}))
	text := strings.NewReplacer("\n", " # note\r\n\r\n", " read ", "\tREAD  ").Replace(string(must.Get(os.ReadFile(path))))
	for _, saved := range []string{"\ufeff" + text, strings.ReplaceAll(text, "\n", "")} {
		write(t, path, saved)
		if token, _ := must.Get(Open(path)).Lookup(secret); token != (Token{Name: "desk", Scope: Read}) {
			t.Errorf("%q: got %v", saved, token)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(header + "desk read " + hashPrefix + strings.Repeat("ab", 32) + "\r\n")
	f.Add("desk root sha256:00")
	f.Fuzz(func(t *testing.T, text string) {
		entries, _ := parse("tokens", []byte(text))
		for _, e := range entries {
			if e.Scope < Read || e.Scope > Admin || !validName.MatchString(e.Name) {
				t.Errorf("parsed %v", e.Token)
			}
		}
	})
}

func BenchmarkLookup(b *testing.B) {
	path := filepath.Join(b.TempDir(), "tokens")
	secret := must.Get(Add(path, Token{Name: "desk", Scope: Read}))
	set := must.Get(Open(path))
	for b.Loop() {
		set.Lookup(secret)
	}
}
