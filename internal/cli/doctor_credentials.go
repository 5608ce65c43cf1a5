package cli

import (
	"context"
	"maps"
	"net/url"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
	"github.com/kestrel-perps/kestrel/internal/node/awskeys"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// tryCredentials names each kind of address with endpoint= that this host has no keys for. It asks no server.
// It only warns, since the signers and the backup may run on other hosts, which have them.
func tryCredentials(ctx context.Context, cluster *config.Cluster) (findings []ethrpc.Finding) {
	try := func(trial, harm, remedy string, addresses ...string) {
		if !slices.ContainsFunc(addresses, hasEndpoint) {
			return
		}
		if _, err := awskeys.Written(ctx); err != nil {
			findings = append(findings, ethrpc.Finding{Grade: ethrpc.Costs, Trial: trial, Detail: harm + " with this host's settings: " + err.Error() + remedy})
		}
	}
	try("KMS", "a signer could not open its keys", "; for AWS's own KMS, drop endpoint= and set AWS_ENDPOINT_URL_KMS", slices.Collect(maps.Values(cluster.KeyURIs))...)
	try("backup", "no backup could be written or read", "", cluster.Backup.Target, cluster.Backup.Archive)
	return findings
}

func hasEndpoint(address string) bool {
	parsed, err := url.Parse(address)
	return err == nil && parsed.Query().Get("endpoint") != ""
}
