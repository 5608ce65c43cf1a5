package setup

import (
	"errors"
	"io/fs"
	"net"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

const (
	// apiCert holds the API's certificate, and then its authority's. So a client that trusts one such file trusts every later one.
	apiCert      = "executor/api.crt"
	apiKey       = "executor/api.key"
	apiAuthority = "operator/api-ca.pem"
)

// APIChange is what became of the API's certificate when a node got its own.
type APIChange uint8

// The cases of APIChange.
const (
	// APIKept means that the node does not use it, or that it names the node's host already.
	APIKept APIChange = iota
	APIRenewed
	// APIForeign means that it lacks the host, and that the directory's authority did not issue it.
	APIForeign
)

// coverHost has the API's certificate name the host of the executor of this name, if there is one.
func coverHost(paths config.Paths, cluster *config.Cluster, name string) (APIChange, error) {
	var hosts []string
	var own string
	for _, executor := range cluster.Executors {
		if host, _, _ := net.SplitHostPort(executor.Address); host != "" && executor.TLSCert == paths.Resolve(apiCert) {
			if hosts = append(hosts, host); executor.Name == name {
				own = host
			}
		}
	}
	if own == "" {
		return APIKept, nil
	}
	old, err := readCertificate(paths.Resolve(apiCert))
	if errors.Is(err, fs.ErrNotExist) {
		return APIRenewed, issueAPI(paths, cluster.ID, hosts)
	} else if err != nil || old.VerifyHostname(own) == nil {
		return APIKept, err
	}
	authority, err := readCertificate(paths.Resolve(apiAuthority))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return APIKept, err
	}
	if isOurs := authority != nil && old.CheckSignatureFrom(authority) == nil; !isOurs {
		return APIForeign, nil
	}
	for _, ip := range old.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return APIRenewed, issueAPI(paths, cluster.ID, append(hosts, old.DNSNames...))
}

// issueAPI also makes the authority, if the directory has none.
func issueAPI(paths config.Paths, cluster string, hosts []string) error {
	authority, err := textfile.ReadSecret(paths.Resolve(apiAuthority))
	if errors.Is(err, fs.ErrNotExist) {
		if authority, err = pki.NewAPIAuthority(cluster); err == nil {
			err = textfile.Replace(paths.Resolve(apiAuthority), authority)
		}
	}
	if err != nil {
		return err
	}
	pair, err := pki.IssueAPI(authority, slices.Compact(slices.Sorted(slices.Values(hosts))))
	if err != nil {
		return err
	}
	return writePair(pair, paths.Resolve(apiCert), paths.Resolve(apiKey))
}
