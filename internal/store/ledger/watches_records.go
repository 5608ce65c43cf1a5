package ledger

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/subject"
)

//go:generate go tool msgp -io=false -tests=false -unexported -o watches_records.gen.go
//msgp:vartuple watchRecord

// tableWatches holds a watch's name → its watchRecord, and that name, a zero byte and a subject → its subject.Record.
const tableWatches = 'n'

// changedInRow holds watches.changedIn, which outlasts the last watch. No watch has this name.
const changedInRow = ""

// wordsRow follows a name in the row that holds its watches.words.
const wordsRow = "#"

// watchRecord is stored on disk. A field is only ever added at its end.
type watchRecord struct {
	Watch   *order.Watch
	Changed order.Change
	// Generation is the index of the entry that last changed it or took its cursor back, so a watch that is added again shares none with the one before.
	Generation uint64
	// Removing, Next and Dropped are as in wire.WatchView.
	Removing      bool
	Next, Dropped uint64
}

func subjectRow(name string, s order.Subject) string { return name + "\x00" + string(s) }

func (ws *watches) load(disk Disk) {
	*ws = watches{live: map[string]int{}, words: map[string]int{}, unsaved: map[string]struct{}{}}
	for key, value := range scanTable(disk, tableWatches) {
		name, s, isSubject := bytes.Cut(key[1:], []byte{0})
		switch named, isWords := strings.CutSuffix(string(name), wordsRow); {
		case named == changedInRow:
			ws.changedIn = lastNumber(value)
		case isWords:
			ws.words[named] = int(value[0])
		case isSubject:
			record := new(subject.Record)
			mustDecode(value, record)
			ws.index(ws.named(named), order.Subject(s), record)
		default:
			w := new(Watch)
			mustDecode(value, &w.watchRecord)
			ws.byName.Set(named, w)
		}
	}
}

func (cp *Checkpoint) takeWatches(ws *watches) {
	for row := range ws.unsaved {
		var value []byte
		name, s, isSubject := strings.Cut(row, "\x00")
		switch w := ws.named(name); {
		case row == changedInRow:
			value = binary.BigEndian.AppendUint64(nil, ws.changedIn)
		case strings.HasSuffix(name, wordsRow):
			value = []byte{byte(ws.words[strings.TrimSuffix(name, wordsRow)])}
		case w != nil && !isSubject:
			value = encode(nil, &w.watchRecord)
		case w != nil && w.Subject(order.Subject(s)) != nil:
			value = encode(nil, w.Subject(order.Subject(s)))
		}
		cp.set(append([]byte{tableWatches}, row...), value)
	}
	clear(ws.unsaved)
}
