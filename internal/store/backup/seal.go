package backup

import (
	"bufio"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"filippo.io/age"
	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

// An object is an age file. Inside is a zstd stream: a line with the format and the object's own name,
// and then a tar file of the state, or entries. The name shows an object that was moved or renamed. A signature of all that follows.
const formatLine = "kestrel backup 1 "

var errWrongKey = errors.New("it is encrypted to another key")

func seal(to io.Writer, name string, recipients []age.Recipient, author *tls.Certificate, content io.Reader) error {
	encrypted, err := age.Encrypt(to, recipients...)
	if err != nil {
		return err
	}
	compressed, err := zstd.NewWriter(encrypted, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	digest := sha256.New()
	_, err = io.Copy(io.MultiWriter(compressed, digest), io.MultiReader(strings.NewReader(formatLine+name+"\n"), content))
	return errors.Join(err, compressed.Close(), sign(encrypted, author, digest.Sum(nil)), encrypted.Close())
}

// unseal gives use the content. Only if it returns nil was all of that authentic.
func unseal(from io.Reader, name string, keys []age.Identity, authors *Authors, use func(io.Reader) error) error {
	decrypted, err := age.Decrypt(from, keys...)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return errWrongKey
	} else if err != nil {
		return fmt.Errorf("it is torn, or is no backup: %w", err)
	}
	end, digest := new(tail), sha256.New()
	decompressed, err := zstd.NewReader(io.TeeReader(decrypted, end), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressed.Close()
	content := bufio.NewReader(io.TeeReader(decompressed, digest))
	line, err := content.ReadSlice('\n')
	if err == nil {
		switch written, known := strings.CutPrefix(strings.TrimSuffix(string(line), "\n"), formatLine); {
		case !known:
			return errors.New("it has a format that this version of Kestrel does not read")
		case written != name:
			return fmt.Errorf("it is foreign: it was written as %q", written)
		}
		if err = use(content); err == nil {
			_, err = io.Copy(io.Discard, content)
		}
	}
	if err != nil {
		return fmt.Errorf("it is torn or altered: %w", err)
	}
	return authors.verify(*end, digest.Sum(nil))
}

// entryHeader is an index, a term and the length of the data.
const entryHeader = 8 + 8 + 4

func appendEntries(buf []byte, entries ...replica.Entry) []byte {
	for _, e := range entries {
		buf = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buf, e.Index), e.Term)
		buf = append(binary.BigEndian.AppendUint32(buf, uint32(len(e.Data))), e.Data...)
	}
	return buf
}

// entriesIn reads consecutive entries from index first on, until from ends. An error ends them.
func entriesIn(from io.Reader, first uint64) iter.Seq2[replica.Entry, error] {
	return func(yield func(replica.Entry, error) bool) {
		for due := first; ; due++ {
			if e, err := readEntry(from, due); err == io.EOF || !yield(e, err) || err != nil { //nolint:errorlint // One that is wrapped is a failure.
				return
			}
		}
	}
}

// readEntry gives a bare io.EOF only if none has begun.
func readEntry(from io.Reader, due uint64) (e replica.Entry, _ error) {
	header := make([]byte, entryHeader)
	if _, err := io.ReadFull(from, header); err != nil {
		return e, err
	}
	e.Index, e.Term = binary.BigEndian.Uint64(header), binary.BigEndian.Uint64(header[8:])
	size := binary.BigEndian.Uint32(header[16:])
	if e.Index != due || size > replica.MaxEntryBytes {
		return e, fmt.Errorf("entry %d, of %d bytes, stands where %d is due", e.Index, size, due)
	}
	e.Data = make([]byte, size)
	if _, err := io.ReadFull(from, e.Data); err != nil {
		return e, fmt.Errorf("entry %d: %w", e.Index, err)
	}
	return e, nil
}

func readEntries(from io.Reader, first uint64) (entries []replica.Entry, _ error) {
	for e, err := range entriesIn(from, first) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func sumOf(e replica.Entry) uint64 { return xxhash.Sum64(appendEntries(nil, e)) }
