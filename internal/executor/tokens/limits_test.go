package tokens

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const someAddress = "0x00000000000000000000000000000000000000aa"

func TestLimitsComeBackFromTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	limits := must.Get(NewLimits([]string{someAddress}, []string{"transfer(address, uint256)", "DEADBEEF"}, []string{someAddress, "Shared"}))
	want := Token{Name: "bot", Scope: Submit, Prefix: "{bot:", Limits: limits}
	secret := must.Get(Add(path, want))
	if got, _ := must.Get(Open(path)).Lookup(secret); got != want || !strings.Contains(got.Limits.String(), "functions=0xa9059cbb,0xdeadbeef") {
		t.Errorf("got %+v", got)
	}
	if _, err := Add(path, Token{Name: "root", Scope: Admin, Limits: limits}); err == nil {
		t.Error("an admin token seems to be limited")
	}
	if _, err := NewLimits([]string{""}, nil, nil); err == nil {
		t.Error("an unset variable lifted a limit")
	}
}

func TestNoSlipInALineLiftsALimit(t *testing.T) {
	line := "bot submit " + hashPrefix + strings.Repeat("0", 64)
	for _, end := range []string{
		" contracts=\n", " contract=" + someAddress + "\n", " contracts=" + someAddress + ", " + someAddress + "\n", " contracts=0xaa\n", " functions=*\n",
		" signers=" + someAddress + " signers=shared\n", "\nsigners=" + someAddress + "\n", " prefix=a\n\n  --function 0xdeadbeef\n", " contracts=" + someAddress,
	} {
		if entries, damage := parse("tokens", []byte(line+end)); len(entries) > 0 || damage == nil {
			t.Errorf("%q gave %+v, %v", end, entries, damage)
		}
	}
}
