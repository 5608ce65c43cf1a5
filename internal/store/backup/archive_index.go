package backup

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"regexp"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

const indexName = "index.json"

var dayName = regexp.MustCompile(`^\d{4}-\d\d-\d\d\.jsonl\.gz$`)

// index is what is known of the archive's files. All of it can be learnt again from them.
type index map[dayFile]written

type written struct {
	// Digest is the store's when the file was last compared, or zero.
	Digest uint64 `json:",string"`
	Size   int64
	// Lost counts the lines whose keys the store had not ended, as after a restore. They may yet end on another day.
	Lost int `json:",omitempty"`
	// Found are the lines that stand for orders which a recovery has found on a later day.
	Found map[string]ledger.Trade `json:",omitempty"`
}

// keeperOf returns the file whose Found has a key, or "".
func (x index) keeperOf(key string) dayFile {
	for file, w := range x {
		if w.Found[key] != "" {
			return file
		}
	}
	return ""
}

// listedArchive is what a shelf has of an archive.
type listedArchive struct {
	// index has each file that is there. One that is not as it was written has no digest.
	index   index
	indexed bool
	// gone were in the index.
	gone       []dayFile
	unfinished []Stored
}

func readArchive(ctx context.Context, shelf Shelf) (*listedArchive, error) {
	var noted index
	stream, err := shelf.Get(ctx, shelf.prefix+indexName)
	found := &listedArchive{index: index{}, indexed: err == nil}
	if found.indexed {
		_ = json.NewDecoder(stream).Decode(&noted) // Without it every file is compared.
		_ = stream.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listed, err := shelf.List(ctx, shelf.prefix)
	for _, stored := range listed {
		name := strings.TrimPrefix(stored.Name, shelf.prefix)
		folder, base := path.Split(name)
		switch file := dayFile(strings.TrimSuffix(name, daySuffix)); {
		case folder != ordersFolder && folder != carriersFolder:
		case isUnfinished(stored, dayName):
			found.unfinished = append(found.unfinished, stored)
		case !dayName.MatchString(base):
		case noted[file].Size == stored.Size:
			found.index[file] = noted[file]
		default:
			found.index[file] = written{Size: stored.Size}
		}
	}
	for file := range noted {
		if _, there := found.index[file]; !there {
			found.gone = append(found.gone, file)
		}
	}
	return found, err
}

func (s Shelf) writeIndex(ctx context.Context, x index) error {
	text, _ := json.MarshalIndent(x, "", " ") // Numbers and text always encode.
	return s.Put(ctx, s.prefix+indexName, sectionOf(text))
}
