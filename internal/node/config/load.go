package config

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
	"github.com/kestrel-perps/kestrel/internal/version"
)

// FileName is the configuration's name in a cluster's directory.
const FileName = "cluster.toml"

// Operator is who the command line is when it talks to a store.
var Operator = pki.Identity{Name: "operator", Role: pki.Operator}

// BackupIdentity is who `kestrel backup` is.
var BackupIdentity = pki.Identity{Name: "backup", Role: pki.Backup}

// Paths is a cluster's directory. Its credentials are grouped by who needs them, so that a host
// is given only its role's.
type Paths string

// PathsOf returns the directory that holds a configuration file.
func PathsOf(configFile string) Paths { return Paths(filepath.Dir(configFile)) }

// Resolve returns the file that a path in the configuration names.
func (p Paths) Resolve(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(string(p), path)
}

// Config is the configuration file, which every host needs.
func (p Paths) Config() string { return p.Resolve(FileName) }

// AuthorityCert is the certificate that every host trusts.
func (p Paths) AuthorityCert() string { return p.Resolve("ca.crt") }

// AuthorityKey issues certificates. No node needs it.
func (p Paths) AuthorityKey() string { return p.Resolve("operator/ca.key") }

// AdminToken is the first token's secret. No node needs it.
func (p Paths) AdminToken() string { return p.Resolve("operator/admin.token") }

// Credential holds one identity's certificate and private key.
func (p Paths) Credential(id pki.Identity) string {
	return p.Resolve(filepath.Join(string(id.Role), id.Name+".pem"))
}

// Keystore is the directory of encrypted signing keys.
func (p Paths) Keystore() string { return p.Resolve("signer/keystore") }

// Passphrase opens the keystore. It lies apart from it, so that a backup of the keys does not open them,
// unless the directory has one beside the keystore.
func (p Paths) Passphrase() string {
	if _, err := os.Stat(p.PassphraseBesideKeys()); err == nil {
		return p.PassphraseBesideKeys()
	}
	return p.Resolve("secrets/passphrase")
}

// PassphraseBesideKeys is where a development cluster has its passphrase.
func (p Paths) PassphraseBesideKeys() string { return p.Resolve("signer/passphrase") }

// Tokens holds the hashes of API tokens.
func (p Paths) Tokens() string { return p.Resolve("executor/tokens") }

// Simulator is a simulated chain's configuration.
func (p Paths) Simulator(name string) string { return p.Resolve(filepath.Join("chain", name+".toml")) }

// Data is a node's data directory, unless it is given another.
func (p Paths) Data(name string) string { return p.Resolve(filepath.Join("data", name)) }

// Load reads and checks a configuration. Each chain's RPC is left as written.
func Load(path string) (*Cluster, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse is Load, for a file whose text is at hand.
func Parse(path string, text []byte) (*Cluster, error) {
	var file File
	text = withLowerNames(text)
	if err := decode(path, text, &file); err != nil {
		return nil, err
	}
	cluster, err := file.Check(path)
	if err = cmp.Or(err, file.endsOpen(path, text)); err != nil {
		return nil, err
	}
	return cluster, nil
}

// LoadNode reads a configuration and one identity's credentials.
func LoadNode(path string, id pki.Identity, log *slog.Logger) (*Node, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	cluster, err := Parse(path, text)
	if err != nil {
		return nil, err
	}
	if cluster, err = cluster.seenBy(id, path); err != nil {
		return nil, err
	}
	paths := PathsOf(path)
	node := &Node{
		Name: id.Name, Cluster: cluster, Log: log, Warnings: warning.NewBoard(log), DataDir: paths.Data(id.Name),
		KeystoreDir: paths.Keystore(), PassphraseFile: paths.Passphrase(), TokensFile: paths.Tokens(),
		file: path, text: text, role: id.Role,
	}
	return node, node.loadCredential(paths, id)
}

// seenBy returns a copy in which only an executor has the chains' URLs, so no other host needs their secrets.
func (c *Cluster) seenBy(id pki.Identity, path string) (cluster *Cluster, err error) {
	cluster = new(*c)
	cluster.Chains = slices.Clone(c.Chains)
	if all := cluster.Identities(); !slices.Contains(all, id) {
		return nil, fmt.Errorf("%s: no [[%s]] is named %q; there are %s", path, id.Role, id.Name, namesOf(all, id.Role))
	}
	if id.Role == pki.Executor {
		if cluster.Sources, err = PathsOf(path).resolveSources(c.Sources); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	for i := range cluster.Chains {
		chain := &cluster.Chains[i]
		chain.RPC = slices.Clone(chain.RPC)
		if id.Role != pki.Executor {
			chain.RPC = nil
		} else if chain.Relays, err = PathsOf(path).Relays(chain); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for j, source := range chain.RPC {
			if chain.RPC[j], err = PathsOf(path).ResolveRPC(source); err != nil {
				return nil, fmt.Errorf("%s: [[chain]] %d: rpc number %d: %w", path, chain.ID, j+1, err)
			}
		}
	}
	cluster.Webhooks = slices.Clone(c.Webhooks)
	for i := 0; i < len(cluster.Webhooks) && id.Role == pki.Executor; i++ {
		if err := cluster.Webhooks[i].resolve(PathsOf(path)); err != nil {
			return nil, fmt.Errorf("%s: [[webhook]] %s: %w", path, cluster.Webhooks[i].Name, err)
		}
	}
	return cluster, nil
}

func namesOf(all []pki.Identity, role pki.Role) string {
	var names []string
	for _, id := range all {
		if id.Role == role {
			names = append(names, id.Name)
		}
	}
	return strings.Join(names, ", ")
}

func (n *Node) loadCredential(paths Paths, id pki.Identity) error {
	authority, err := textfile.Read(paths.AuthorityCert())
	if err != nil {
		return err
	}
	credential, err := textfile.ReadSecret(paths.Credential(id))
	if err != nil {
		return err
	}
	if n.TLS, err = pki.TLS(authority, pki.Pair{Cert: credential, Key: credential}); err == nil {
		err = cmp.Or(pki.Verify(n.TLS, id), n.Cluster.Revokes(n.TLS.Certificates[0].Leaf))
	}
	if err != nil {
		return fmt.Errorf("%s, with %s: %w", paths.Credential(id), paths.AuthorityCert(), err)
	}
	n.MarkSecret = markSecretIn(credential)
	n.TLS.VerifyConnection = n.verifyPeer
	link.Offer(n.TLS, n.Cluster.ID, version.Oldest, version.Newest)
	if table := n.Cluster.Executor(id.Name); table != nil && table.Pool {
		suffix := memberSuffix()
		n.Name = id.Member(suffix).Name
		n.Log.Info("joining a pool", "as", n.Name)
		link.JoinAs(n.TLS, suffix)
	}
	return nil
}

var notInName = regexp.MustCompile(`[^a-z0-9]+`)

// memberSuffix is new for each process, and says which host it is on.
func memberSuffix() string {
	host, _ := os.Hostname() // Without one, the random part is enough.
	host, _, _ = strings.Cut(host, ".")
	return notInName.ReplaceAllString(strings.ToLower(fmt.Sprintf("%.63s-%.6s", host, rand.Text())), "-")
}
