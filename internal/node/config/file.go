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
	// ID is required. It tells this cluster from another: nodes refuse a disk or a peer that has a different one.
	ID string `toml:"id" comment:"Tells this cluster's disks from another's. Never change it, nor the number of shards."`
	// Shards is the number of Raft groups, from 1 (the default) to 1,024. It can never change. Each shard needs a store and a key.
	Shards *int `toml:"shards,omitempty"`
	// Tuning holds timings and bounds. None of them can make an order run twice.
	Tuning TuningFile `toml:"tuning,omitempty"`
	// Backup says where backups go. `kestrel backup init` writes it.
	Backup BackupFile `toml:"backup,omitempty"`
	// Chains has one table for each chain. A setting with no stated default comes from the preset for the chain's ID.
	Chains []ChainFile `toml:"chain,omitempty" comment:"An RPC endpoint is a URL, \"env:NAME\" or \"file:PATH\". Orders may call only what is allowed."`
	// Sources has one table for each service whose bytes orders append to their calls.
	Sources []SourceFile `toml:"source,omitempty"`
	// Stores has one table for each store.
	Stores []StoreFile `toml:"store,omitempty"`
	// Signers has one table for each signer.
	Signers []SignerFile `toml:"signer,omitempty"`
	// Executors has one table for each executor, or pool of executors.
	Executors []ExecutorFile `toml:"executor,omitempty"`
	// Keys has one table for each signing key. `kestrel key` writes them.
	Keys []KeyFile `toml:"key,omitempty" comment:"Add keys with 'kestrel key'. Never move one to another shard."`
	// Webhooks has one table for each receiver of events.
	Webhooks []WebhookFile `toml:"webhook,omitempty"`
	// Revoked lists the certificates that nodes refuse. `kestrel cert revoke` puts these tables before all others, so that a copy which
	// is cut short cannot lose them.
	Revoked []RevokedFile `toml:"revoked,omitempty"`
}

// NodeFile is what every node's table has.
type NodeFile struct {
	// Name has lower-case letters, digits and hyphens. The node's certificate bears it.
	Name string `toml:"name"`
	// Address is the `host:port` at which others reach the node.
	Address string `toml:"address"`
	// Listen is where the node binds. The default is `address`.
	Listen string `toml:"listen,omitempty"`
}

// StoreFile is a [[store]] table.
type StoreFile struct {
	NodeFile
	// Ops is where `/healthz`, `/readyz` and `/metrics` listen, over plain HTTP.
	Ops string `toml:"ops"`
	// Shard is the store's shard, counted from 0.
	Shard int `toml:"shard,omitempty"`
}

// SignerFile is a [[signer]] table.
type SignerFile struct {
	NodeFile
	// Ops is where `/healthz`, `/readyz` and `/metrics` listen, over plain HTTP.
	Ops string `toml:"ops"`
}

// ExecutorFile is an [[executor]] table.
type ExecutorFile struct {
	NodeFile
	// Pool lets any number of executors share this table and its certificate. It needs `listen`, and no `address`.
	Pool bool `toml:"pool,omitempty"`
	// TLSCert is the PEM file of the API's certificate.
	TLSCert string `toml:"tls_cert,omitempty"`
	// TLSKey is the PEM file of its key.
	TLSKey string `toml:"tls_key,omitempty"`
	// BehindTLSProxy permits plain HTTP off loopback, which is otherwise refused.
	BehindTLSProxy bool `toml:"behind_tls_proxy,omitempty"`
}

// KeyFile is a [[key]] table.
type KeyFile struct {
	// Address is the key's address. Its keystore file is `signer/keystore/ADDRESS.json`, in lower case.
	Address Address `toml:"address"`
	// Shard is the shard that owns the key, counted from 0. It cannot change, since the key's journal stays there.
	Shard int `toml:"shard,omitempty"`
	// URI says where the key is, if it stays in a KMS or an HSM.
	URI string `toml:"uri,omitempty"`
	// NamedOnly keeps the key for orders that name it as `signer`. Only admins, and tokens that list it, may name it.
	NamedOnly bool `toml:"named_only,omitempty"`
	// Treasury makes the key pay the top-ups of its shard, and send nothing else.
	Treasury bool `toml:"treasury,omitempty"`
}

// ChainFile is a [[chain]] table. Its defaults are the preset for its ID.
type ChainFile struct {
	// ID is the chain ID, and is required. An endpoint that reports another is not used.
	ID uint64 `toml:"id"`
	// RPC lists 1 to 16 endpoints, best three. Each is an HTTP or WebSocket URL, `"env:NAME"` or `"file:PATH"`.
	RPC []string `toml:"rpc"`
	// Relays lists up to 16 endpoints that only take transactions, written as in `rpc`. Calls then go [only to those](private-sending.md).
	Relays []string `toml:"relays,omitempty"`

	// FeeCeiling is the highest price for a unit of gas that is signed for a call.
	FeeCeiling *Amount `toml:"fee_ceiling,omitempty"`
	// NoopFeeCeiling is the same for a no-op. It must be a quarter above `fee_ceiling`, so that a no-op can replace any call. If you
	// raise only `fee_ceiling`, this rises to twice that.
	NoopFeeCeiling *Amount `toml:"noop_fee_ceiling,omitempty"`
	// MaxGas is the highest gas limit that is signed. The default is 16,777,216, and it may not be above `tx_gas_cap`.
	MaxGas *uint64 `toml:"max_gas,omitempty"`
	// TxGasCap is the most gas that the chain lets one transaction have. The default is 16,777,216, or 32,000,000 on Arbitrum and 33,554,432 on Polygon.
	// Take it from the chain's documentation: a transaction over the true cap blocks its lane until it gets a no-op.
	TxGasCap *uint64 `toml:"tx_gas_cap,omitempty"`
	// MinTip is the least tip for a unit of gas.
	MinTip *Amount `toml:"min_tip,omitempty"`
	// FeeHeadroom is the highest multiple of the base fee that a fee cap covers. An address that is short of funds uses four.
	FeeHeadroom *uint64 `toml:"fee_headroom,omitempty"`
	// L1FeeReserve is the least balance that is set aside for each transaction's L1 fee.
	L1FeeReserve *Amount `toml:"l1_fee_reserve,omitempty"`
	// NodeFeeCap is the most that the endpoints let one transaction offer for gas, from 1 coin (the default) to 10.
	NodeFeeCap *Amount `toml:"node_fee_cap,omitempty"`
	// MaxFeeLift is how many times Kestrel's own `normal` orders may lift the base fee. It is 16 on Ethereum, 64 on Base, Optimism and
	// Arbitrum, and 4 elsewhere.
	MaxFeeLift *float64 `toml:"max_fee_lift,omitempty"`
	// MinEndpoints is how many endpoints must agree. The default is 2, or 1 if `rpc` has one URL or one public host. With 1, a wrong
	// endpoint can be believed.
	MinEndpoints *int `toml:"min_endpoints,omitempty"`

	// Confirmations makes a block final once this many follow it. Without it, the `finalized` tag decides.
	Confirmations *uint64 `toml:"confirmations,omitempty"`
	// BlockTime is the usual time between blocks, up to 29 s.
	BlockTime *Duration `toml:"block_time,omitempty"`
	// MaxHeadAge is how old the newest block may be before orders wait. It must exceed `block_time`.
	MaxHeadAge *Duration `toml:"max_head_age,omitempty"`
	// EmptyBlocks is `false` for a chain that makes no block while idle. Its newest block may then be of any age.
	EmptyBlocks *bool `toml:"empty_blocks,omitempty"`
	// Replacement says whether a higher fee replaces a waiting transaction.
	Replacement *bool `toml:"replacement,omitempty"`
	// PendingNonce says whether an endpoint's pending nonce counts waiting transactions.
	PendingNonce *bool `toml:"pending_nonce,omitempty"`
	// AfterIncluded lets a plain order with `after` go before its prerequisite is final. It is off by default, since a reorg can then
	// run that order alone.
	AfterIncluded *bool `toml:"after_included,omitempty"`
	// InclusionBlocks is the most blocks that a well-priced transaction normally waits.
	InclusionBlocks *uint64 `toml:"inclusion_blocks,omitempty"`
	// MaxInFlight is the most unmined transactions, divided evenly among the shards.
	MaxInFlight *int `toml:"max_in_flight,omitempty"`
	// MaxInFlightPerSigner is the same for one address. A recovery's fence is twice the highest value that it has ever had.
	MaxInFlightPerSigner *int `toml:"max_in_flight_per_signer,omitempty"`
	// MaxBatch is the most calls in one JSON-RPC request.
	MaxBatch *int `toml:"max_batch,omitempty"`
	// ViewGas makes every condition a view, with this much gas unless it states its own. No preset has it, since it changes the sender
	// that conditions see.
	ViewGas *uint32 `toml:"view_gas,omitempty"`

	// Guard is the address of the chain's guard. No allow entry or update call may be addressed to it.
	Guard *Address `toml:"guard,omitempty"`

	// TopUp keeps the keys funded. It is off by default, since it lets the cluster spend one more key's money. Turn it on
	// unless something else funds them within seconds in a cascade. See journal/treasury.md.
	TopUp *TopUpFile `toml:"top_up,omitempty"`

	// Quota gives the rate limit of one endpoint, for the whole cluster.
	Quota []QuotaFile `toml:"quota,omitempty"`
	// Allow lists the calls that may be signed. One table must permit all of a call, so a chain with none takes no orders.
	Allow []AllowFile `toml:"allow,omitempty"`
}

// AllowFile is a [[chain.allow]] table.
type AllowFile struct {
	// To is the address that orders may call, and is required.
	To Address `toml:"to"`
	// Selectors lists the permitted functions, each as `"0xa9059cbb"` or `"transfer(address,uint256)"`. `["*"]` permits any data. So
	// does leaving the line out, which is refused in a reload and in the file's last table.
	Selectors *[]Selector `toml:"selectors,omitempty"`
	// Errors lists custom errors, each as `"MarketClosed(uint256)"`. Reverts on this chain then show their names and arguments.
	Errors []string `toml:"errors,omitempty"`
	// MaxValue is the most that one call may send, or `"unlimited"`. The default is 0.
	MaxValue *Amount `toml:"max_value,omitempty"`
	// GasLimit is the gas limit of these calls, where the order gives none. If several tables give one, the highest counts.
	GasLimit *uint64 `toml:"gas_limit,omitempty"`
	// NoCode says that the address is meant to have no code, so calls with data do not wait for any.
	NoCode bool `toml:"no_code,omitempty"`
	// Guarded sends these calls through the chain's guard. If several tables cover a function, one with this is enough.
	Guarded bool `toml:"guarded,omitempty"`
	// Batched lets these guarded calls share a carrier, which saves gas and RPC calls. It is off because a venue that ignores a call
	// for sharing its transaction would leave the order confirmed with no trade. Turn it on if yours never does, or if each order has
	// a postcondition that shows its trade. Every table that names the function must have it, or, if none does, every table for any data.
	// See journal/bug-177-second-call-ignored.md.
	Batched bool `toml:"batched,omitempty"`
	// RevertsWithoutGas declares that these batched calls revert if they lack gas, so each is simulated once and not four times.
	// It is off because a venue that catches that failure would leave the order confirmed with no trade. Turn it on if yours
	// never does. Tables that overlap count as for `batched`. See journal/declared-reverts.md.
	RevertsWithoutGas bool `toml:"reverts_without_gas,omitempty"`
}

// BackupFile is the [backup] table.
type BackupFile struct {
	// Target is a directory, or `s3://BUCKET/PREFIX`.
	Target string `toml:"target,omitempty"`
	// Keep is how long older backups are kept. The default is `"72h"`.
	Keep *Duration `toml:"keep,omitempty"`
	// Archive is another directory or prefix, where the backup keeps ended orders as daily JSON Lines, unencrypted.
	Archive string `toml:"archive,omitempty"`
	// OrderRetention is how long an ended order stays whole, as in `"90d"`. It then shrinks to its key and its end, once the archive holds it. By default none does.
	OrderRetention *Duration `toml:"order_retention,omitempty"`
}

// TuningFile is the [tuning] table.
type TuningFile struct {
	// MaxCheckAge is the oldest that a check may be when its signature reaches the stores. The default is `"500ms"`. Raise it for slow
	// endpoints, at the price of acting on older state.
	MaxCheckAge *Duration `toml:"max_check_age,omitempty"`
	// Lease is how long a silent executor keeps its lanes. The default is `"400ms"`.
	Lease *Duration `toml:"lease,omitempty"`
	// ElectionTimeout is how long a store waits for its leader. The default is `"250ms"`. Keep it well above the round trip between
	// stores.
	ElectionTimeout *Duration `toml:"election_timeout,omitempty"`
	// BatchInterval is the least time between two partly filled batches of a busy chain's orders. The default is `"4ms"`.
	BatchInterval *Duration `toml:"batch_interval,omitempty"`
	// MaxQueued is the most due orders that a shard queues for a chain. The default is 50,000.
	MaxQueued *int `toml:"max_queued,omitempty"`
	// MaxWaiting is the same for orders that wait for their time or trigger. The default is 2,000,000.
	MaxWaiting *int `toml:"max_waiting,omitempty"`
	// MinFreeDisk is the free space under which a store refuses new orders. The default is `"1 GiB"`.
	MinFreeDisk *Size `toml:"min_free_disk,omitempty"`
	// EventRetention is how long events are kept. The default is `"7d"`.
	EventRetention *Duration `toml:"event_retention,omitempty"`
	// SignDelay slows signing, for tests. `kestreld` ignores it.
	SignDelay *Duration `toml:"sign_delay,omitempty"`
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
