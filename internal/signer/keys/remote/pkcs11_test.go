//go:build cgo

package remote

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/miekg/pkcs11"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const softHSM = "/usr/lib/softhsm/libsofthsm2.so"

// addToken has another process make a token, and puts a key on it with the PIN in dir. The key is then used through module.
func addToken(t *testing.T, stores *Stores, dir, label, module string) (key *Key) {
	must.Get(exec.Command("softhsm2-util", "--init-token", "--free", "--label", label, "--pin", "4711", "--so-pin", "unused").CombinedOutput())
	uri := fmt.Sprintf("pkcs11:token=%s;object=key?module-path=%s&pin-source=%s/pin", label, softHSM, dir)
	token := must.Get(openToken(must.Get(url.Parse(uri)), stores.Paths))
	soon(t, "the new token is found", func() error {
		return token.with(func(s *session) error {
			ctx := token.module
			writable, err := ctx.OpenSession(must.Get(ctx.GetSessionInfo(s.handle)).SlotID, pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION)
			must.Do(t, err)
			both := []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_TOKEN, true), pkcs11.NewAttribute(pkcs11.CKA_LABEL, "key")}
			secp256k1 := pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, []byte{6, 5, 0x2b, 0x81, 4, 0, 10})
			_, _, err = ctx.GenerateKeyPair(writable, []*pkcs11.Mechanism{pkcs11.NewMechanism(pkcs11.CKM_EC_KEY_PAIR_GEN, nil)},
				append([]*pkcs11.Attribute{secp256k1}, both...), append(both, pkcs11.NewAttribute(pkcs11.CKA_SIGN, true)))
			must.Do(t, ctx.CloseSession(writable))
			return err
		})
	})
	soon(t, "the new key is read", func() (err error) {
		key, err = stores.Open(t.Context(), strings.Replace(uri, softHSM, module, 1))
		return err
	})
	return key
}

func soon(t *testing.T, what string, try func() error) {
	t.Helper()
	for end := time.Now().Add(20 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(end) {
			t.Fatalf("not so that %s: %v", what, err)
		}
	}
}

func useSoftHSM(t *testing.T) (dir, tokens string) {
	if _, err := os.Stat(softHSM); err != nil {
		t.Skip("needs Debian's softhsm2")
	}
	dir = t.TempDir()
	tokens = filepath.Join(dir, "tokens")
	must.Do(t, os.Mkdir(tokens, 0o700))
	must.Do(t, os.WriteFile(filepath.Join(dir, "pin"), []byte("4711"), 0o600))
	must.Do(t, os.WriteFile(filepath.Join(dir, "conf"), []byte("directories.tokendir = "+tokens+"\n"), 0o600))
	t.Setenv("SOFTHSM2_CONF", filepath.Join(dir, "conf"))
	return dir, tokens
}

// crashing passes every call on to SoftHSM, but C_Sign evaluates FAULT while the file CRASH exists.
const crashing = `
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
typedef unsigned long call(void*, void*, void*, void*, void*);
enum { sign = 44, entries = 69 };
static call **real, *own[entries];
static unsigned long crash(void *a, void *b, void *c, void *d, void *e) {
	return access(CRASH, F_OK) ? real[sign](a, b, c, d, e) : FAULT;
}
unsigned long C_GetFunctionList(call ***list) {
	((unsigned long (*)(call***))dlsym(dlopen(REAL, RTLD_NOW), "C_GetFunctionList"))(&real);
	*list = memcpy(own, real, sizeof own);
	own[sign] = crash;
	return 0;
}`

// outlastsFault fails unless a call that meets a fault in its module ends, and the key then signs again.
func outlastsFault(t *testing.T, stores *Stores, fault string) {
	dir, _ := useSoftHSM(t)
	module, crash := filepath.Join(dir, "crashing.so"), filepath.Join(dir, "crash")
	compile := exec.Command("cc", "-shared", "-fPIC", "-DFAULT="+fault, fmt.Sprintf("-DREAL=%q", softHSM), fmt.Sprintf("-DCRASH=%q", crash), "-o", module, "-xc", "-", "-ldl")
	compile.Stdin, compile.Stderr = strings.NewReader(crashing), t.Output()
	must.Do(t, compile.Run())
	key := addToken(t, stores, dir, "crashing", module)
	must.Get(key.Sign(t.Context(), digests(1)))
	must.Do(t, os.WriteFile(crash, nil, 0o600))
	if _, err := key.Sign(t.Context(), digests(3)); err == nil || !strings.Contains(err.Error(), "crashing.so has ended") {
		t.Errorf("got %v", err)
	}
	must.Do(t, os.Remove(crash))
	soon(t, "it signs again", func() error {
		_, err := key.Sign(t.Context(), digests(3))
		return err
	})
}

func TestAModulesCrashOnlyFailsItsCalls(t *testing.T) {
	outlastsFault(t, &Stores{MaxCheckAge: time.Minute}, "*(volatile int*)0")
}

// Bug 449.
func TestAModuleThatHangsIsStartedAgain(t *testing.T) {
	outlastsFault(t, &Stores{MaxCheckAge: time.Minute, hungAfter: 8 * time.Second}, "({ for (;;) pause(); 0; })")
}

func TestAModulesNextProcessDoesNotTryARefusedPIN(t *testing.T) {
	dir, _ := useSoftHSM(t)
	key := addToken(t, &Stores{MaxCheckAge: time.Minute}, dir, "guarded", softHSM)
	must.Do(t, os.WriteFile(filepath.Join(dir, "pin"), []byte("wrong"), 0o600))
	process := key.device.(*childKey).process
	for _, want := range []string{"CKR_PIN_INCORRECT", "has refused the PIN"} {
		must.Do(t, must.Get(process.running()).client.Close())
		var err error
		soon(t, "another process answers", func() error {
			if _, err = key.ReadAddress(t.Context()); err != nil && strings.Contains(err.Error(), "has ended") {
				return err
			}
			return nil
		})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("want %q, got %v", want, err)
		}
	}
	must.Do(t, os.WriteFile(filepath.Join(dir, "pin"), []byte("4711"), 0o600))
	must.Get(key.Sign(t.Context(), digests(1)))
}

// A signer names its keys in turn, and ends at the first error.
func TestNamingAKeyAsksNothingOfItsModule(t *testing.T) {
	key, err := new(Stores).Name(t.Context(), "pkcs11:token=t;object=key?module-path=/absent.so&pin-source=pin", common.Address{})
	must.Do(t, err)
	if _, err := key.ReadAddress(t.Context()); err == nil || !strings.Contains(err.Error(), "cannot be loaded") {
		t.Errorf("got %v", err)
	}
}

func TestATokenThatIsNewOrWasAwayIsFound(t *testing.T) {
	dir, tokens := useSoftHSM(t)
	stores := &Stores{MaxCheckAge: time.Minute}
	first, second := addToken(t, stores, dir, "first", softHSM), addToken(t, stores, dir, "second", softHSM)
	sign := func(key *Key) func() error {
		return func() error {
			_, err := key.Sign(t.Context(), digests(1))
			return err
		}
	}
	must.Do(t, sign(first)())

	must.Do(t, os.Rename(tokens, tokens+".away"))
	for range 2 * pkcs11Calls { // Each failure closes a session.
		if sign(first)() == nil {
			t.Fatal("a token that is away signs")
		}
	}
	must.Do(t, os.Rename(tokens+".away", tokens))
	soon(t, "the first token signs again", sign(first))
	soon(t, "the second does", sign(second))
}
