package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// File is cluster.toml as it is written. A nil or empty field takes its default.
type File struct {
	ID        string         `toml:"id" comment:"Tells this cluster's disks from another's. Never change it, nor the number of shards."`
	Shards    *int           `toml:"shards,omitempty"`
	Tuning    TuningFile     `toml:"tuning,omitempty"`
	Backup    BackupFile     `toml:"backup,omitempty"`
	Chains    []ChainFile    `toml:"chain,omitempty" comment:"An RPC endpoint is a URL, \"env:NAME\" or \"file:PATH\". Orders may call only what is allowed."`
	Sources   []SourceFile   `toml:"source,omitempty"`
	Stores    []StoreFile    `toml:"store,omitempty"`
	Signers   []SignerFile   `toml:"signer,omitempty"`
	Executors []ExecutorFile `toml:"executor,omitempty"`
	Keys      []KeyFile      `toml:"key,omitempty" comment:"Add keys with 'kestrel key'. Never move one to another shard."`
	Webhooks  []WebhookFile  `toml:"webhook,omitempty"`
	Revoked   []RevokedFile  `toml:"revoked,omitempty"`
}

// NodeFile is what every node's table has.
type NodeFile struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
	Listen  string `toml:"listen,omitempty"`
}

// StoreFile is a [[store]] table.
type StoreFile struct {
	NodeFile
	Ops   string `toml:"ops"`
	Shard int    `toml:"shard,omitempty"`
}

// SignerFile is a [[signer]] table.
type SignerFile struct {
	NodeFile
	Ops string `toml:"ops"`
}

// ExecutorFile is an [[executor]] table.
type ExecutorFile struct {
	NodeFile
	Pool           bool   `toml:"pool,omitempty"`
	TLSCert        string `toml:"tls_cert,omitempty"`
	TLSKey         string `toml:"tls_key,omitempty"`
	BehindTLSProxy bool   `toml:"behind_tls_proxy,omitempty"`
}

// KeyFile is a [[key]] table.
type KeyFile struct {
	Address Address `toml:"address"`
	Shard   int     `toml:"shard,omitempty"`
	URI     string  `toml:"uri,omitempty"`
	// NamedOnly keeps the key for the orders that name it.
	NamedOnly bool `toml:"named_only,omitempty"`
}

// ChainFile is a [[chain]] table. Its defaults are the preset for its ID.
type ChainFile struct {
	ID  uint64   `toml:"id"`
	RPC []string `toml:"rpc"`

	FeeCeiling     *Amount  `toml:"fee_ceiling,omitempty"`
	NoopFeeCeiling *Amount  `toml:"noop_fee_ceiling,omitempty"`
	MaxGas         *uint64  `toml:"max_gas,omitempty"`
	MinTip         *Amount  `toml:"min_tip,omitempty"`
	FeeHeadroom    *uint64  `toml:"fee_headroom,omitempty"`
	L1FeeReserve   *Amount  `toml:"l1_fee_reserve,omitempty"`
	NodeFeeCap     *Amount  `toml:"node_fee_cap,omitempty"`
	MaxFeeLift     *float64 `toml:"max_fee_lift,omitempty"`
	MinEndpoints   *int     `toml:"min_endpoints,omitempty"`

	Confirmations        *uint64   `toml:"confirmations,omitempty"`
	BlockTime            *Duration `toml:"block_time,omitempty"`
	MaxHeadAge           *Duration `toml:"max_head_age,omitempty"`
	EmptyBlocks          *bool     `toml:"empty_blocks,omitempty"`
	Replacement          *bool     `toml:"replacement,omitempty"`
	PendingNonce         *bool     `toml:"pending_nonce,omitempty"`
	AfterIncluded        *bool     `toml:"after_included,omitempty"`
	InclusionBlocks      *uint64   `toml:"inclusion_blocks,omitempty"`
	MaxInFlight          *int      `toml:"max_in_flight,omitempty"`
	MaxInFlightPerSigner *int      `toml:"max_in_flight_per_signer,omitempty"`
	MaxBatch             *int      `toml:"max_batch,omitempty"`
	ViewGas              *uint32   `toml:"view_gas,omitempty"`

	Guard *Address `toml:"guard,omitempty"`

	Quota []QuotaFile `toml:"quota,omitempty"`
	Allow []AllowFile `toml:"allow,omitempty"`
}

// AllowFile is a [[chain.allow]] table.
type AllowFile struct {
	To        Address     `toml:"to"`
	Selectors *[]Selector `toml:"selectors,omitempty"`
	MaxValue  *Amount     `toml:"max_value,omitempty"`
	GasLimit  *uint64     `toml:"gas_limit,omitempty"`
	NoCode    bool        `toml:"no_code,omitempty"`
	Guarded   bool        `toml:"guarded,omitempty"`
}

// BackupFile is the [backup] table.
type BackupFile struct {
	Target string    `toml:"target,omitempty"`
	Keep   *Duration `toml:"keep,omitempty"`
}

// TuningFile is the [tuning] table.
type TuningFile struct {
	MaxCheckAge     *Duration `toml:"max_check_age,omitempty"`
	Lease           *Duration `toml:"lease,omitempty"`
	ElectionTimeout *Duration `toml:"election_timeout,omitempty"`
	BatchInterval   *Duration `toml:"batch_interval,omitempty"`
	MaxQueued       *int      `toml:"max_queued,omitempty"`
	MaxWaiting      *int      `toml:"max_waiting,omitempty"`
	MinFreeDisk     *Size     `toml:"min_free_disk,omitempty"`
	EventRetention  *Duration `toml:"event_retention,omitempty"`
	SignDelay       *Duration `toml:"sign_delay,omitempty"`
}

// ReadTOML reads a file into the struct that into points to. An unknown key is an error, because
// a misspelt limit must not pass.
func ReadTOML(path string, into any) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	return decode(path, text, into)
}

// decode leaves out the lines around a mistake, which the library offers: they may hold a URL's secret.
func decode(path string, text []byte, into any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var all []error
		for i := range unknown.Errors {
			all = append(all, located(path, &unknown.Errors[i], "unknown key"))
		}
		return errors.Join(all...)
	}
	if wrong, ok := errors.AsType[*toml.DecodeError](err); ok {
		return located(path, wrong, plainly(wrong, text))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

var mismatch = regexp.MustCompile(`^cannot decode TOML (.+) into .* of type \*?(\[\]|u?int|bool|string)`)

// plainly rewords the library's message where it speaks of Go's types, or of a character that looks right.
func plainly(wrong *toml.DecodeError, text []byte) string {
	line, column := wrong.Position()
	if at := bytes.Split(text, []byte("\n"))[line-1]; column <= len(at) && at[column-1] >= utf8.RuneSelf {
		return "a character that is not ASCII, such as a curly quote or a no-break space: type the line again"
	}
	problem := strings.TrimPrefix(wrong.Error(), "toml: ")
	parts := mismatch.FindStringSubmatch(problem)
	if parts == nil {
		return problem
	}
	wanted := map[string]string{"[]": "a list in [brackets]", "bool": "true or false", "string": "text in quotes"}[parts[2]]
	return fmt.Sprintf("expected %s, not this %s", cmp.Or(wanted, "a whole number"), parts[1])
}

func located(path string, at *toml.DecodeError, problem string) error {
	if key := at.Key(); len(key) > 0 {
		problem = strings.Join(key, ".") + ": " + problem
	}
	line, _ := at.Position()
	return fmt.Errorf("%s:%d: %s", path, line, problem)
}

// WriteTOML writes a struct to a file, whole or not at all.
func WriteTOML(path string, from any) error {
	text, err := toml.Marshal(from)
	if err != nil {
		return err
	}
	return textfile.Replace(path, text)
}
