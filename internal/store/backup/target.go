package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// Target holds objects under names with slashes.
type Target interface {
	// Put stores an object durably. It appears whole or not at all. It takes as long as it makes progress.
	Put(ctx context.Context, name string, content *io.SectionReader) error
	// Repeats rises if a Put sends something again. Its earlier try may land even after it has returned.
	Repeats() uint64
	// Get returns fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) (io.ReadCloser, error)
	// Size returns fs.ErrNotExist likewise.
	Size(ctx context.Context, name string) (int64, error)
	// List returns every object under a prefix that ends in a slash.
	List(ctx context.Context, prefix string) ([]Stored, error)
	// ListingLag is how long a reader waits for an object that it knows of to be listed.
	ListingLag() time.Duration
	// Clock returns the target's time as of the last listing or later, or zero if it does not tell. That takes no room there.
	Clock() time.Time
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
	// Pin returns what tells later whether the target is still the same place. A mount point without its volume is not.
	Pin() (unmoved func() bool)
}

// Pin is trivial for a bucket, which cannot be unmounted.
func (*bucket) Pin() func() bool { return func() bool { return true } }

// Stored is an object as its target lists it.
type Stored struct {
	Name string
	Size int64
	// Modified is on the target's clock.
	Modified time.Time
}

// OpenTarget takes a directory, or s3://BUCKET/PREFIX with an optional endpoint and region. It reaches nothing yet.
func OpenTarget(text string, paths config.Paths) (Target, error) { return open(text, paths, false) }

// OpenToRead is OpenTarget for a Reading, whose calls outlast a bucket that is busy or away for half a minute.
func OpenToRead(text string, paths config.Paths) (Target, error) { return open(text, paths, true) }

func open(text string, paths config.Paths, reading bool) (Target, error) {
	switch scheme, _, isURL := strings.Cut(text, "://"); {
	case text == "":
		return nil, errors.New("the configuration names no target for backups: run `kestrel backup init`")
	case !isURL:
		return directory(paths.Resolve(text)), nil
	case strings.EqualFold(scheme, "s3"):
		return openBucket(text, reading)
	default:
		return nil, fmt.Errorf("a backup's target is a directory or s3://BUCKET/PREFIX, and cannot start with %s://", scheme)
	}
}

// placeOf is the same for two spellings of one target.
func placeOf(target Target) string {
	if b, remote := target.(*bucket); remote {
		return b.client.EndpointURL().Host + "/" + b.name + "/" + b.prefix
	}
	return resolved(fmt.Sprint(target))
}

// Shelf is one shard's part of a target.
type Shelf struct {
	Target
	prefix string
	// parts and lists are the folders of its stock. They lie beside its series, whose listing they would slow.
	parts, lists string
}

// ShelfOf returns where a shard's backup is. Clusters can share a target.
func ShelfOf(target Target, cluster string, shard int) Shelf {
	name := fmt.Sprintf("cluster-%s/shard-%d", url.PathEscape(cluster), shard)
	return Shelf{target, name + "/", name + "-parts/", name + "-lists/"}
}

// on returns the same shard's part of another target.
func (s Shelf) on(target Target) Shelf {
	s.Target = target
	return s
}

// putOnce is Put for a bucket that may refuse to replace what an earlier try has stored.
func (s Shelf) putOnce(ctx context.Context, name string, content *io.SectionReader) error {
	err := s.Put(ctx, name, content)
	if errors.Is(err, errRefused) {
		if size, absent := s.Size(ctx, name); absent == nil && size == content.Size() {
			return nil
		}
	}
	return err
}

// sizeOrZero gives zero for an object that is not there.
func (s Shelf) sizeOrZero(ctx context.Context, name string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	size, err := s.Size(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return size, err
}

func (s Shelf) catalog(ctx context.Context) (*catalog, error) {
	listed, err := s.List(ctx, s.prefix)
	if err != nil {
		return nil, fmt.Errorf("listing the target: %w", err)
	}
	return catalogOf(s.prefix, listed), nil
}
