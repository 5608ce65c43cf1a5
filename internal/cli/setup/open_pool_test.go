package setup_test

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

func TestOpenBug81OneMemberOfAPoolCanBeRevoked(t *testing.T) {
	knownbug.Expect(t, 81, `revoking \S+ cuts off`)
	t.Setenv("SETUP_TEST_RPC", "http://127.0.0.1:1")
	paths, _ := create(t)
	text := strings.Replace(string(must.Get(os.ReadFile(paths.Config()))), "[[executor]]\n", "[[executor]]\npool = true\n", 1)
	must.Do(t, os.WriteFile(paths.Config(), []byte(text), 0o600))
	join := func() *config.Node {
		return must.Get(config.LoadNode(paths.Config(), pki.Identity{Name: "executor-1", Role: pki.Executor}, slog.New(slog.DiscardHandler)))
	}
	stolen, other := join(), join()
	revoking := config.Cluster{Revoked: []string{pki.Serial(stolen.TLS.Certificates[0].Leaf.SerialNumber)}}
	if err := revoking.Revokes(other.TLS.Certificates[0].Leaf); err != nil {
		t.Errorf("revoking %s cuts off %s: %v", stolen.Name, other.Name, err)
	}
}
