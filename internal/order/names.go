package order

import (
	"fmt"
	"slices"
	"time"
)

// The names that the API, logs and metrics use, indexed by value.
var (
	opNames       = []string{"", "eq", "ne", "lt", "lte", "gt", "gte"}
	stateNames    = []string{"", "waiting", "queued", "sent", "included", "confirmed", "failed"}
	kindNames     = []string{"", "original", "fee_bump", "noop"}
	outcomeNames  = []string{"", "succeeded", "reverted", "noop", "nonce_taken", "skipped"}
	priorityNames = []string{"normal", "urgent", "low"}
	modeNames     = []string{"", "active", "draining", "paused"}
)

func (o Op) String() string       { return name(opNames, o) }
func (s State) String() string    { return name(stateNames, s) }
func (k Kind) String() string     { return name(kindNames, k) }
func (o Outcome) String() string  { return name(outcomeNames, o) }
func (m Mode) String() string     { return name(modeNames, m) }
func (p Priority) String() string { return name(priorityNames, p) }

// ParsePriority returns the priority with this name.
func ParsePriority(s string) (Priority, bool) {
	i := slices.Index(priorityNames, s)
	return Priority(max(i, 0)), i >= 0
}

// ParseOp returns the comparison with this name.
func ParseOp(s string) (Op, bool) { return parse[Op](opNames, s) }

// ParseState returns the state with this name.
func ParseState(s string) (State, bool) { return parse[State](stateNames, s) }

// ParseMode returns the mode with this name.
func ParseMode(s string) (Mode, bool) { return parse[Mode](modeNames, s) }

func name[T ~uint8](names []string, v T) string {
	if int(v) >= len(names) {
		return "unknown"
	}
	return names[v]
}

func parse[T ~uint8](names []string, s string) (T, bool) {
	i := max(slices.Index(names, s), 0)
	return T(i), i > 0
}

func (l LaneID) String() string { return fmt.Sprintf("%d/%s", l.ChainID, l.Signer) }

// TimeOf converts from the standard library's time.
func TimeOf(t time.Time) Time { return Time(t.UnixMicro()) }

// Std converts to the standard library's time, in UTC.
func (t Time) Std() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Sub returns t less u.
func (t Time) Sub(u Time) time.Duration { return t.Std().Sub(u.Std()) }

// Add returns t moved by d.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }
