package setup

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gofrs/flock"
	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/signer/keys/remote"
)

// KeyOptions are a new key's place and use.
type KeyOptions struct {
	Shard     *int
	NamedOnly bool
	Treasury  bool
}

// AddKey saves a key in the keystore, and appends it to the configuration, whose comments and
// layout it keeps. With no shard, the key goes to the one that has the fewest. With no
// passphraseFile, the usual one is read.
func AddKey(configFile, passphraseFile string, private *ecdsa.PrivateKey, options KeyOptions, strength keys.Strength) (config.Key, error) {
	paths := config.PathsOf(configFile)
	keystore, err := keys.Open(paths.Keystore(), cmp.Or(passphraseFile, paths.Passphrase()))
	if err != nil {
		return config.Key{}, err
	}
	return appendKey(configFile, config.KeyFile{Address: config.Address(crypto.PubkeyToAddress(private.PublicKey))}, options, func(cluster *config.Cluster) error {
		// A key saved under a mistaken passphrase would keep every signer from starting.
		saved := slices.DeleteFunc(cluster.Addresses(), func(a common.Address) bool { return cluster.KeyURIs[a] != "" })
		if _, err := keystore.Load(saved[:min(len(saved), 1)]); err != nil {
			return err
		}
		_, err := keystore.Save(private, strength)
		return err
	})
}

// AddRemoteKey is AddKey for a key that stays in its KMS or HSM.
func AddRemoteKey(ctx context.Context, configFile, uri string, options KeyOptions) (config.Key, error) {
	table, err := RemoteKey(ctx, config.PathsOf(configFile), uri)
	if err != nil {
		return config.Key{}, err
	}
	return appendKey(configFile, table, options, func(*config.Cluster) error { return nil })
}

// RemoteKeys is RemoteKey for each --key-uri.
func RemoteKeys(ctx context.Context, paths config.Paths, uris []string) (all []config.KeyFile, err error) {
	for i, uri := range uris {
		key, err := RemoteKey(ctx, paths, uri)
		if err != nil {
			return nil, fmt.Errorf("--key-uri number %d: %w", i+1, err)
		}
		all = append(all, key)
	}
	return all, nil
}

// RemoteKey asks a key's store for its address.
func RemoteKey(ctx context.Context, paths config.Paths, uri string) (config.KeyFile, error) {
	uri = strings.TrimSpace(uri)
	key, err := (&remote.Stores{Paths: paths}).Open(ctx, uri)
	if err != nil {
		return config.KeyFile{}, err
	}
	return config.KeyFile{Address: config.Address(key.Address), URI: uri}, nil
}

// appendKey calls save once the new configuration is known to be sound.
func appendKey(configFile string, table config.KeyFile, options KeyOptions, save func(*config.Cluster) error) (config.Key, error) {
	key := config.Key{Address: common.Address(table.Address)}
	err := appendTable(configFile, "key", func(cluster *config.Cluster) (any, error) {
		if slices.Contains(cluster.Addresses(), key.Address) {
			return nil, fmt.Errorf("%s is already one of the cluster's keys", key.Address)
		}
		key.Shard = emptiestShard(cluster)
		if options.Shard != nil {
			key.Shard = *options.Shard
		}
		table.Shard, table.NamedOnly, table.Treasury = key.Shard, options.NamedOnly, options.Treasury
		return table, nil
	}, save)
	return key, err
}

// appendTable adds the table that compose returns, unless that is nil. It calls save once the result is known to be sound.
func appendTable(configFile, array string, compose func(*config.Cluster) (any, error), save func(*config.Cluster) error) error {
	keystore := config.PathsOf(configFile).Keystore()
	lock := flock.New(keystore + ".lock")
	if err := errors.Join(os.MkdirAll(filepath.Dir(keystore), 0o700), lock.Lock()); err != nil {
		return err
	}
	defer func() { _ = lock.Unlock() }() // The lock ends with the process anyway.
	text, err := textfile.Read(configFile)
	if err != nil {
		return err
	}
	cluster, err := config.Parse(configFile, text)
	if err != nil {
		return err
	}
	table, err := compose(cluster)
	if table == nil {
		return err
	}
	lines, err := toml.Marshal(table)
	if err != nil {
		return err
	}
	lines = fmt.Appendf(nil, "[[%s]]\n%s", array, lines)
	if array == "revoked" {
		text = config.WithFirstTable(text, lines)
	} else {
		text = fmt.Appendf(text, "\n%s", lines)
	}
	if _, err := config.Parse(configFile, text); err != nil {
		return fmt.Errorf("with the new [[%s]] table: %w", array, err)
	}
	if err := save(cluster); err != nil {
		return err
	}
	return textfile.Replace(configFile, text)
}

func emptiestShard(cluster *config.Cluster) int {
	counts := make([]int, cluster.Shards)
	for _, key := range cluster.Keys {
		counts[key.Shard]++
	}
	return slices.Index(counts, slices.Min(counts))
}

// Issued is what IssueCertificate wrote.
type Issued struct {
	// Credential is the node's file.
	Credential string
	API        APIChange
}

// IssueCertificate gives the node of this name, or the operator, a new credential.
// The role is the configuration's, so that a slip cannot make an executor a signer.
func IssueCertificate(configFile, name string) (Issued, error) {
	cluster, err := config.Load(configFile)
	if err != nil {
		return Issued{}, err
	}
	all := cluster.Identities()
	i := slices.IndexFunc(all, func(id pki.Identity) bool { return id.Name == name })
	if i < 0 {
		return Issued{}, fmt.Errorf("%s has no node named %q: add its table first", configFile, name)
	}
	paths := config.PathsOf(configFile)
	var authority pki.Pair
	if authority.Cert, err = textfile.Read(paths.AuthorityCert()); err != nil {
		return Issued{}, err
	}
	if authority.Key, err = textfile.ReadSecret(paths.AuthorityKey()); err != nil {
		return Issued{}, err
	}
	if err := issue(paths, authority, all[i]); err != nil {
		return Issued{}, err
	}
	change, err := coverHost(paths, cluster, name)
	return Issued{Credential: paths.Credential(all[i]), API: change}, err
}

// RevokeCertificate lists as revoked the certificate in a file, or else the one that the directory holds for a name.
// inUse means that it is the directory's, so its node needs another.
func RevokeCertificate(configFile, nameOrFile string) (table config.RevokedFile, inUse bool, err error) {
	paths := config.PathsOf(configFile)
	err = appendTable(configFile, "revoked", func(cluster *config.Cluster) (any, error) {
		file, all := nameOrFile, cluster.Identities()
		if i := slices.IndexFunc(all, func(id pki.Identity) bool { return id.Name == nameOrFile }); i >= 0 {
			file = paths.Credential(all[i])
		}
		cert, err := readCertificate(file)
		if err != nil {
			return nil, fmt.Errorf("give a node's name in %s, or the file of its certificate: %w", configFile, err)
		}
		id := pki.IdentityOf(cert)
		if id.Role == "" {
			return nil, fmt.Errorf("%s is not a node's certificate", file)
		}
		own, err := readCertificate(paths.Credential(id))
		table, inUse = config.RevokedFile{Name: id.Name, Serial: pki.Serial(cert.SerialNumber)}, err == nil && own.Equal(cert) && slices.Contains(all, id)
		if slices.Contains(cluster.Revoked, table.Serial) {
			return nil, nil
		}
		return table, nil
	}, func(*config.Cluster) error { return nil })
	return table, inUse, err
}

func readCertificate(file string) (*x509.Certificate, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			return x509.ParseCertificate(block.Bytes)
		}
	}
	return nil, fmt.Errorf("%s holds no PEM certificate", file)
}

func issue(paths config.Paths, authority pki.Pair, id pki.Identity) error {
	pair, err := pki.Issue(authority, id)
	if err != nil {
		return err
	}
	credential := slices.Concat(pair.Cert, pair.Key)
	if id.Role == pki.Store {
		secret, err := paths.ReadMarkSecret()
		if err == nil {
			credential = append(credential, config.EncodeMarkSecret(secret)...)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return textfile.Replace(paths.Credential(id), credential)
}
