package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

const indexName, waivedSuffix = "index.json", ".gone"

var (
	dayName = regexp.MustCompile(`^\d{4}-\d\d-\d\d\.jsonl\.gz$`)
	// ownName is that of a day's file, its mark or its spare.
	ownName = regexp.MustCompile(`^\d{4}-\d\d-\d\d\.(jsonl\.gz|unsure|(writing|spare)-[0-9a-f]{16})$`)
)

// index is what is known of the archive's files. All of it can be learnt again from them.
type index map[dayFile]written

type written struct {
	// Digest is the store's when the file was last compared, or zero.
	Digest uint64 `json:",string"`
	Size   int64
	// Lost counts the lines whose keys the store had not ended, as after a restore. They may yet end on another day.
	Lost int `json:",omitempty"`
	// Shrunk counts the lines whose orders had shrunk on its day.
	Shrunk int `json:",omitempty"`
	// Astray counts those whose orders had shrunk on another day, which lacked them. That day may yet be put back.
	Astray int `json:",omitempty"`
	// Found are the lines that stand for orders which a recovery has found, or has seen end again, on a later day.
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

// doubtAfter has the days after a file compared again. They leave out the lines that it keeps for them, and those have changed.
func (x index) doubtAfter(keeper dayFile) {
	for file, w := range x {
		if w.Digest = 0; file.day() > keeper.day() {
			x[file] = w
		}
	}
}

// listedArchive is what a shelf has of an archive.
type listedArchive struct {
	// index has each file that is there. One that is not as it was written has no digest.
	index   index
	indexed bool
	// waived have a mark, by which an operator does without their shrunk orders.
	waived     map[dayFile]bool
	beside     map[dayFile]beside
	unfinished []Stored
}

func readArchive(ctx context.Context, shelf Shelf) (*listedArchive, error) {
	var noted index
	stream, err := shelf.Get(ctx, shelf.prefix+indexName)
	found := &listedArchive{index: index{}, waived: map[dayFile]bool{}, beside: map[dayFile]beside{}, indexed: err == nil}
	if found.indexed {
		text, err := io.ReadAll(stream)
		if err := errors.Join(err, stream.Close()); err != nil {
			return nil, err
		}
		_ = json.Unmarshal(text, &noted) // Without it every file is compared.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listed, err := shelf.List(ctx, shelf.prefix)
	for _, stored := range listed {
		name := strings.TrimPrefix(stored.Name, shelf.prefix)
		folder, base := path.Split(name)
		switch file := dayFile(strings.TrimSuffix(name, daySuffix)); {
		case folder != ordersFolder && folder != carriersFolder:
		case isUnfinished(stored, ownName):
			found.unfinished = append(found.unfinished, stored)
		case strings.HasSuffix(name, waivedSuffix):
			found.waived[dayFile(strings.TrimSuffix(name, waivedSuffix))] = true
		case besideName.MatchString(base):
			day, _, _ := strings.Cut(name, ".")
			found.beside[dayFile(day)] = found.beside[dayFile(day)].with(stored.Name)
		case !dayName.MatchString(base):
		case noted[file].Size == stored.Size:
			found.index[file] = noted[file]
		default:
			found.index[file] = written{Size: stored.Size}
		}
	}
	for file, was := range noted {
		if len(was.Found) > len(found.index[file].Found) {
			found.index.doubtAfter(file)
		}
	}
	return found, err
}

var errShort = errors.New("the archive lacks orders that have shrunk")

// short names the oldest file that lacks lines which no store can write again. Every file must have been compared.
func (found *listedArchive) short(shelf Shelf, shrunk map[dayFile]int) error {
	for _, file := range oldestFirst(slices.Collect(maps.Keys(shrunk))) {
		if lacks := shrunk[file] - found.index[file].Shrunk; lacks > 0 && !found.waived[file] {
			return fmt.Errorf("%w, %d in %s: put back a copy that has them, or to do without, make an empty %s", errShort, lacks, shelf.nameOf(file), shelf.prefix+string(file)+waivedSuffix)
		}
	}
	return nil
}

func (s Shelf) writeIndex(ctx context.Context, x index) error {
	text, _ := json.MarshalIndent(x, "", " ") // Numbers and text always encode.
	return s.Put(ctx, s.prefix+indexName, sectionOf(text))
}
