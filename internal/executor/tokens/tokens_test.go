package tokens

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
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

// followed is a token file that a Set follows.
type followed struct {
	t      *testing.T
	path   string
	set    *Set
	damage atomic.Pointer[error]
}

func follow(t *testing.T, path string) *followed {
	f := &followed{t: t, path: path, set: must.Get(Open(path))}
	go f.set.Run(t.Context(), func(_ uint64, damage error) { f.damage.Store(&damage) })
	time.Sleep(reloadPeriod / 2)
	return f
}

func (f *followed) expect(reads int, when, secret string, want bool) {
	f.t.Helper()
	time.Sleep(time.Duration(reads) * reloadPeriod)
	synctest.Wait()
	if _, ok := f.set.Lookup(secret); ok != want {
		f.t.Fatalf("%s: valid = %t", when, ok)
	}
}

func TestRotationNeedsNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tokens")
		old := must.Get(Add(path, Token{Name: "old", Scope: Admin}))
		f := follow(t, path)
		fresh := must.Get(Add(path, Token{Name: "fresh", Scope: Admin}))
		f.expect(1, "added", fresh, true)
		must.Do(t, Remove(path, "old"))
		f.expect(2, "removed", old, false)
		good := string(must.Get(os.ReadFile(path)))
		write(t, path, "")
		f.expect(1, "while the file is being copied", fresh, true)
		write(t, path, good)
		if f.expect(1, "once it is copied", fresh, true); *f.damage.Load() != nil {
			t.Error(*f.damage.Load())
		}
		must.Do(t, Remove(path, "fresh"))
		f.expect(2, "the last one removed", fresh, false)
	})
}

func TestADamagedFileKeepsNoRevokedTokenAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tokens")
		kept := must.Get(Add(path, Token{Name: "kept", Scope: Admin}))
		good := string(must.Get(os.ReadFile(path)))
		revoked := must.Get(Add(path, Token{Name: "revoked", Scope: Admin}))
		f := follow(t, path)

		write(t, path, "pasted admin "+revoked+"\n"+good)
		f.expect(2, "a bad line", revoked, false)
		f.expect(0, "a bad line", kept, true)
		if text := fmt.Sprint(*f.damage.Load()); !strings.Contains(text, "tokens:1") || strings.Contains(text, revoked) {
			t.Errorf("the damage must name the line, without its text: %s", text)
		}
		for name, damage := range map[string]func(){
			"emptied":      func() { write(t, path, "") },
			"deleted":      func() { must.Do(t, os.Remove(path)) },
			"half written": func() { write(t, path, good[:len(good)-9]) },
		} {
			damage()
			if f.expect(2, name, kept, false); *f.damage.Load() == nil {
				t.Errorf("%s: no damage is told", name)
			}
			write(t, path, good)
			f.expect(1, "back after it was "+name, kept, true)
		}
	})
}

func TestRemoveWorksOnADamagedFileAndLeavesNoCopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	secret := must.Get(Add(path, Token{Name: "desk", Scope: Read}))
	text := string(must.Get(os.ReadFile(path)))
	write(t, path, text+strings.Replace(text, "desk", "copy", 1)+"nonsense\n")
	kept := must.Get(Add(path, Token{Name: "kept", Scope: Read}))
	must.Do(t, Remove(path, "desk"))
	set := must.Get(Open(path))
	_, alive := set.Lookup(secret)
	if _, ok := set.Lookup(kept); alive || !ok {
		t.Errorf("the removed token is valid: %t; the other: %t", alive, ok)
	}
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

func TestALineWithABadPrefixAdmitsNobody(t *testing.T) {
	hash := " sha256:" + strings.Repeat("0", 64)
	for line, want := range map[string]string{
		"a submit" + hash + " prefix={desk%20%231:": "{desk #1:",
		"a submit" + hash + " prefix=":              "",
		"a submit" + hash + " prefix=100%":          "",
		"a submit" + hash + " {desk:":               "",
		"a admin" + hash + " prefix={desk:":         "",
	} {
		path := filepath.Join(t.TempDir(), "tokens")
		must.Do(t, os.WriteFile(path, []byte(line+"\n"), 0o600))
		if list, err := List(path); want == "" && (err == nil || len(list) > 0) || want != "" && (err != nil || list[0].Prefix != want) {
			t.Errorf("%q gives %+v, %v", line, list, err)
		}
	}
}
