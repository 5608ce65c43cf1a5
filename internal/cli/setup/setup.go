// Package setup makes a cluster's directory, and changes its keys and certificates. It never
// overwrites a cluster, since a lost key is lost money.
package setup

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

// Create writes the cluster that a plan describes into dir, which must be new or empty. A plan
// with a mistake writes nothing. The stores' first disks are left to the caller.
func Create(dir string, plan Plan) (*config.Cluster, error) {
	paths := config.Paths(dir)
	if entries, _ := os.ReadDir(dir); len(entries) > 0 { // Any other problem shows at the first write.
		return nil, fmt.Errorf("%s is not empty: a new cluster needs a directory of its own", dir)
	}
	file, err := plan.layOut()
	if err != nil {
		return nil, err
	}
	file.ID = strings.ToLower(rand.Text())
	// Stand-in addresses let the plan be checked before the slow work of making keys.
	for i, key := range plan.RemoteKeys {
		key.Shard = i % plan.Shards
		file.Keys = append(file.Keys, key)
	}
	for i := len(file.Keys); i < plan.Keys; i++ {
		file.Keys = append(file.Keys, config.KeyFile{Address: config.Address{1, byte(i >> 8), byte(i)}, Shard: i % plan.Shards})
	}
	if plan.Configure != nil {
		plan.Configure(file)
	}
	if _, err := file.Check(paths.Config()); err != nil {
		return nil, err
	}
	if err := plan.createKeys(paths, file.Keys); err != nil {
		return nil, err
	}
	cluster, err := file.Check(paths.Config())
	if err != nil {
		return nil, err
	}
	if err := paths.WriteMarkSecret(config.NewMarkSecret()); err != nil {
		return nil, err
	}
	if err := createCertificates(paths, cluster); err != nil {
		return nil, err
	}
	if err := createAPIAccess(paths, cluster, plan.ExecutorHosts); err != nil {
		return nil, err
	}
	if err := writeSimulators(paths, plan.Simulated, cluster.Addresses()); err != nil {
		return nil, err
	}
	return cluster, config.WriteTOML(paths.Config(), file)
}

// createKeys gives its address to each key that has no URI. Without such keys there is no keystore.
func (p *Plan) createKeys(paths config.Paths, all []config.KeyFile) error {
	var local []*config.KeyFile
	for i := range all {
		if all[i].URI == "" {
			local = append(local, &all[i])
		}
	}
	if len(local) == 0 {
		return nil
	}
	passphrase := paths.Passphrase()
	if p.Development {
		passphrase = paths.PassphraseBesideKeys()
	}
	if err := textfile.Replace(passphrase, []byte(rand.Text()+"\n")); err != nil {
		return err
	}
	keystore, err := keys.Open(paths.Keystore(), passphrase)
	if err != nil {
		return err
	}
	addresses, err := keystore.Generate(len(local), p.Strength)
	for i, address := range addresses {
		local[i].Address = config.Address(address)
	}
	return err
}

func createCertificates(paths config.Paths, cluster *config.Cluster) error {
	authority, err := pki.NewAuthority(cluster.ID)
	if err != nil {
		return err
	}
	if err := writePair(authority, paths.AuthorityCert(), paths.AuthorityKey()); err != nil {
		return err
	}
	for _, id := range cluster.Identities() {
		if err := issue(paths, authority, id); err != nil {
			return err
		}
	}
	return nil
}

func createAPIAccess(paths config.Paths, cluster *config.Cluster, hosts []string) error {
	if err := os.MkdirAll(filepath.Dir(paths.Tokens()), 0o700); err != nil {
		return err
	}
	secret, err := tokens.Add(paths.Tokens(), tokens.Token{Name: "admin", Scope: tokens.Admin})
	if err != nil {
		return err
	}
	if err := textfile.Replace(paths.AdminToken(), []byte(secret+"\n")); err != nil {
		return err
	}
	if cluster.Executors[0].TLSCert != paths.Resolve(apiCert) {
		return nil
	}
	return issueAPI(paths, cluster.ID, hosts)
}

func writePair(pair pki.Pair, certFile, keyFile string) error {
	if err := textfile.Replace(keyFile, pair.Key); err != nil {
		return err
	}
	return textfile.Replace(certFile, pair.Cert)
}

func writeSimulators(paths config.Paths, simulated []Simulator, signers []common.Address) error {
	for _, chain := range simulated {
		if err := config.WriteTOML(paths.Simulator(ChainName(chain.ChainID())), chain.Settings(signers)); err != nil {
			return err
		}
	}
	return nil
}
