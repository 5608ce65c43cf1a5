package setup

import (
	"cmp"
	"crypto/ecdsa"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gofrs/flock"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

// AddKey saves a key in the keystore, and appends it to the configuration, whose comments and
// layout it keeps. With no shard, the key goes to the one that has the fewest. With no
// passphraseFile, the usual one is read.
func AddKey(configFile, passphraseFile string, private *ecdsa.PrivateKey, shard *int, strength keys.Strength) (config.Key, error) {
	paths := config.PathsOf(configFile)
	key := config.Key{Address: crypto.PubkeyToAddress(private.PublicKey)}
	keystore, err := keys.Open(paths.Keystore(), cmp.Or(passphraseFile, paths.Passphrase()))
	if err != nil {
		return key, err
	}
	lock := flock.New(paths.Keystore() + ".lock")
	if err := lock.Lock(); err != nil {
		return key, err
	}
	defer func() { _ = lock.Unlock() }() // The lock ends with the process anyway.
	text, err := textfile.Read(configFile)
	if err != nil {
		return key, err
	}
	cluster, err := config.Parse(configFile, text)
	if err != nil {
		return key, err
	}
	if slices.Contains(cluster.Addresses(), key.Address) {
		return key, fmt.Errorf("%s is already one of the cluster's keys", key.Address)
	}
	// A key saved under a mistaken passphrase would keep every signer from starting.
	if _, err := keystore.Load(cluster.Addresses()[:1]); err != nil {
		return key, err
	}
	if key.Shard = emptiestShard(cluster); shard != nil {
		key.Shard = *shard
	}
	text = fmt.Appendf(text, "\n[[key]]\naddress = '%s'\nshard = %d\n", key.Address, key.Shard)
	if _, err := config.Parse(configFile, text); err != nil {
		return key, fmt.Errorf("with the new key: %w", err)
	}
	if _, err := keystore.Save(private, strength); err != nil {
		return key, err
	}
	return key, textfile.Replace(configFile, text)
}

func emptiestShard(cluster *config.Cluster) int {
	counts := make([]int, cluster.Shards)
	for _, key := range cluster.Keys {
		counts[key.Shard]++
	}
	return slices.Index(counts, slices.Min(counts))
}

// IssueCertificate gives the node of this name, or the operator, a new credential, and returns
// its file. The role is the configuration's, so that a slip cannot make an executor a signer.
func IssueCertificate(configFile, name string) (string, error) {
	cluster, err := config.Load(configFile)
	if err != nil {
		return "", err
	}
	all := cluster.Identities()
	i := slices.IndexFunc(all, func(id pki.Identity) bool { return id.Name == name })
	if i < 0 {
		return "", fmt.Errorf("%s has no node named %q: add its table first", configFile, name)
	}
	paths := config.PathsOf(configFile)
	var authority pki.Pair
	if authority.Cert, err = textfile.Read(paths.AuthorityCert()); err != nil {
		return "", err
	}
	if authority.Key, err = textfile.ReadSecret(paths.AuthorityKey()); err != nil {
		return "", err
	}
	return paths.Credential(all[i]), issue(paths, authority, all[i])
}

func issue(paths config.Paths, authority pki.Pair, id pki.Identity) error {
	pair, err := pki.Issue(authority, id)
	if err != nil {
		return err
	}
	return textfile.Replace(paths.Credential(id), slices.Concat(pair.Cert, pair.Key))
}
