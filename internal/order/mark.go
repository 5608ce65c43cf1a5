package order

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"
)

// A mark is markPrefix, then a name under a mask, then an authenticator over that name, the slot and the call. The mask
// is drawn from the authenticator, so without the secret no two marks can be seen to share a key, a set or a revision.
// Marks stay on chain, so none of this may ever change. See journal/marks.md.
const (
	markPrefix        = "KSM\x01"
	nameSize          = len(KeyMark{}) + len(SetMark{}) + 8
	authenticatorSize = len(Mark{}) - len(markPrefix) - nameSize
)

// Each use of the secret begins with a byte of its own.
const (
	useKey           = 'k'
	useSet           = 's'
	useAuthenticator = 'a'
	useMask          = 'm'
	useFingerprint   = 'f'
)

// IsZero reports whether there is no secret.
func (s *MarkSecret) IsZero() bool { return *s == MarkSecret{} }

// Format keeps the secret out of whatever is printed or logged.
func (MarkSecret) Format(w fmt.State, _ rune) { _, _ = io.WriteString(w, "(secret)") }

// MarshalText does so for JSON.
func (MarkSecret) MarshalText() ([]byte, error) { return []byte("(secret)"), nil }

// Fingerprint tells one secret from another, and may be shown. It is zero only if there is no secret.
func (s *MarkSecret) Fingerprint() uint64 {
	if s.IsZero() {
		return 0
	}
	return binary.BigEndian.Uint64(s.hash(useFingerprint, nil)) | 1
}

// Key returns what stands for a key on every chain, and in every try and revision. A stored successor has its first key's.
func (s *MarkSecret) Key(key string) KeyMark { return KeyMark(s.hash(useKey, []byte(FirstKey(key)))) }

// Set returns what stands for an order's oco set, which is one tag's, or zero for none.
func (s *MarkSecret) Set(spec *Spec) SetMark {
	if spec.OCO == "" {
		return SetMark{}
	}
	return SetMark(s.hash(useSet, []byte("{"+Tag(spec.Key)+"}"+spec.OCO)))
}

// Name returns what the transactions of one revision of an order say of it.
func (s *MarkSecret) Name(spec *Spec) Name {
	return Name{Key: s.Key(spec.Key), Set: s.Set(spec), Revision: spec.Revision}
}

// NameOf is Name for an order that has a slot, which may be no client's.
func (s *MarkSecret) NameOf(o *Order) Name {
	if o.FillsFence() {
		return Name{}
	}
	return s.Name(o.Spec)
}

// Mark returns the mark that a transaction must carry. Without a secret that is none.
func (s *MarkSecret) Mark(name Name, tx Tx) Mark {
	if s.IsZero() {
		return Mark{}
	}
	return s.Seal(name, tx.Slot, tx.Call.Digest())
}

// Seal returns the mark of every transaction that has this name and slot, and a call with this digest.
func (s *MarkSecret) Seal(name Name, slot Slot, call common.Hash) Mark {
	plain := binary.BigEndian.AppendUint64(append(name.Key[:], name.Set[:]...), name.Revision)
	authenticator := s.authenticator(plain, slot, call)
	return Mark(append(append([]byte(markPrefix), s.masked(plain, authenticator)...), authenticator...))
}

// Open returns a mark's name, if it was sealed with this secret for this slot and call.
func (s *MarkSecret) Open(mark *Mark, slot Slot, call common.Hash) (name Name, ours bool) {
	if mark == nil || s.IsZero() || !mark.hasPrefix() {
		return Name{}, false
	}
	sealed := mark[len(markPrefix):]
	authenticator := sealed[nameSize:]
	plain := s.masked(sealed[:nameSize], authenticator)
	if !hmac.Equal(authenticator, s.authenticator(plain, slot, call)) {
		return Name{}, false
	}
	return Name{Key: KeyMark(plain), Set: SetMark(plain[len(name.Key):]), Revision: binary.BigEndian.Uint64(plain[nameSize-8:])}, true
}

func (s *MarkSecret) authenticator(name []byte, slot Slot, call common.Hash) []byte {
	text := binary.BigEndian.AppendUint64(append(make([]byte, 0, 3*nameSize), name...), slot.Lane.ChainID)
	text = binary.BigEndian.AppendUint64(append(text, slot.Lane.Signer[:]...), uint64(slot.Nonce))
	return s.hash(useAuthenticator, append(text, call[:]...))[:authenticatorSize]
}

// masked hides a name, or shows a hidden one.
func (s *MarkSecret) masked(name, authenticator []byte) []byte {
	mac := hmac.New(sha512.New, s[:]) // A name is longer than SHA-256.
	mac.Write(append([]byte{useMask}, authenticator...))
	mask := mac.Sum(nil)[:nameSize]
	subtle.XORBytes(mask, mask, name)
	return mask
}

func (s *MarkSecret) hash(use byte, text []byte) []byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte{use})
	mac.Write(text)
	return mac.Sum(nil)
}

// MarkOf returns the mark that an access-list entry holds, whoever sealed it, or nil if it has another form.
func MarkOf(address common.Address, storageKey common.Hash) *Mark {
	mark := Mark(append(address[:], storageKey[:]...))
	if !mark.hasPrefix() {
		return nil
	}
	return &mark
}

// IsZero reports whether there is no mark.
func (m *Mark) IsZero() bool { return *m == Mark{} }

func (m *Mark) hasPrefix() bool { return string(m[:len(markPrefix)]) == markPrefix }

// Entry returns the mark as an access list holds it.
func (m *Mark) Entry() (address common.Address, storageKey common.Hash) {
	return common.Address(m[:]), common.Hash(m[common.AddressLength:])
}

// Equal reports whether both are the same mark, or both are none.
func (m *Mark) Equal(other *Mark) bool {
	if m == nil || other == nil {
		return m == other
	}
	return *m == *other
}
