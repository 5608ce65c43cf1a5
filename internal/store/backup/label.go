package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"filippo.io/age"
)

// Point is a place in a series: its state once the entry at Index is applied.
type Point struct {
	Series, Generation, Index uint64
}

// label is an object whose name says where a series comes from. A series of version 3 has none.
type label struct {
	Stored
	series seriesID
	// parent is how much of another series this one's history is known to hold. It is zero if none is.
	parent Point
	// keys is a digest of the public keys to which the series is encrypted.
	keys string
	// writer is the host that began the series, and a few random characters.
	writer string
}

const labelDir = "labels/"

func (l label) named(prefix string) label {
	l.Name = fmt.Sprintf("%s%s%s.parent-%d-%d-at-%d.keys-%s.writer-%s", prefix, labelDir, l.series, l.parent.Series, l.parent.Generation, l.parent.Index, l.keys, l.writer)
	return l
}

var (
	labelName   = regexp.MustCompile(seriesName + `\.parent-(\d+)-(\d+)-at-(\d+)\.keys-([0-9a-f]+)\.writer-([-.\w]+)$`)
	notInWriter = regexp.MustCompile(`[^-.\w]`)
)

// parseLabel accepts only a name that named would give.
func parseLabel(prefix string, stored Stored) (l label, ok bool) {
	parts := labelName.FindStringSubmatch(stored.Name)
	if parts == nil {
		return l, false
	}
	l = label{Stored: stored, series: parseSeries(parts), parent: Point{decimal(parts[4]), decimal(parts[5]), decimal(parts[6])}, keys: parts[7], writer: parts[8]}
	return l, l.named(prefix).Name == stored.Name
}

// decimal ignores a failure, since a parsed name is compared with the one that it stands for.
func decimal(text string) uint64 {
	n, _ := strconv.ParseUint(text, 10, 64)
	return n
}

func digestOf(recipients []age.Recipient) string {
	return fmt.Sprintf("%.4x", hashOf("", recipients))
}

// saltOf gives parts other IDs under other keys, so that no base names a part which its key cannot open.
func saltOf(recipients []age.Recipient) []byte { return hashOf("parts for ", recipients) }

func hashOf(purpose string, recipients []age.Recipient) []byte {
	var keys []string
	for _, recipient := range recipients {
		keys = append(keys, fmt.Sprint(recipient))
	}
	slices.Sort(keys)
	sum := sha256.Sum256([]byte(purpose + strings.Join(slices.Compact(keys), " ")))
	return sum[:]
}

func writerName(host string) string {
	return fmt.Sprintf("%.40s.%.6s", notInWriter.ReplaceAllString(host, "_"), strings.ToLower(rand.Text()))
}

func (s Shelf) putLabel(ctx context.Context, l label) error {
	const text = "This object's name says where a series of Kestrel's backup comes from.\n" // Some stores refuse an empty one.
	if err := s.Put(ctx, l.Name, io.NewSectionReader(strings.NewReader(text), 0, int64(len(text)))); err != nil {
		return fmt.Errorf("writing to the target: %w", err)
	}
	return nil
}

// reserve takes a series' number. Of two writers that try at once, at least one sees the other's label, and withdraws.
func (s Shelf) reserve(ctx context.Context, l label) error {
	if err := s.putLabel(ctx, l); err != nil {
		return err
	}
	listed, err := s.List(ctx, s.prefix+labelDir)
	for _, stored := range listed {
		if other, ok := parseLabel(s.prefix, stored); ok && other.series.number == l.series.number && other.Name != l.Name {
			return errors.Join(fmt.Errorf("%s has begun series %d too", other.writer, l.series.number), s.Delete(ctx, l.Name))
		}
	}
	return err
}
