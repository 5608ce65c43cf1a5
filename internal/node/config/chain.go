package config

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts/custom"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

const (
	// maxPrice, a thousandth of a coin per gas, keeps sums and multiples of prices within 64 bits.
	maxPrice = params.Ether / 1000
	// noopMargin is how far the no-op's ceiling follows a call's ceiling that is raised alone.
	noopMargin   = 2
	maxEndpoints = 16
	// maxBlockTime leaves a call time to reach one block of its 60 s, and its no-op another.
	maxBlockTime = 29 * time.Second
	maxFeeLift   = 1_000_000
	// maxNodeFeeCap keeps a transaction's fee within 64 bits.
	maxNodeFeeCap = 10 * params.Ether

	fromEnv  = "env:"
	fromFile = "file:"
)

func (c *checker) chain(index int, f *ChainFile) Chain {
	place := table("chain", index, strconv.FormatUint(f.ID, 10))
	if !c.require(f.ID > 0, table("chain", index, ""), "id: missing") {
		return Chain{}
	}
	c.unique(place, fmt.Sprint("id ", f.ID))
	c.require(len(f.RPC) >= 1 && len(f.RPC) <= maxEndpoints, place, "rpc: expected from 1 to %d endpoints", maxEndpoints)
	for i, source := range f.RPC {
		source = strings.TrimSpace(source)
		if c.require(!anotherEndpoint.MatchString(source), place, "rpc number %d: %s", i+1, holdsSeveral) && !isIndirect(source) {
			c.require(isEndpoint(source), place, `rpc number %d: expected an http, https, ws or wss URL, "env:NAME" or "file:PATH"`, i+1)
		}
	}
	profile, ceilings, preset := chain.DefaultProfile(f.ID)
	c.profile(place, &profile, f)
	rules := policy.Rules{Ceilings: c.ceilings(place, ceilings, f), Guard: c.guard(place, f)}
	rules.MaxGas, rules.TxGasCap = c.gas(place, &profile, f)
	c.require(profile.MinTip <= rules.Ceilings.Call, place, "fee_ceiling: must be at least min_tip, which is %d wei", profile.MinTip)
	var unlisted []int
	known := custom.Errors{}
	for i, allow := range f.Allow {
		if allow.Selectors == nil {
			unlisted = append(unlisted, i)
		}
		entry := place + ": " + table("chain.allow", i, "")
		rules.Allow = append(rules.Allow, c.allow(entry, allow, rules.MaxGas))
		c.errors(entry, allow, known)
	}
	return Chain{Profile: profile, Preset: preset, RPC: slices.Clone(f.RPC), Relays: c.relays(place, f), Quotas: c.quotas(place, f), Policy: rules, Unlisted: unlisted, Errors: known}
}

// gas returns max_gas and tx_gas_cap.
func (c *checker) gas(place string, p *chain.Profile, f *ChainFile) (most, chainsCap uint64) {
	chainsCap = p.TxGasCap()
	set(&chainsCap, f.TxGasCap)
	most = min(params.MaxTxGas, chainsCap)
	set(&most, f.MaxGas)
	if c.require(chainsCap >= params.TxGas, place, "tx_gas_cap: must be at least %d, or not even a no-op fits", params.TxGas) {
		c.require(most >= params.TxGas, place, "max_gas: must be at least %d, or not even a no-op fits", params.TxGas)
		c.require(most <= chainsCap, place, "max_gas: %d is above %d, which is taken to be the chain's cap on a transaction. Nodes would refuse such a call, and it would block its lane. "+
			"Lower max_gas, or set tx_gas_cap if the chain allows more", most, chainsCap)
	}
	return most, chainsCap
}

func (c *checker) profile(place string, p *chain.Profile, f *ChainFile) {
	c.duration(place, "block_time", &p.BlockTime, f.BlockTime, time.Millisecond)
	c.require(p.BlockTime <= maxBlockTime, place, "block_time: must be at most %s, or a stuck call and its no-op would block their address for over 60 s", maxBlockTime)
	c.duration(place, "max_head_age", &p.MaxHeadAge, f.MaxHeadAge, time.Millisecond)
	set(&p.EmptyBlocks, f.EmptyBlocks)
	if f.EmptyBlocks != nil && !*f.EmptyBlocks {
		p.Idling = chain.Idles
	}
	set(&p.Replacement, f.Replacement)
	set(&p.PendingNonce, f.PendingNonce)
	set(&p.AfterIncluded, f.AfterIncluded)
	set(&p.Confirmations, f.Confirmations)
	p.FinalByDepth = p.FinalByDepth || f.Confirmations != nil
	positive(c, place, "inclusion_blocks", &p.InclusionBlocks, f.InclusionBlocks)
	positive(c, place, "max_in_flight", &p.MaxInFlight, f.MaxInFlight)
	positive(c, place, "max_in_flight_per_signer", &p.MaxInFlightPerSigner, f.MaxInFlightPerSigner)
	set(&p.Window, f.MaxInFlightPerSigner)
	set(&p.MaxFeeLift, f.MaxFeeLift)
	c.require(p.MaxFeeLift >= 1 && p.MaxFeeLift <= maxFeeLift, place, "max_fee_lift: expected a number from 1 to %d", maxFeeLift)
	set(&p.MinEndpoints, f.MinEndpoints)
	c.require(f.MinEndpoints == nil || p.MinEndpoints == 1 || p.MinEndpoints == 2, place, "min_endpoints: expected 1 or 2")
	c.require(p.MinEndpoints <= max(len(f.RPC), 1), place, "min_endpoints: is %d, but rpc lists only %d", p.MinEndpoints, len(f.RPC))
	set(&p.ViewGas, f.ViewGas)
	c.require(f.ViewGas == nil || p.ViewGas >= order.MinViewGas && p.ViewGas <= order.MaxViewGas, place, "view_gas: must be from %d to %d", order.MinViewGas, order.MaxViewGas)
	positive(c, place, "max_batch", &p.MaxBatch, f.MaxBatch)
	positive(c, place, "fee_headroom", &p.FeeHeadroom, f.FeeHeadroom)
	c.wei(place, "min_tip", &p.MinTip, f.MinTip, maxPrice)
	c.wei(place, "l1_fee_reserve", &p.L1FeeReserve, f.L1FeeReserve, params.Ether)
	c.wei(place, "node_fee_cap", &p.NodeFeeCap, f.NodeFeeCap, maxNodeFeeCap)
	c.require(f.NodeFeeCap == nil || !f.NodeFeeCap.Wei.LtUint64(params.Ether), place, "node_fee_cap: must be at least 1 coin")
	c.require(!p.EmptyBlocks || p.MaxHeadAge > p.BlockTime, place,
		"max_head_age: %s must exceed block_time, %s, or no head would stay current until the next", p.MaxHeadAge, p.BlockTime)
}

func (c *checker) ceilings(place string, ceilings order.Ceilings, f *ChainFile) order.Ceilings {
	c.wei(place, "fee_ceiling", &ceilings.Call, f.FeeCeiling, maxPrice)
	if f.FeeCeiling != nil {
		ceilings.Noop = max(ceilings.Noop, noopMargin*ceilings.Call)
	}
	c.wei(place, "noop_fee_ceiling", &ceilings.Noop, f.NoopFeeCeiling, noopMargin*maxPrice)
	c.require(ceilings.Call > 0, place, "fee_ceiling: must be above zero")
	least := uint64(math.Ceil(float64(ceilings.Call) * 1.25))
	c.require(ceilings.Noop >= least, place, "noop_fee_ceiling: must be at least %d wei, a quarter above fee_ceiling, so that a no-op can replace any call", least)
	return ceilings
}

func (c *checker) wei(place, key string, to *uint64, from *Amount, most uint64) {
	limit, _ := Wei(most).MarshalText() // It cannot fail.
	if from != nil && c.require(!from.Wei.GtUint64(most), place, "%s: must be at most %s", key, limit) {
		*to = from.Wei.Uint64()
	}
}

func (c *checker) allow(place string, f AllowFile, maxGas uint64) policy.Allow {
	c.require(f.To != Address{}, place, "to: missing")
	allow := policy.Allow{To: common.Address(f.To), NoCode: f.NoCode, Guarded: f.Guarded, Batched: f.Batched, RevertsWithoutGas: f.RevertsWithoutGas}
	if f.GasLimit != nil {
		allow.GasLimit = *f.GasLimit
		c.require(allow.GasLimit >= params.TxGas && allow.GasLimit <= maxGas, place, "gas_limit: must be from %d to the chain's max_gas, which is %d", params.TxGas, maxGas)
	}
	if f.MaxValue != nil {
		allow.MaxValue = f.MaxValue.Wei
	}
	if f.Selectors != nil && !f.saysAnyData() {
		c.require(len(*f.Selectors) > 0, place, `selectors: is empty; write ["*"] to allow any data`)
		for _, selector := range *f.Selectors {
			c.require(!selector.Any, place, `selectors: "*" allows any data, so it must stand alone`)
			allow.Selectors = append(allow.Selectors, selector.Bytes)
		}
	}
	return allow
}

// errors adds an entry's custom errors to its chain's.
func (c *checker) errors(place string, f AllowFile, known custom.Errors) {
	for _, text := range f.Errors {
		c.require(isSignature(text) && known.Add(text) == nil, place,
			`errors: %q is not a signature such as "MarketClosed(uint256,address)", with full types and no names or spaces`, text)
	}
}

func (f AllowFile) saysAnyData() bool {
	return f.Selectors != nil && slices.Equal(*f.Selectors, []Selector{{Any: true}})
}

func isEndpoint(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Hostname() != "" && slices.Contains([]string{"http", "https", "ws", "wss"}, parsed.Scheme)
}

// anotherEndpoint finds the start of a second endpoint. Taken for one URL, a list would give the first provider the others' keys.
var anotherEndpoint = regexp.MustCompile(`(?i)[\s,;|]["']?((https?|wss?)://|env:|file:)`)

const holdsSeveral = "holds several endpoints, separated by commas or spaces; give each an entry of its own in rpc"

var variableName = regexp.MustCompile(`^\w+$`)

// ResolveRPC returns the URL of an RPC endpoint that is written as a URL, "env:NAME" or
// "file:PATH". No error repeats a URL.
func (p Paths) ResolveRPC(source string) (string, error) {
	endpoint, holder, err := p.lookUp(source, textfile.Read)
	if anotherEndpoint.MatchString(endpoint) {
		return "", fmt.Errorf("%s %s", holder, holdsSeveral)
	}
	if err == nil && !isEndpoint(endpoint) {
		return "", fmt.Errorf("%s is not an http, https, ws or wss URL", holder)
	}
	return endpoint, err
}

// Endpoints returns the URL of each of a chain's endpoints.
func (p Paths) Endpoints(c *Chain) (urls []string, err error) {
	urls = make([]string, len(c.RPC))
	for i, source := range c.RPC {
		if urls[i], err = p.ResolveRPC(source); err != nil {
			return nil, fmt.Errorf("chain %d, endpoint %d: %w", c.ID, i, err)
		}
	}
	return urls, nil
}

// lookUp returns a value that is written as itself, "env:NAME" or "file:PATH", and what to call it in a message.
func (p Paths) lookUp(source string, read func(string) ([]byte, error)) (value, holder string, err error) {
	value, holder = strings.TrimSpace(source), "the value"
	if name, ok := strings.CutPrefix(value, fromEnv); ok {
		if !variableName.MatchString(name) {
			return "", "", errors.New(`"env:" must be followed by a variable's name`)
		}
		if value, holder = os.Getenv(name), "$"+name; value == "" {
			return "", "", fmt.Errorf("%s is not set", holder)
		}
	} else if path, ok := strings.CutPrefix(value, fromFile); ok {
		text, err := read(p.Resolve(path))
		if err != nil {
			return "", "", err
		}
		value, holder = string(text), p.Resolve(path)
	}
	return strings.TrimSpace(value), holder, nil
}
