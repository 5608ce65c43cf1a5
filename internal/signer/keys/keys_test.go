package keys

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func file(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestKeystore(t *testing.T) {
	dir := t.TempDir()
	store := must.Get(Open(dir, file(t, "correct horse")))
	addresses := must.Get(store.Generate(6, Light))
	loaded := must.Get(must.Get(Open(dir, file(t, "\ufeffcorrect horse\r\n"))).Load(addresses))
	for i, address := range addresses {
		if crypto.PubkeyToAddress(loaded[i].PublicKey) != address {
			t.Errorf("key %d is not that of %s", i, address)
		}
		if strings.Contains(string(must.Get(os.ReadFile(store.path(address)))), hex.EncodeToString(crypto.FromECDSA(loaded[i]))) {
			t.Errorf("key %d is on disk in the clear", i)
		}
	}
	if _, err := must.Get(Open(dir, file(t, "wrong horse"))).Load(addresses); err == nil || !strings.Contains(err.Error(), "passphrase is wrong") {
		t.Errorf("with a wrong passphrase: %v", err)
	}
	if err := os.Rename(store.path(addresses[0]), store.path(addresses[1])); err != nil {
		t.Fatal(err)
	}
	for _, address := range addresses[:2] {
		if _, err := store.Load([]common.Address{address}); err == nil || !strings.Contains(err.Error(), store.path(address)) {
			t.Errorf("with a missing or misnamed file: %v", err)
		}
	}
}

func TestAPassphraseMustExistAndBeSecret(t *testing.T) {
	exposed := file(t, "words")
	if err := os.Chmod(exposed, 0o644); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{exposed, file(t, "\n")} {
		if _, err := Open(t.TempDir(), path); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("got %v", err)
		}
	}
}

func TestReadTakesHexAndNeverQuotesIt(t *testing.T) {
	private := must.Get(crypto.GenerateKey())
	digits := hex.EncodeToString(crypto.FromECDSA(private))
	for _, text := range []string{digits, "0x" + digits + "\r\n", " 0X" + strings.ToUpper(digits)} {
		if got, err := Read(file(t, text), ""); err != nil || !got.Equal(private) {
			t.Errorf("got %v", err)
		}
	}
	for _, text := range []string{"", digits[1:], digits + "z", "{" + digits, `{"version":3,"id":"00000000-0000-0000-0000-000000000000","crypto":{"cipher":"aes-128-ctr"}}`} {
		if _, err := Read(file(t, text), ""); !errors.Is(err, errFormat) {
			t.Errorf("got %v", err)
		}
	}
}
