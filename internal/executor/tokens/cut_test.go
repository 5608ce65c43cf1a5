package tokens

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestNoDamageWidensAToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	must.Get(Add(path, Token{Name: "root", Scope: Admin}))
	desk := Token{Name: "desk", Scope: Submit, Prefix: "{desk-a:"}
	must.Get(Add(path, desk))
	whole := string(must.Get(os.ReadFile(path)))
	damaged := []string{strings.Replace(whole, " prefix=", "\nprefix=", 1), strings.Replace(whole, "-a:", "#a:", 1)}
	for _, wrap := range []string{"\n\nprefix=", "\r\n \r\n# Its own keys.\r\n\tprefix=", "\nPrefix=", "\nprefix = ", "\n--prefix=", "\nprefix: ", "\nprefix\n="} {
		damaged = append(damaged, strings.Replace(whole, " prefix=", wrap, 1))
	}
	damaged = append(damaged, strings.TrimSpace(damaged[0]))
	for end := strings.Index(whole, "desk") + 1; end < len(whole); end++ {
		damaged = append(damaged, whole[:end])
	}
	for _, text := range damaged {
		check := func(when string) {
			list, damage := List(path)
			for _, token := range list {
				if token.Name == desk.Name && token != desk || damage == nil {
					t.Fatalf("%q, %s, admits %+v, and the damage is %v", text, when, token, damage)
				}
			}
		}
		write(t, path, text)
		check("as it is")
		must.Get(Add(path, Token{Name: "other", Scope: Admin}))
		check("after an addition")
		must.Do(t, Remove(path, "root"))
		check("after a removal")
	}
}

func TestALastLineNeedsNoLineBreakIfNothingCouldNarrowIt(t *testing.T) {
	hash := " sha256:" + strings.Repeat("0", 64)
	for _, line := range []string{"a admin" + hash, "a read" + hash + " # a note", "a read" + hash + "\n  "} {
		if entries, damage := parse("tokens", []byte(line)); len(entries) != 1 || damage != nil {
			t.Errorf("%q gives %v, %v", line, entries, damage)
		}
	}
}

func TestRemovingATokenTakesItsSlippedPrefixToo(t *testing.T) {
	for _, wrap := range []string{"\nprefix=", "\n\n# Its own keys.\nprefix="} {
		for _, end := range []string{"\n", ""} {
			path := filepath.Join(t.TempDir(), "tokens")
			root := Token{Name: "root", Scope: Admin}
			must.Get(Add(path, root))
			must.Get(Add(path, Token{Name: "desk", Scope: Submit, Prefix: "desk-"}))
			write(t, path, strings.TrimSpace(strings.Replace(string(must.Get(os.ReadFile(path))), " prefix=", wrap, 1))+end)
			must.Do(t, Remove(path, "desk"))
			if list, damage := List(path); len(list) != 1 || list[0] != root || damage != nil {
				t.Errorf("after %q: %+v, and the damage is %v", wrap, list, damage)
			}
		}
	}
}
