package api

import (
	"net/http"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestBehindAProxyMetricsNeedAToken(t *testing.T) {
	r := newRig(t, 1, func(r *rig) { r.deps.Node.Cluster.Executors[0].BehindTLSProxy = true })
	reply, err := r.http.Get(r.url + "/metrics")
	must.Do(t, err)
	if must.Do(t, reply.Body.Close()); reply.StatusCode != http.StatusUnauthorized {
		t.Errorf("without one they get %s", reply.Status)
	}
	r.expect("GET /metrics", "", http.StatusOK, "")
}
