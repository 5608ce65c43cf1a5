package cli

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/fakekms"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func clusterWith(key, target string) *config.Cluster {
	return &config.Cluster{KeyURIs: map[common.Address]string{{1}: key, {2}: "pkcs11:token=a;object=b?module-path=c"}, Backup: config.Backup{Target: target}}
}

func TestDoctorNamesAnEndpointThatWouldGetNoCredentials(t *testing.T) {
	const key, bucket, endpoint = "awskms:alias/a?region=test", "s3://bucket/prefix?region=test", "&endpoint=http://127.0.0.1:1"
	expect := func(t *testing.T, cluster *config.Cluster, want string) {
		t.Helper()
		var trials []string
		for _, f := range tryCredentials(t.Context(), cluster) {
			if trials = append(trials, f.Trial); !strings.Contains(f.Detail, "set AWS_ACCESS_KEY_ID") {
				t.Errorf("it names no remedy: %s", f.Detail)
			}
		}
		if got := strings.Join(trials, " "); got != want {
			t.Errorf("it names %q, want %q", got, want)
		}
	}
	fakekms.WithEachRole(t, func(t *testing.T) {
		expect(t, clusterWith(key+endpoint, bucket+endpoint), "KMS backup")
		expect(t, clusterWith(key+endpoint, "backups"), "KMS")
		expect(t, clusterWith(key, bucket), "")
	})
	fakekms.UseProfile(t, "aws_access_key_id = test\naws_secret_access_key = test")
	expect(t, clusterWith(key+endpoint, bucket+endpoint), "")
}
