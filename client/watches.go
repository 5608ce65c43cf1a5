package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// WatchDefinition says which events name a watch's subjects, and which resolver says what each is owed.
type WatchDefinition struct {
	// Name is up to 24 lower-case letters, digits or hyphens. A version trades once under each name, even if the watch is removed and added again.
	Name    string `json:"name" jsonschema:"required"`
	ChainID uint64 `json:"chain_id" jsonschema:"required,minimum=1"`
	// Contract emits the events.
	Contract common.Address `json:"contract" jsonschema:"required"`
	// Events are declarations as in Solidity, such as "Placed(uint256 indexed id, address trader)".
	Events []string `json:"events" jsonschema:"required,maxItems=16"`
	// Subject names up to three parameters, which every declaration must have.
	Subject []string `json:"subject" jsonschema:"required,maxItems=3"`
	// FromBlock is the first whose logs are read.
	FromBlock uint64 `json:"from_block" jsonschema:"required,maximum=9223372036854775807" jsonschema_extras:"x-bigint=true"`
	// Resolver is the view that says which order a subject is owed.
	Resolver common.Address `json:"resolver" jsonschema:"required"`
	// ResolverGas is what it may use for one subject.
	ResolverGas uint64 `json:"resolver_gas,omitzero" jsonschema:"minimum=1,maximum=10000000,default=1000000"`
	// MaxRuns is the most runs that may be open and unmined in each shard.
	MaxRuns uint64 `json:"max_runs,omitzero" jsonschema:"minimum=1,maximum=100000,default=50000"`
	// RoundMS is the time in which every subject is resolved again, whatever the logs show.
	RoundMS uint64 `json:"round_ms,omitzero" jsonschema:"minimum=1000,maximum=86400000,default=300000"`
}

// Watch is a watch, as the shards that answer have it.
type Watch struct {
	Definition WatchDefinition `json:"definition"`
	Changed    *Change         `json:"changed,omitzero"`
	// Removing means that it signs nothing more, and that its runs are being cancelled.
	Removing bool `json:"removing,omitzero"`
	// Uneven means that a change has reached only some shards.
	Uneven bool `json:"uneven,omitzero"`
	// ReadToBlock is the block up to which every shard has read its logs, and LagBlocks how far the slowest is behind.
	ReadToBlock uint64 `json:"read_to_block" jsonschema_extras:"x-bigint=true"`
	LagBlocks   uint64 `json:"lag_blocks"`
	// Trouble is why it may be behind, such as logs that cannot be read, or a shard that lacks it.
	Trouble  string        `json:"trouble,omitzero"`
	Subjects SubjectCounts `json:"subjects"`
	// Runs counts those that are open and unmined.
	Runs int `json:"runs"`
	// Bad is one subject that is invalid, unresolved or traded, if any is.
	Bad *Subject `json:"bad,omitzero"`
}

// SubjectCounts are a watch's subjects in each state.
type SubjectCounts struct {
	Armed      int `json:"armed"`
	Closed     int `json:"closed"`
	Traded     int `json:"traded"`
	Outdated   int `json:"outdated"`
	Cooling    int `json:"cooling"`
	Crowded    int `json:"crowded"`
	Invalid    int `json:"invalid"`
	Unresolved int `json:"unresolved"`
	// Dropped counts the answers whose subjects a full shard could not keep.
	Dropped uint64 `json:"dropped"`
}

// WatchList is the reply of GET /v1/watches.
type WatchList struct {
	Watches []Watch `json:"watches"`
	// Position changes with each change of a watch. A change that gives it is made only while it is current.
	Position string `json:"position"`
	// Silent are the shards that do not answer. They may have watches that are not listed.
	Silent []int `json:"silent,omitzero"`
}

// Subject is what a watch's events name, with what the watch has made of its resolver's last answer.
type Subject struct {
	// Subject is its words in hex, with commas between them.
	Subject string `json:"subject"`
	// State is "armed", "closed", "traded", "outdated", "cooling", "crowded", "invalid" or "unresolved". Expect others.
	State string `json:"state"`
	// Detail is the cause of that state, if it needs one.
	Detail string `json:"detail,omitzero"`
	// Version is the last that the resolver has given, in decimal.
	Version string `json:"version"`
	// SinceBlock is the block since which its answer has been the same.
	SinceBlock uint64 `json:"since_block,omitzero" jsonschema_extras:"x-bigint=true"`
	// Until is when a cooling subject gets its next run.
	Until time.Time `json:"until,omitzero"`
	// Run is the key of its open run of that version or, if it has none, of its newest run.
	Run string `json:"run,omitzero"`
}

// SubjectPage is a page of a watch's subjects. It may be short, or empty.
type SubjectPage struct {
	Subjects []Subject `json:"subjects"`
	// Next is the `after` of the next page, if there is one.
	Next string `json:"next,omitzero"`
}

// SubjectRuns is a subject with its last 20 runs, newest first.
type SubjectRuns struct {
	Subject Subject  `json:"subject"`
	Runs    []*Order `json:"runs"`
}

// PreviewInput is the body of POST /v1/watches/preview.
type PreviewInput struct {
	Definition WatchDefinition `json:"definition" jsonschema:"required"`
	// Change means that the definition is to replace that of an existing watch.
	Change bool `json:"change,omitzero"`
}

// Preview is what a definition would make of some real subjects: the newest that its logs name and, for a change, those that would trade again.
type Preview struct {
	Block    uint64      `json:"block" jsonschema_extras:"x-bigint=true"`
	Subjects []Previewed `json:"subjects"`
	// Unexamined counts the traded and closed subjects that it has not resolved, and that may trade again too.
	Unexamined int `json:"unexamined"`
	// UnseenEvents are those of which no recent log was found. Each is rare, or is not declared as its contract has it.
	UnseenEvents []string `json:"unseen_events,omitzero"`
	// Risks are those for which the definition is refused, unless its request names them in `accept_risk`.
	Risks []WatchRisk `json:"risks,omitzero"`
}

// The risks of a watch's definition.
const (
	RiskRepeat = "repeat"
	RiskSkip   = "skip"
)

// WatchRisk is a way in which a definition would repeat or skip trades.
type WatchRisk struct {
	// Risk is "repeat" or "skip".
	Risk   string `json:"risk"`
	Detail string `json:"detail"`
	// Subjects are those of the examined ones that it would befall.
	Subjects []string `json:"subjects,omitzero"`
}

// Previewed is one subject of a preview.
type Previewed struct {
	Subject Subject `json:"subject"`
	// TradesAgain means that its last run has traded, that it is owed nothing more now, and that it would get a run.
	TradesAgain bool `json:"trades_again,omitzero"`
	// Order is what the resolver gave, if that is valid.
	Order *Request `json:"order,omitzero"`
}

func watchPath(name string) string { return "/v1/watches/" + url.PathEscape(name) }

// Watches returns every watch, by name.
func (c *Client) Watches(ctx context.Context) (*WatchList, error) {
	return read[WatchList](ctx, c, request{path: "/v1/watches"})
}

// Watch returns one watch.
func (c *Client) Watch(ctx context.Context, name string) (*Watch, error) {
	return read[Watch](ctx, c, request{path: watchPath(name)})
}

// Subjects returns up to so many of a watch's subjects. state chooses among them, and after is the last page's Next. Both may be empty.
func (c *Client) Subjects(ctx context.Context, name, state, after string, limit int) (*SubjectPage, error) {
	query := url.Values{"limit": {strconv.Itoa(limit)}}
	for field, value := range map[string]string{"state": state, "after": after} {
		if value != "" {
			query.Set(field, value)
		}
	}
	return read[SubjectPage](ctx, c, request{path: watchPath(name) + "/subjects?" + query.Encode()})
}

// Subject returns one of a watch's subjects, which is given as numbers or addresses with commas between them.
func (c *Client) Subject(ctx context.Context, name, subject string) (*SubjectRuns, error) {
	return read[SubjectRuns](ctx, c, request{path: watchPath(name) + "/subjects/" + url.PathEscape(subject)})
}

// PreviewWatch saves nothing. Like the three calls that follow, it needs an admin token.
func (c *Client) PreviewWatch(ctx context.Context, input PreviewInput) (*Preview, error) {
	var preview Preview
	end := c.ask(ctx, http.MethodPost, "/v1/watches/preview", input)
	if err := end.decode(&preview); err != nil {
		return nil, err
	}
	return &preview, nil
}

// changeWatches sends a position, so that no try of it, however late, undoes a later change.
func changeWatches[T any](ctx context.Context, c *Client, verb string, content any, risks ...string) (*T, error) {
	list, err := c.Watches(ctx)
	if err != nil {
		return nil, verdict(err, false)
	}
	return changeWatchesAt[T](ctx, c, verb, list.Position, content, risks...)
}

func changeWatchesAt[T any](ctx context.Context, c *Client, verb, position string, content any, risks ...string) (*T, error) {
	query := url.Values{"position": {position}}
	if len(risks) > 0 {
		query.Set("accept_risk", strings.Join(risks, ","))
	}
	return change[T](ctx, c, http.MethodPost, "/v1/watches/"+verb+"?"+query.Encode(), content)
}

// AddWatch is safe to repeat. The error is ErrConflict if the name has another definition, or if this one has a WatchRisk that is not accepted.
func (c *Client) AddWatch(ctx context.Context, definition WatchDefinition, accepted ...string) (*Watch, error) {
	return changeWatches[Watch](ctx, c, "add", definition, accepted...)
}

// ChangeWatch replaces a watch's definition, and is safe to repeat. Each run then waits for an answer under the new one. Risks are as in AddWatch.
func (c *Client) ChangeWatch(ctx context.Context, definition WatchDefinition, accepted ...string) (*Watch, error) {
	return changeWatches[Watch](ctx, c, "change", definition, accepted...)
}

// ChangeWatchAt is ChangeWatch for a definition that was made from the present one. position is a WatchList's, from before that was read.
// The error is ErrConflict if a watch has changed since, so that nobody else's change is undone.
func (c *Client) ChangeWatchAt(ctx context.Context, position string, definition WatchDefinition, accepted ...string) (*Watch, error) {
	return changeWatchesAt[Watch](ctx, c, "change", position, definition, accepted...)
}

// RemoveWatch cancels a watch's runs, and forgets its subjects. A run that is signed may still be mined.
// It returns the watches that are left. IsNotFound holds for the error if there was none of that name.
func (c *Client) RemoveWatch(ctx context.Context, name string) (*WatchList, error) {
	return changeWatches[WatchList](ctx, c, "remove", RemoveInput{Name: name})
}

// RemoveInput is the body of POST /v1/watches/remove.
type RemoveInput struct {
	Name string `json:"name" jsonschema:"required"`
}
