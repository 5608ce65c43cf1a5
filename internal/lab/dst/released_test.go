package dst

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/tinylib/msgp/msgp"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// After an upgrade, some replicas replay entries that others applied with the old build. So each
// release's simulation leaves logs here, with all that each entry did and the state that it saved, and they are never made again.
// At a release, this writes its files:
//
//	go test ./internal/lab/dst -run TestRecordReleasedLogs -record-released-logs -seeds 1500
var recordReleasedLogs = flag.Bool("record-released-logs", false, "write this format's logs to testdata")

type releasedLog struct {
	Seed    uint64
	Entries [][]byte
	Effects []effect
}

// effect is what one entry did. Orders, lanes, chains and events are as their build encoded them.
type effect struct {
	Answers                       []string
	Orders, Lanes, Chains, Events [][]byte
}

func encoded(value msgp.Marshaler) []byte { return must.Get(value.MarshalMsg(nil)) }

// replay applies a log, and with reopenEvery set, goes through the disk after every so many entries.
func replay(entries [][]byte, reopenEvery int) (effects []effect, disk *memdisk.Disk) {
	disk = new(memdisk.Disk)
	state := must.Get(ledger.Open(disk, 0, 1))
	for i, data := range entries {
		before := state.LastEvent()
		e := effectOf(state.Apply(uint64(i+1), must.Get(ledger.Decode(data))))
		for _, lane := range state.Lanes() {
			e.Lanes, e.Chains = append(e.Lanes, encoded(lane)), append(e.Chains, encoded(state.Chain(lane.ID.ChainID)))
		}
		events, _ := state.RecentEvents(before, int(state.LastEvent()-before))
		for j := range events {
			e.Events = append(e.Events, encoded(&events[j]))
		}
		if effects = append(effects, e); reopenEvery != 0 && i%reopenEvery == 0 {
			state.Checkpoint().Write(disk.Table())
			state = must.Get(ledger.Open(disk, 0, 1))
		}
	}
	state.Checkpoint().Write(disk.Table())
	return effects, disk
}

// records lists a disk's keys and values in turn. It leaves out events, whose pages end wherever checkpoints fell.
func records(disk *memdisk.Disk) (all [][]byte) {
	for key, value := range disk.Scan(nil, []byte{0xff}) {
		if key[0] != 'e' {
			all = append(all, key, value)
		}
	}
	return all
}

func unpack(file string, into any) {
	must.Succeed(gob.NewDecoder(bytes.NewReader(must.Get(zstd.DecodeTo(nil, must.Get(os.ReadFile(file)))))).Decode(into))
}

func pack(kind string, value any) {
	var plain bytes.Buffer
	must.Succeed(gob.NewEncoder(&plain).Encode(value))
	packed := must.Get(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))).EncodeAll(plain.Bytes(), nil)
	must.Succeed(os.WriteFile(fmt.Sprintf("testdata/%s-format-%d.gob.zst", kind, ledger.Format), packed, 0o644))
}

// rewritten is false for blocks, groups and orders, which keep their old encoding until they change.
func rewritten(key []byte) bool { return !bytes.ContainsAny(key[:1], "bgo") }

// diskDifference returns a key under which two disks differ, once both hold this build's own records.
func diskDifference(released [][]byte, replayed *memdisk.Disk) []byte {
	saved := new(memdisk.Disk)
	for record := range slices.Chunk(released, 2) {
		value := append([]byte{}, record[1]...)
		if key := record[0]; key[0] == 'd' && len(key) > 1+8 { // No checkpoint writes an outside transaction again.
			_, value = decodeAll[ledger.Outside]([][]byte{value})
		} else if key[0] == 'h' { // Nor a lost call.
			value = withTodaysFields(value)
		}
		saved.Set(record[0], value)
	}
	must.Get(ledger.Open(saved, 0, 1)).Checkpoint().Write(saved.Table())
	for record := range slices.Chunk(append(records(saved), records(replayed)...), 2) {
		if key := record[0]; !rewritten(key) && (saved.Get(key) == nil) != (replayed.Get(key) == nil) || rewritten(key) && !bytes.Equal(saved.Get(key), replayed.Get(key)) {
			return key
		}
	}
	return nil
}

// withTodaysFields encodes lost calls as this build would. Each ends in flags, of which older formats have fewer.
func withTodaysFields(row []byte) (canonical []byte) {
	canonical = []byte{}
	for len(row) > 0 {
		var tx ledger.Outside
		var name order.Name
		fields, rest, err := msgp.ReadArrayHeaderBytes(row)
		must.Succeed(err)
		row = must.Get(name.UnmarshalMsg(must.Get(tx.UnmarshalMsg(rest))))
		const fieldsToday = 4
		flags := int(fields-2) * msgp.BoolSize
		added := bytes.Repeat(msgp.AppendBool(nil, false), fieldsToday-int(fields))
		canonical = slices.Concat(msgp.AppendArrayHeader(canonical, fieldsToday), encoded(&tx), encoded(&name), row[:flags], added)
		row = row[flags:]
	}
	return canonical
}

func effectOf(outcomes []ledger.Outcome, changes []ledger.Change) (e effect) {
	for _, out := range outcomes {
		answer := fmt.Sprint("missing ", out.Missing, ", committed ", out.Committed, ", refused ", out.Refusal != nil)
		for _, result := range out.Results {
			answer += fmt.Sprint(", status ", uint8(result.Status))
		}
		e.Answers = append(e.Answers, answer)
	}
	for _, change := range changes {
		e.Orders = append(e.Orders, encoded(change.New))
	}
	return e
}

// decodeAll gives the fields that were added since their zero values, which an old entry must leave them.
func decodeAll[T any, P interface {
	*T
	msgp.Unmarshaler
	msgp.Marshaler
}](records [][]byte) (values []T, canonical []byte) {
	values = make([]T, len(records))
	for i, record := range records {
		must.Get(P(&values[i]).UnmarshalMsg(record))
		canonical = append(canonical, encoded(P(&values[i]))...)
	}
	return values, canonical
}

func (e effect) decode() (values []any, canonical []byte) {
	orders, a := decodeAll[order.Order](e.Orders)
	lanes, b := decodeAll[order.Lane](e.Lanes)
	chains, c := decodeAll[order.Chain](e.Chains)
	events, d := decodeAll[order.Event](e.Events)
	return []any{e.Answers, orders, lanes, chains, events}, slices.Concat(fmt.Append(nil, e.Answers), a, b, c, d)
}

// difference describes the first kind of value in which two effects differ, if any.
func (e effect) difference(released effect) string {
	got, a := e.decode()
	want, b := released.decode()
	for i := 0; i < len(got) && !bytes.Equal(a, b); i++ {
		if now, then := must.Get(json.Marshal(got[i])), must.Get(json.Marshal(want[i])); !bytes.Equal(now, then) || i == len(got)-1 {
			return fmt.Sprintf("now  %.3000s\nthen %.3000s", now, then)
		}
	}
	return ""
}

func TestReleasedLogsKeepTheirEffect(t *testing.T) {
	t.Parallel()
	files := must.Get(filepath.Glob("testdata/logs-format-*.gob.zst"))
	if len(files) == 0 {
		t.Fatal("there are no released logs")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) { replayReleasedLogs(t, file) })
	}
}

func replayReleasedLogs(t *testing.T, file string) {
	t.Parallel()
	var logs []releasedLog
	var states [][][]byte
	unpack(file, &logs)
	unpack(strings.Replace(file, "logs-", "states-", 1), &states)
	for n, log := range logs {
		for _, reopenEvery := range []int{0, 7} {
			effects, disk := replay(log.Entries, reopenEvery)
			for i, e := range effects {
				if difference := e.difference(log.Effects[i]); difference != "" {
					t.Fatalf("%s, seed %d, reopening every %d: entry %d has another effect than it had. Let new behaviour depend on a new field or on the version.\n%s\nentry %.3000s",
						file, log.Seed, reopenEvery, i+1, difference, must.Get(json.Marshal(must.Get(ledger.Decode(log.Entries[i])))))
				}
			}
			if key := diskDifference(states[n], disk); key != nil {
				t.Fatalf("%s, seed %d: a replica that replays the log differs, under key %q, from one that saved it with the old build", file, log.Seed, key)
			}
		}
	}
}

var figures = regexp.MustCompile(`0x[0-9a-f]*|[0-9]+`)

// featuresOf names the kinds of thing that happen in a log.
func featuresOf(log releasedLog) map[string]bool {
	features, states := map[string]bool{}, map[order.ID]order.State{}
	add := func(values ...any) { features[figures.ReplaceAllString(fmt.Sprint(values...), "")] = true }
	for i, e := range log.Effects {
		orders, _ := decodeAll[order.Order](e.Orders)
		for _, o := range orders {
			features[fmt.Sprint(states[o.ID], o.State, o.HasSlot(), o.Scheduled, o.LastCheck != nil, o.Inclusion != nil && o.Inclusion.Outcome == order.TakenByOutsideTx)] = true
			if states[o.ID] = o.State; o.Failure != nil {
				add(o.State, o.HasSlot(), o.Failure.Reason, o.Failure.Reason == order.NonceTaken && o.Inclusion != nil && o.Inclusion.Hash == [32]byte{})
			}
		}
		lanes, _ := decodeAll[order.Lane](e.Lanes)
		chains, _ := decodeAll[order.Chain](e.Chains)
		for j := range lanes {
			add(lanes[j].Halt, chains[j].Halt, lanes[j].Mined > lanes[j].Next)
		}
		for j := range e.Answers {
			features[answerKind(&must.Get(ledger.Decode(log.Entries[i])).Ops[j], e.Answers[j])] = true
		}
	}
	return features
}

func answerKind(op *ledger.Op, answer string) string {
	if len(op.Submit) == 1 || len(op.Cancel) == 1 {
		return answer
	}
	parted := op.Observation != nil && slices.ContainsFunc(op.Observation.Blocks, func(b wire.Block) bool { return b.More })
	return fmt.Sprint(parted, op.Configure != nil)
}

// TestRecordReleasedLogs keeps the seeds that show something that fewer than two earlier ones have.
func TestRecordReleasedLogs(t *testing.T) {
	if !*recordReleasedLogs {
		t.Skip("runs only with -record-released-logs")
	}
	stories := []func(*world){(*world).storm, withGuard((*world).storm), (*world).drainingStorm}
	played, features := make([]releasedLog, *seedCount), make([]map[string]bool, *seedCount)
	sweep(t, *seedCount, func(w *world) {
		n := int(w.seed - *firstSeed)
		stories[n%len(stories)](w)
		log := releasedLog{Seed: w.seed}
		for _, entry := range w.checker.log[1:] {
			log.Entries = append(log.Entries, entry.Data)
		}
		if len(log.Entries) > 700 || w.counts["orders"] > 150 {
			return
		}
		played[n] = log // Its effects would take too much memory.
		log.Effects, _ = replay(log.Entries, 0)
		features[n] = featuresOf(log)
		for name := range w.counts {
			features[n][name] = true
		}
	})
	if t.Failed() {
		return
	}
	var logs []releasedLog
	var states [][][]byte
	shown := map[string]int{}
	for n, log := range played {
		names := slices.Collect(maps.Keys(features[n]))
		if !slices.ContainsFunc(names, func(name string) bool { return shown[name] < 2 }) {
			continue
		}
		for _, name := range names {
			shown[name]++
		}
		effects, disk := replay(log.Entries, 0)
		logs, states = append(logs, releasedLog{log.Seed, log.Entries, effects}), append(states, records(disk))
	}
	pack("logs", logs)
	pack("states", states)
	t.Logf("%d logs show %d kinds of thing", len(logs), len(shown))
}
