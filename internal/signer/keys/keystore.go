package keys

import (
	"bytes"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// maxParallel bounds the key derivations at a time. A standard one takes 256 MiB.
const maxParallel = 4

// Strength is scrypt's cost parameter N.
type Strength int

const (
	// Standard is what Ethereum clients use. Opening a key takes about a second.
	Standard Strength = keystore.StandardScryptN
	// Light is as safe only under a passphrase that is random.
	Light Strength = 16
)

// Keystore is a directory with one file for each address, all under one passphrase.
type Keystore struct {
	dir        string
	passphrase string
}

// Open reads the passphrase of the keystore in dir.
func Open(dir, passphraseFile string) (*Keystore, error) {
	text, err := textfile.ReadSecret(passphraseFile)
	if err != nil {
		return nil, err
	}
	passphrase := Passphrase(text)
	if passphrase == "" {
		return nil, fmt.Errorf("%s holds no passphrase", passphraseFile)
	}
	return &Keystore{dir: dir, passphrase: passphrase}, nil
}

// Passphrase returns the passphrase in a file's text: its first line, as go-ethereum has it.
func Passphrase(text []byte) string {
	line, _, _ := strings.Cut(string(text), "\n")
	return strings.TrimSuffix(line, "\r")
}

func (s *Keystore) path(address common.Address) string {
	return filepath.Join(s.dir, strings.ToLower(address.Hex())+".json")
}

// Generate makes and saves count new keys.
func (s *Keystore) Generate(count int, strength Strength) ([]common.Address, error) {
	addresses := make([]common.Address, count)
	return addresses, inParallel(count, func(i int) error {
		private, err := crypto.GenerateKey()
		if err == nil {
			addresses[i], err = s.Save(private, strength)
		}
		return err
	})
}

// Save encrypts a key into the keystore.
func (s *Keystore) Save(private *ecdsa.PrivateKey, strength Strength) (common.Address, error) {
	key := &keystore.Key{Id: uuid.New(), Address: crypto.PubkeyToAddress(private.PublicKey), PrivateKey: private}
	encrypted, err := keystore.EncryptKey(key, s.passphrase, int(strength), keystore.StandardScryptP)
	if err != nil {
		return common.Address{}, err
	}
	return key.Address, textfile.Replace(s.path(key.Address), encrypted)
}

// Load decrypts the key of each address.
func (s *Keystore) Load(addresses []common.Address) ([]*ecdsa.PrivateKey, error) {
	loaded := make([]*ecdsa.PrivateKey, len(addresses))
	return loaded, inParallel(len(addresses), func(i int) (err error) {
		path := s.path(addresses[i])
		if loaded[i], err = Read(path, s.passphrase); err != nil {
			return fmt.Errorf("key %s: %w", addresses[i], err)
		}
		if found := crypto.PubkeyToAddress(loaded[i].PublicKey); found != addresses[i] {
			return fmt.Errorf("%s holds the key of %s", path, found)
		}
		return nil
	})
}

// Read returns the key in a file: an Ethereum keystore file, or 64 hex digits.
func Read(path, passphrase string) (*ecdsa.PrivateKey, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	private, err := parse(bytes.TrimSpace(text), passphrase)
	if err != nil {
		return nil, &os.PathError{Op: "read", Path: path, Err: err}
	}
	return private, nil
}

// errFormat stands in for the parsers' own errors, which quote their input.
var errFormat = errors.New("expected an Ethereum keystore file, or a private key as 64 hex digits")

func parse(text []byte, passphrase string) (private *ecdsa.PrivateKey, err error) {
	if !bytes.HasPrefix(text, []byte("{")) {
		if private, err = crypto.HexToECDSA(strings.TrimPrefix(strings.ToLower(string(text)), "0x")); err != nil {
			return nil, errFormat
		}
		return private, nil
	}
	defer func() {
		if recover() != nil { // go-ethereum panics on a file that lacks a parameter.
			private, err = nil, errFormat
		}
	}()
	switch key, err := keystore.DecryptKey(text, passphrase); {
	case errors.Is(err, keystore.ErrDecrypt):
		return nil, errors.New("the passphrase is wrong, or the file is damaged")
	case err != nil:
		return nil, errFormat
	default:
		return key.PrivateKey, nil
	}
}

func inParallel(count int, do func(i int) error) error {
	defer debug.FreeOSMemory()
	var group errgroup.Group
	group.SetLimit(maxParallel)
	for i := range count {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
