package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// maxVoters leaves room above five for a replacement that is listed beside the voter it replaces.
const maxVoters = 9

// validName admits what can be both a certificate's DNS name and a file's name.
var validName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// checker gathers every mistake of one file, so that they can be mended in one go.
type checker struct {
	path     string
	mistakes []error
	// taken maps each name, address or ID that must be unique to the place that has it.
	taken map[string]string
}

func (c *checker) require(ok bool, place, problem string, args ...any) bool {
	if !ok {
		c.mistakes = append(c.mistakes, fmt.Errorf("%s: %s: %s", c.path, place, fmt.Sprintf(problem, args...)))
	}
	return ok
}

func (c *checker) unique(place, what string) {
	first, taken := c.taken[what]
	if c.require(!taken, place, "%s has the same %s", first, what) {
		c.taken[what] = place
	}
}

// Check fills in the defaults of the file that is, or will be, at path. Its error names every mistake.
func (f *File) Check(path string) (*Cluster, error) {
	c := &checker{path: path, taken: map[string]string{}}
	cluster := &Cluster{ID: f.ID, Shards: 1, Tuning: c.tuning(f.Tuning)}
	cluster.Lab = c.lab(f.Tuning, cluster.Tuning)
	set(&cluster.Shards, f.Shards)
	cluster.Backup = Backup{Target: strings.TrimSpace(f.Backup.Target), Keep: defaultKeep, Archive: strings.TrimSpace(f.Backup.Archive)}
	c.require(cluster.Backup.Archive == "" || cluster.Backup.Target != "", "[backup]", "archive: the backup writes it, so first run `kestrel backup init`")
	c.duration("[backup]", "order_retention", &cluster.Backup.OrderRetention, f.Backup.OrderRetention, time.Second)
	c.require(f.Backup.OrderRetention == nil || cluster.Backup.Archive != "", "[backup]", "order_retention: only what an archive holds can shrink, so set archive too")
	c.duration("[backup]", "keep", &cluster.Backup.Keep, f.Backup.Keep, time.Second)
	c.require(f.ID != "", "id", "missing: `kestrel init` writes it")
	if !c.require(cluster.Shards >= 1 && cluster.Shards <= order.Buckets, "shards", "must be from 1 to %d", order.Buckets) {
		return nil, errors.Join(c.mistakes...)
	}
	c.nodes(f, cluster)
	if keep := cluster.Backup.OrderRetention; keep != 0 && cluster.IsDeployed() {
		c.require(keep >= 24*time.Hour, "[backup]", `order_retention: must be at least a day, as in "90d"; m is minutes, and shrinking cannot be undone`)
	}
	for i, source := range f.Sources {
		cluster.Sources = append(cluster.Sources, c.source(i, source))
	}
	for i, key := range f.Keys {
		place := table("key", i, "")
		c.require(key.Address != Address{}, place, "address: missing")
		c.unique(place, "address "+common.Address(key.Address).Hex())
		cluster.Keys = append(cluster.Keys, Key{Address: common.Address(key.Address), Shard: c.shard(place, key.Shard, cluster)})
		if key.NamedOnly || key.Treasury {
			cluster.NamedOnly = append(cluster.NamedOnly, common.Address(key.Address))
		}
		c.keyURI(place, key, cluster)
	}
	c.require(len(f.Chains) > 0, "[[chain]]", "there must be at least one")
	for i := range f.Chains {
		cluster.Chains = append(cluster.Chains, c.chain(i, &f.Chains[i]))
	}
	for i, source := range f.Sources {
		c.updates(i, source, cluster)
	}
	for i, webhook := range f.Webhooks {
		cluster.Webhooks = append(cluster.Webhooks, c.webhook(i, webhook))
	}
	cluster.Revoked = c.revoked(f.Revoked)
	c.guards(cluster)
	c.treasuries(f, cluster)
	c.coverage(cluster)
	if len(c.mistakes) > 0 {
		return nil, errors.Join(c.mistakes...)
	}
	return cluster, nil
}

// table names one of an array's tables: by its name if it has one, or else by its position.
func table(array string, index int, name string) string {
	if !validName.MatchString(name) {
		name = fmt.Sprint("number ", index+1)
	}
	return fmt.Sprintf("[[%s]] %s", array, name)
}

func (c *checker) nodes(f *File, cluster *Cluster) {
	for i, store := range f.Stores {
		place := table("store", i, store.Name)
		cluster.Stores = append(cluster.Stores, Store{
			Endpoint: c.endpoint(place, store.NodeFile), Ops: c.hostPort(place, "ops", store.Ops), Shard: c.shard(place, store.Shard, cluster),
		})
	}
	c.require(len(f.Signers) > 0, "[[signer]]", "there must be at least one")
	for i, signer := range f.Signers {
		place := table("signer", i, signer.Name)
		cluster.Signers = append(cluster.Signers, Signer{Endpoint: c.endpoint(place, signer.NodeFile), Ops: c.hostPort(place, "ops", signer.Ops)})
	}
	c.require(len(f.Executors) > 0, "[[executor]]", "there must be at least one")
	for i, executor := range f.Executors {
		cluster.Executors = append(cluster.Executors, c.executor(table("executor", i, executor.Name), executor))
	}
}

func (c *checker) executor(place string, f ExecutorFile) Executor {
	paths := PathsOf(c.path)
	executor := Executor{Pool: f.Pool, BehindTLSProxy: f.BehindTLSProxy}
	if f.Pool && f.Address == "" { // Its members have no address in common.
		listen := c.hostPort(place, "listen", f.Listen)
		executor.Endpoint = Endpoint{Name: c.name(place, f.Name), Address: listen, Listen: listen}
	} else {
		executor.Endpoint = c.endpoint(place, f.NodeFile)
	}
	c.require((f.TLSCert == "") == (f.TLSKey == ""), place, "tls_cert and tls_key go together")
	if f.TLSCert != "" {
		executor.TLSCert, executor.TLSKey = paths.Resolve(f.TLSCert), paths.Resolve(f.TLSKey)
	}
	host, _, err := net.SplitHostPort(executor.Listen)
	c.require(err != nil || IsLoopback(host) || f.TLSCert != "" || f.BehindTLSProxy, place,
		"off loopback, tokens would cross the network in the clear: set tls_cert and tls_key, or behind_tls_proxy = true")
	return executor
}

// IsLoopback reports whether only this machine can reach a host.
func IsLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

func (c *checker) name(place, name string) string {
	c.require(validName.MatchString(name) && name != Operator.Name, place,
		"name: expected up to 63 lower-case letters, digits and hyphens, and not %q", Operator.Name)
	c.unique(place, "name "+name)
	return name
}

func (c *checker) endpoint(place string, f NodeFile) Endpoint {
	endpoint := Endpoint{Name: c.name(place, f.Name), Address: c.hostPort(place, "address", f.Address)}
	if host, _, err := net.SplitHostPort(endpoint.Address); err == nil {
		c.require(host != "" && !net.ParseIP(host).IsUnspecified(), place, "address: others dial it, so it needs a host; 0.0.0.0 belongs in listen")
		c.unique(place, "address "+endpoint.Address)
	}
	if f.Listen != "" {
		endpoint.Listen = c.hostPort(place, "listen", f.Listen)
	}
	endpoint.Listen = cmp.Or(endpoint.Listen, endpoint.Address)
	return endpoint
}

var validHost = regexp.MustCompile(`^[\w.:%-]*$`)

// keyURI leaves the details to the signers, since only they reach the key.
func (c *checker) keyURI(place string, key KeyFile, cluster *Cluster) {
	if key.URI == "" {
		return
	}
	scheme, _, _ := strings.Cut(key.URI, ":")
	c.require(scheme == AWSKMS || scheme == PKCS11, place, "uri: must start with %s: or %s:", AWSKMS, PKCS11)
	c.require(!strings.Contains(key.URI, "pin-value"), place, "uri: every host has this file, so put the PIN in a file of its own, and name that with pin-source")
	if cluster.KeyURIs == nil {
		cluster.KeyURIs = map[common.Address]string{}
	}
	cluster.KeyURIs[common.Address(key.Address)] = key.URI
}

func (c *checker) hostPort(place, key, value string) string {
	value = strings.TrimSpace(value)
	host, port, _ := net.SplitHostPort(value) // A failure leaves the port empty.
	number, err := strconv.ParseUint(port, 10, 16)
	if !c.require(err == nil && number > 0 && validHost.MatchString(host), place, `%s: expected "host:port", such as "10.0.0.5:7000"`, key) {
		return ""
	}
	return value
}

func (c *checker) shard(place string, shard int, cluster *Cluster) int {
	c.require(shard >= 0 && shard < cluster.Shards, place, "shard: must be from 0 to %d", cluster.Shards-1)
	return shard
}

// coverage requires of every shard what it needs to carry an order.
func (c *checker) coverage(cluster *Cluster) {
	voters, keys := map[int]int{}, map[int]int{}
	for _, store := range cluster.Stores {
		voters[store.Shard]++
	}
	for _, key := range cluster.Keys {
		keys[key.Shard]++
	}
	for shard := range cluster.Shards {
		c.require(voters[shard] >= 1 && voters[shard] <= maxVoters, "[[store]]", "shard %d has %d, and needs from 1 to %d", shard, voters[shard], maxVoters)
		c.require(keys[shard] >= 1, "[[key]]", "shard %d has none, so its orders would never be signed", shard)
	}
}

func (c *checker) tuning(f TuningFile) Tuning {
	const place, shortest = "[tuning]", 10 * time.Millisecond
	t := DefaultTuning()
	c.duration(place, "max_check_age", &t.MaxCheckAge, f.MaxCheckAge, shortest)
	c.duration(place, "lease", &t.Lease, f.Lease, shortest)
	c.duration(place, "election_timeout", &t.ElectionTimeout, f.ElectionTimeout, shortest)
	c.duration(place, "batch_interval", &t.BatchInterval, f.BatchInterval, 0)
	c.duration(place, "event_retention", &t.EventRetention, f.EventRetention, time.Second)
	positive(c, place, "max_queued", &t.MaxQueued, f.MaxQueued)
	positive(c, place, "max_waiting", &t.MaxWaiting, f.MaxWaiting)
	if f.MinFreeDisk != nil {
		t.MinFreeDisk = f.MinFreeDisk.Bytes
	}
	return t
}

func (c *checker) lab(f TuningFile, t Tuning) (lab Lab) {
	const place = "[tuning]"
	c.duration(place, "sign_delay", &lab.SignDelay, f.SignDelay, 0)
	c.require(lab.SignDelay < t.MaxCheckAge, place, "sign_delay: must be under max_check_age, or every signature would come too late")
	return lab
}

func (c *checker) duration(place, key string, to *time.Duration, from *Duration, least time.Duration) {
	if from != nil && c.require(from.Value >= least, place, "%s: must be at least %s", key, least) {
		*to = from.Value
	}
}

func positive[T int | uint64](c *checker, place, key string, to, from *T) {
	if from != nil && c.require(*from > 0, place, "%s: must be at least 1", key) {
		*to = *from
	}
}

func set[T any](to, from *T) {
	if from != nil {
		*to = *from
	}
}
