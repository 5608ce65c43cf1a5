package order

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"
)

// A mark is markPrefix, then a name under a mask, then an authenticator over that name, the slot and the call. The mask
// is drawn from the authenticator, so without the secret no two marks can be seen to share a key, a set or a revision.
// Marks stay on chain, so none of this may ever change. See journal/marks.md.
const (
	markPrefix = "KSM\x01"
	nameSize   = len(KeyMark{}) + len(SetMark{}) + 8
	hashSize   = nameSize / 2
	// usualText is how many bytes are hashed without an allocation.
	usualText = 160
)

// Each use of the secret begins with a byte of its own.
const (
	useKey           = 'k'
	useSet           = 's'
	useAuthenticator = 'a'
	useFirstMask     = 'm'
	useSecondMask    = 'n'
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
	sum := s.hash(useFingerprint, nil)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// Key returns what stands for a key on every chain, and in every try and revision. A stored successor has its first key's.
func (s *MarkSecret) Key(key string) KeyMark {
	sum := s.hash(useKey, []byte(FirstKey(key)))
	return KeyMark(sum[:])
}

// Set returns what stands for an order's oco set, which is one tag's, or zero for none.
func (s *MarkSecret) Set(spec *Spec) SetMark {
	if spec.OCO == "" {
		return SetMark{}
	}
	sum := s.hash(useSet, []byte("{"+Tag(spec.Key)+"}"+spec.OCO))
	return SetMark(sum[:])
}

// Name returns what the transactions of one revision of an order say of it.
func (s *MarkSecret) Name(spec *Spec) Name {
	return Name{Key: s.Key(spec.Key), Set: s.Set(spec), Revision: spec.Revision}
}

// NameOf is Name for an order that has a slot, which may be no client's.
func (s *MarkSecret) NameOf(o *Order) Name {
	switch {
	case o.FillsFence():
		return Name{}
	case o.IsCarrier():
		return CarrierName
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
func (s *MarkSecret) Seal(name Name, slot Slot, call common.Hash) (mark Mark) {
	sealed := mark[copy(mark[:], markPrefix):]
	binary.BigEndian.AppendUint64(append(append(sealed[:0], name.Key[:]...), name.Set[:]...), name.Revision)
	text := binary.BigEndian.AppendUint64(append(make([]byte, 0, usualText), sealed[:nameSize]...), slot.Lane.ChainID)
	text = binary.BigEndian.AppendUint64(append(text, slot.Lane.Signer[:]...), uint64(slot.Nonce))
	authenticator := s.hash(useAuthenticator, append(text, call[:]...))
	copy(sealed[nameSize:], authenticator[:])
	s.mask(sealed)
	return mark
}

// Open returns a mark's name, if it was sealed with this secret for this slot and call.
func (s *MarkSecret) Open(mark *Mark, slot Slot, call common.Hash) (name Name, ours bool) {
	if mark == nil || s.IsZero() {
		return Name{}, false
	}
	plain := bytes.Clone(mark[len(markPrefix):])
	s.mask(plain)
	name = Name{Key: KeyMark(plain), Set: SetMark(plain[len(name.Key):]), Revision: binary.BigEndian.Uint64(plain[nameSize-8:])}
	if s.Seal(name, slot, call) != *mark {
		return Name{}, false
	}
	return name, true
}

// mask hides the name that stands before an authenticator, or shows a hidden one.
func (s *MarkSecret) mask(sealed []byte) {
	name, authenticator := sealed[:nameSize], sealed[nameSize:]
	first, second := s.hash(useFirstMask, authenticator), s.hash(useSecondMask, authenticator)
	for i := range hashSize {
		name[i] ^= first[i]
		name[hashSize+i] ^= second[i]
	}
}

// hash is SHA-256 with the secret in front. It is cut short, so nobody can extend it. Every store makes five for each
// transaction, where HMAC took several times as long.
func (s *MarkSecret) hash(use byte, text []byte) [hashSize]byte {
	sum := sha256.Sum256(append(append(append(make([]byte, 0, len(s)+1+usualText), s[:]...), use), text...))
	return [hashSize]byte(sum[:])
}

// MarkOf returns the mark that an access-list entry holds, whoever sealed it, or nil if it has another form.
func MarkOf(address common.Address, storageKey common.Hash) *Mark {
	mark := Mark(append(address[:], storageKey[:]...))
	if string(mark[:len(markPrefix)]) != markPrefix {
		return nil
	}
	return &mark
}

// IsZero reports whether there is no mark.
func (m *Mark) IsZero() bool { return *m == Mark{} }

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
