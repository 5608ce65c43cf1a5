package order

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

//go:generate go tool msgp -io=false -tests=false -o watch.gen.go
//msgp:replace common.Address with:packedAddress
//msgp:replace common.Hash with:packedHash
//msgp:replace uint256.Int with:packedAmount
//msgp:vartuple Watch WatchedEvent LogWord

// WatchesFrom is the first version that has watches.
const WatchesFrom = 8

// The limits of a watch's definition.
const (
	MaxWatchName    = 24
	MaxWatchEvents  = 16
	MaxSubjectWords = 3
	MaxResolverGas  = 10_000_000
	MaxRunsLimit    = 100_000
	MinRound        = time.Second
)

// The defaults of a watch's definition.
const (
	DefaultResolverGas = 1_000_000
	DefaultMaxRuns     = 50_000
	DefaultRound       = 5 * time.Minute
)

// Watch is an operator's definition. A contract's events name subjects, and a resolver says which order each subject is owed.
// Every shard holds the same one, and watches for its own subjects. It is immutable once shared, and its defaults are spelt out.
type Watch struct {
	Name    string
	ChainID uint64
	// Contract emits the Events, which are read from FromBlock on.
	Contract  common.Address
	Events    []WatchedEvent
	FromBlock uint64
	// Resolver is the view, and ResolverGas what it may use for one subject.
	Resolver    common.Address
	ResolverGas uint64
	// MaxRuns is the most runs that may be open and unmined in one shard.
	MaxRuns int
	// Round is the time in which every subject is resolved again, whatever the logs show.
	Round time.Duration
}

// WatchedEvent is one kind of log, and where it holds its subject.
type WatchedEvent struct {
	// Signature is for people, and Topic is its hash.
	Signature string
	Topic     common.Hash
	Subject   []LogWord
	// Topics, unless zero, is how many each of its logs has. With another number, the subject may stand elsewhere.
	Topics uint8
}

// LogWord names 32 bytes of a log: a topic from 1 to 3 or, if Topic is zero, a word of its data, from 0.
type LogWord struct {
	Topic uint8
	Word  uint16
}

// Subject is what a watch's event names, such as an order's ID or a borrower. It is one or more words of 32 bytes.
type Subject string

// Fault says why a definition cannot be saved, or returns nil.
func (w *Watch) Fault() error {
	switch {
	case nameFault(w.Name) != nil:
		return nameFault(w.Name)
	case w.ChainID == 0:
		return errors.New("the chain is missing")
	case w.Contract == (common.Address{}):
		return errors.New("the contract is the zero address")
	case w.Resolver == (common.Address{}):
		return errors.New("the resolver is the zero address")
	case len(w.Events) == 0 || len(w.Events) > MaxWatchEvents:
		return fmt.Errorf("there must be 1 to %d events", MaxWatchEvents)
	case w.ResolverGas == 0 || w.ResolverGas > MaxResolverGas:
		return fmt.Errorf("the resolver's gas must be from 1 to %d", MaxResolverGas)
	case w.MaxRuns < 1 || w.MaxRuns > MaxRunsLimit:
		return fmt.Errorf("the limit on runs must be from 1 to %d", MaxRunsLimit)
	case w.Round < MinRound:
		return fmt.Errorf("a round must take at least %s", MinRound)
	}
	for _, event := range w.Events {
		switch words := len(event.Subject); {
		case words == 0 || words > MaxSubjectWords:
			return fmt.Errorf("the subject of %s must be 1 to %d words", event.Signature, MaxSubjectWords)
		case words != w.SubjectWords():
			return fmt.Errorf("the subject of %s has %d words, and that of %s has %d", event.Signature, words, w.Events[0].Signature, w.SubjectWords())
		case slices.ContainsFunc(event.Subject, func(at LogWord) bool { return at.Topic > 3 || at.Topic != 0 && at.Word != 0 }):
			return fmt.Errorf("the subject of %s must be in topics 1 to 3, or in words of the data", event.Signature)
		}
	}
	return nil
}

// SubjectWords returns how many words each of the watch's subjects has.
func (w *Watch) SubjectWords() int { return len(w.Events[0].Subject) }

// ReadsAs reports whether two definitions find their subjects in the same logs.
func (w *Watch) ReadsAs(other *Watch) bool {
	return w.ChainID == other.ChainID && w.Contract == other.Contract && w.FromBlock == other.FromBlock &&
		slices.EqualFunc(w.Events, other.Events, func(a, b WatchedEvent) bool {
			return a.Topic == b.Topic && a.Topics == b.Topics && slices.Equal(a.Subject, b.Subject)
		})
}

// Equal reports whether two definitions say the same.
func (w *Watch) Equal(other *Watch) bool {
	return w.ReadsAs(other) && w.Name == other.Name && w.Resolver == other.Resolver && w.ResolverGas == other.ResolverGas && w.MaxRuns == other.MaxRuns && w.Round == other.Round
}

// Owns reports whether a subject has the watch's form, and belongs to a shard.
func (w *Watch) Owns(subject Subject, shard, shards int) bool {
	return len(subject) == w.SubjectWords()*common.HashLength && ShardOf(RunPrefix(w.Name, subject), shards) == shard
}

// String writes the subject's words in hex, without leading zeros and with commas between them.
func (s Subject) String() string {
	var words []string
	for word := range slices.Chunk([]byte(s), common.HashLength) {
		words = append(words, new(uint256.Int).SetBytes(word).Hex())
	}
	return strings.Join(words, ",")
}

// ParseSubject reads what String writes. A word may also have leading zeros, or be decimal.
func ParseSubject(text string) (Subject, error) {
	var subject []byte
	for part := range strings.SplitSeq(text, ",") {
		var word uint256.Int
		var err error
		if digits, isHex := strings.CutPrefix(part, "0x"); isHex && digits != "" {
			err = word.SetFromHex("0x" + cmp.Or(strings.TrimLeft(digits, "0"), "0"))
		} else {
			err = word.SetFromDecimal(part)
		}
		if err != nil || len(subject) == MaxSubjectWords*common.HashLength {
			return "", fmt.Errorf("a subject is 1 to %d numbers or addresses of up to 32 bytes, with commas between them", MaxSubjectWords)
		}
		subject = append(subject, word.PaddedBytes(common.HashLength)...)
	}
	return Subject(subject), nil
}

// A run is an order that a watch has submitted. Its key is {kestrel-watch:NAME:SUBJECT}NUMBER.
const runTagPrefix = "kestrel-watch:"

// RunPrefix returns the start of the keys of a subject's runs, which is their tag in braces.
func RunPrefix(watch string, subject Subject) string {
	return "{" + runTagPrefix + watch + ":" + subject.String() + "}"
}

// RunKey returns the key of a subject's run with a number, from 1.
func RunKey(watch string, subject Subject, number uint64) string {
	return RunPrefix(watch, subject) + strconv.FormatUint(number, 10)
}

// HasWatchTag reports whether a key has a tag that is kept for runs. Any such key could take their turns, or win their sets.
func HasWatchTag(key string) bool { return strings.HasPrefix(Tag(key), runTagPrefix) }

// IsRunKey reports whether a key starts as a run's does.
func IsRunKey(key string) bool { return strings.HasPrefix(key, "{"+runTagPrefix) }

// RunOf returns the watch and the subject that a run's key names. The name is empty for any other key.
func RunOf(key string) (watch string, subject Subject) {
	if !IsRunKey(key) {
		return "", ""
	}
	watch, words, _ := strings.Cut(strings.TrimPrefix(Tag(key), runTagPrefix), ":")
	subject, err := ParseSubject(words)
	if err != nil {
		return "", ""
	}
	return watch, subject
}

// RunSpec returns a resolver's order as a run of a version. The ledger gives it its number, its revision and its least block.
// The version is its oco set, so it trades at most once. It has no retries, unless the ledger gives it some for the guard.
func (w *Watch) RunSpec(subject Subject, version common.Hash, resolved *Spec) *Spec {
	run := *resolved
	run.Key, run.ChainID, run.Exclusive = RunKey(w.Name, subject, 0), w.ChainID, true
	run.OCO = fmt.Sprintf("%d:%s", w.ChainID, new(uint256.Int).SetBytes32(version[:]).Hex())
	run.Revision, run.MinBlock, run.RetryReverts, run.RetriesByDefault, run.After, run.Signer = 0, 0, 0, false, "", nil
	return &run
}

// IsRunSpec reports whether a spec has all that RunSpec gives one.
func (w *Watch) IsRunSpec(subject Subject, version common.Hash, spec *Spec) bool {
	return spec.Equal(w.RunSpec(subject, version, spec))
}

// SubjectState is what a watch has made of its resolver's last answer. The values are stored.
type SubjectState uint8

// The states of a subject.
const (
	// Armed has a run on the answer's terms.
	Armed SubjectState = iota + 1
	// Closed is owed nothing.
	Closed
	// Traded is owed a version that has traded already.
	Traded
	// Outdated has a run of the version that was signed on other terms, and gets the new ones if that takes no effect.
	Outdated
	// Cooling gets its next run after a pause.
	Cooling
	// Crowded gets a run once its watch and its shard have room.
	Crowded
	// Invalid is owed an order that a client could not submit either.
	Invalid
	// Unresolved has no answer: the resolver reverted, ran out of gas or returned nonsense.
	Unresolved
	// SubjectStates is above them all.
	SubjectStates
)

var subjectStates = [SubjectStates]string{"", "armed", "closed", "traded", "outdated", "cooling", "crowded", "invalid", "unresolved"}

func (s SubjectState) String() string { return subjectStates[s%SubjectStates] }

// SubjectStateNames lists them all.
func SubjectStateNames() []string { return slices.Clone(subjectStates[Armed:]) }

// ParseSubjectState returns zero for an unknown name.
func ParseSubjectState(name string) SubjectState {
	return SubjectState(max(slices.Index(subjectStates[:], name), 0))
}
