//go:build cgo

package remote

import (
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/pkcs11"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

// pkcs11Calls is how many sessions sign at once on one token.
const pkcs11Calls = 16

// restartPeriod is the least time between two restarts of a module, each of which costs its other tokens a login.
const restartPeriod = 2 * time.Second

var errNoToken = errors.New("the module has no token named")

// A process has one instance of a module, and one login to a token. So these are shared, and never closed.
var loaded = struct {
	sync.Mutex
	modules map[string]*module
	tokens  map[[2]string]*token
}{modules: map[string]*module{}, tokens: map[[2]string]*token{}}

// module is a vendor's library. It may look for its tokens, or connect to them, only as it starts.
type module struct {
	*pkcs11.Ctx
	// running is held for reading during every use. starts counts the restarts, the last at startedAt.
	running   sync.RWMutex
	starts    int
	startedAt time.Time
}

// restart ends every session of the module, and has it look for its tokens again.
func (m *module) restart() {
	m.running.RLock()
	early := time.Since(m.startedAt) < restartPeriod
	m.running.RUnlock()
	if early {
		return
	}
	m.running.Lock()
	defer m.running.Unlock()
	if time.Since(m.startedAt) >= restartPeriod {
		_, _ = m.Finalize(), m.Initialize() // If it does not start, the next use finds no token and says why.
		m.starts, m.startedAt = m.starts+1, time.Now()
	}
}

type token struct {
	module *module
	label  string

	mu sync.Mutex
	// idle are sessions from the module's start with that number.
	idle  []*session
	start int
	// refused has the last PIN that the token has refused, if any. Trying it again would lock the token.
	refused []string
}

// session remembers the objects that it has found, since their handles may not outlive it.
type session struct {
	handle  pkcs11.SessionHandle
	private map[*tokenKey]pkcs11.ObjectHandle
}

// tokenKey is a key pair on a token, named as in RFC 7512: pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE.
type tokenKey struct {
	*token
	names   []*pkcs11.Attribute
	pinFile string
}

// parseToken returns a key without its token, and that one's module and label.
func parseToken(uri *url.URL, paths config.Paths) (key *tokenKey, module, label string, err error) {
	path, err := url.ParseQuery(strings.NewReplacer(";", "&", "&", "%26", "+", "%2B").Replace(uri.Opaque))
	query := uri.Query()
	if err := errors.Join(err, only(path, "token", "object", "id"), only(query, "module-path", "pin-source")); err != nil {
		return nil, "", "", err
	}
	key = &tokenKey{pinFile: paths.Resolve(strings.TrimPrefix(query.Get("pin-source"), "file:"))}
	for name, attribute := range map[string]uint{"object": pkcs11.CKA_LABEL, "id": pkcs11.CKA_ID} {
		if path.Has(name) {
			key.names = append(key.names, pkcs11.NewAttribute(attribute, path.Get(name)))
		}
	}
	if key.names == nil || !path.Has("token") || !query.Has("module-path") || !query.Has("pin-source") {
		return nil, "", "", errors.New("write a key on a token as pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE")
	}
	return key, query.Get("module-path"), path.Get("token"), nil
}

// openToken loads a key's module into this process.
func openToken(uri *url.URL, paths config.Paths) (*tokenKey, error) {
	key, module, label, err := parseToken(uri, paths)
	if err == nil {
		key.token, err = loadToken(module, label)
	}
	return key, err
}

func loadToken(modulePath, label string) (*token, error) {
	loaded.Lock()
	defer loaded.Unlock()
	if loaded.modules[modulePath] == nil {
		library := pkcs11.New(modulePath)
		if library == nil {
			return nil, fmt.Errorf("%s cannot be loaded as a PKCS#11 module", modulePath)
		}
		if err := library.Initialize(); err != nil && !is(err, pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED) {
			library.Destroy() // Each use loads it again.
			return nil, fmt.Errorf("starting %s: %w", modulePath, err)
		}
		loaded.modules[modulePath] = &module{Ctx: library, startedAt: time.Now()}
	}
	name := [2]string{modulePath, label}
	if loaded.tokens[name] == nil {
		loaded.tokens[name] = &token{module: loaded.modules[modulePath], label: label}
	}
	return loaded.tokens[name], nil
}

func is(err error, code uint) bool { return errors.Is(err, pkcs11.Error(code)) }

// with lends a session. If the token is missing it restarts the module, so that a later use finds one that is new or was put back.
func (k *tokenKey) with(use func(*session) error) error {
	err := k.lend(use)
	if errors.Is(err, errNoToken) || is(err, pkcs11.CKR_DEVICE_ERROR) || is(err, pkcs11.CKR_DEVICE_REMOVED) || is(err, pkcs11.CKR_TOKEN_NOT_PRESENT) {
		k.module.restart()
	}
	return err
}

// lend closes a session that has failed, so a token that was reset is logged in to anew.
func (k *tokenKey) lend(use func(*session) error) error {
	k.module.running.RLock()
	defer k.module.running.RUnlock()
	s, err := k.take()
	if err != nil {
		return err
	}
	if err := use(s); err != nil {
		_ = k.module.CloseSession(s.handle) // It may be gone already.
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.idle = append(k.idle, s)
	return nil
}

func (k *tokenKey) take() (*session, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.start != k.module.starts {
		k.idle, k.start = nil, k.module.starts
	}
	if last := len(k.idle) - 1; last >= 0 {
		s := k.idle[last]
		k.idle = k.idle[:last]
		return s, nil
	}
	slots, err := k.module.GetSlotList(true)
	for _, slot := range slots {
		if info, err := k.module.GetTokenInfo(slot); err == nil && info.Label == k.label {
			return k.logIn(slot, &info)
		}
	}
	return nil, errors.Join(fmt.Errorf("%w %q", errNoToken, k.label), err)
}

func (k *tokenKey) logIn(slot uint, info *pkcs11.TokenInfo) (*session, error) {
	text, err := textfile.ReadSecret(k.pinFile)
	pin := keys.Passphrase(text)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the token's PIN: %w", err)
	case slices.Contains(k.refused, pin):
		return nil, fmt.Errorf("the token has refused the PIN in %s", k.pinFile)
	case info.Flags&pkcs11.CKF_USER_PIN_FINAL_TRY != 0: // A signer that is restarted for ever would use it up.
		return nil, errors.New("one more wrong PIN would lock the token: log in to it by hand")
	}
	handle, err := k.module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION)
	if is(err, pkcs11.CKR_SESSION_COUNT) {
		return nil, keys.ErrThrottled
	} else if err != nil {
		return nil, err
	}
	if err := k.module.Login(handle, pkcs11.CKU_USER, pin); err != nil && !is(err, pkcs11.CKR_USER_ALREADY_LOGGED_IN) {
		_ = k.module.CloseSession(handle)
		if is(err, pkcs11.CKR_PIN_INCORRECT) { // The login's error says more.
			k.refused = []string{pin}
		}
		return nil, fmt.Errorf("logging in with the PIN in %s: %w", k.pinFile, err)
	}
	return &session{handle, map[*tokenKey]pkcs11.ObjectHandle{}}, nil
}

func (k *tokenKey) find(s *session, class uint, half string) (pkcs11.ObjectHandle, error) {
	if err := k.module.FindObjectsInit(s.handle, append([]*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_CLASS, class)}, k.names...)); err != nil {
		return 0, err
	}
	found, _, err := k.module.FindObjects(s.handle, 2)
	switch err := errors.Join(err, k.module.FindObjectsFinal(s.handle)); {
	case err != nil:
		return 0, err
	case len(found) == 0:
		return 0, fmt.Errorf("the token has no such %s key", half)
	case len(found) > 1:
		return 0, fmt.Errorf("the token has several such %s keys: name one with id=", half)
	}
	return found[0], nil
}

func (k *tokenKey) public() (point []byte, err error) {
	err = k.with(func(s *session) error {
		if _, err := k.find(s, pkcs11.CKO_PRIVATE_KEY, "private"); err != nil {
			return err
		}
		object, err := k.find(s, pkcs11.CKO_PUBLIC_KEY, "public")
		if err != nil {
			return err
		}
		values, err := k.module.GetAttributeValue(s.handle, object, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
		if err != nil {
			return fmt.Errorf("the key has no point on a curve: %w", err)
		}
		const uncompressed = 65
		if point = values[0].Value; len(point) != uncompressed { // The standard wraps it, and some tokens do not.
			_, err = asn1.Unmarshal(values[0].Value, &point)
		}
		return err
	})
	return point, err
}

func (k *tokenKey) sign(digest []byte) (r, s *big.Int, err error) {
	var signature []byte
	err = k.with(func(in *session) (err error) {
		private, known := in.private[k]
		if !known {
			if private, err = k.find(in, pkcs11.CKO_PRIVATE_KEY, "private"); err != nil {
				return err
			}
			in.private[k] = private
		}
		if err := k.module.SignInit(in.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(pkcs11.CKM_ECDSA, nil)}, private); err != nil {
			return err
		}
		signature, err = k.module.Sign(in.handle, digest)
		return err
	})
	half := len(signature) / 2
	return new(big.Int).SetBytes(signature[:half]), new(big.Int).SetBytes(signature[half:]), err
}
