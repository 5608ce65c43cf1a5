package main

import (
	"os"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAnUpgradeMakesASecretOnlyIfNoneCanBeInUse(t *testing.T) {
	paths, command := config.Paths(t.TempDir()), new(upgradeCmd)
	refused := func(want string, shard wire.Overview) {
		t.Helper()
		if _, err := command.markSecret(paths, []*wire.Overview{{}, &shard}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	raised := wire.Overview{Versions: wire.Versions{MarkSecret: config.NewMarkSecret().Fingerprint()}}
	refused("is missing", raised)
	refused("is missing", wire.Overview{Recovering: true})

	made := must.Get(command.markSecret(paths, []*wire.Overview{{}}))
	refused("is not the secret", raised)
	raised.Versions.MarkSecret = made.Fingerprint()
	if again := must.Get(command.markSecret(paths, []*wire.Overview{&raised, {Recovering: true}})); *again != *made {
		t.Error("a second run has another secret")
	}

	text := string(must.Get(os.ReadFile(paths.MarkSecret())))
	must.Do(t, os.WriteFile(paths.MarkSecret(), []byte(strings.ReplaceAll(text, "\n", "\r\n")), 0o600))
	if again := must.Get(command.markSecret(paths, nil)); *again != *made {
		t.Error("other line ends give another secret")
	}
	must.Do(t, os.WriteFile(paths.MarkSecret(), []byte(strings.Replace(text, "-\n", "-\nAAAA", 1)), 0o600))
	refused("is damaged", wire.Overview{})
}

// A recovery waits for the upgrade, so a cluster that has never had a secret must be able to get one then.
func TestARecoveryGetsANewSecretOnlyWhenAsked(t *testing.T) {
	paths, recovering := config.Paths(t.TempDir()), []*wire.Overview{{Recovering: true}}
	if _, err := new(upgradeCmd).markSecret(paths, recovering); err == nil || !strings.Contains(err.Error(), "--new-secret") {
		t.Errorf("got %v", err)
	}
	asked := &upgradeCmd{NewSecret: true}
	if _, err := asked.markSecret(paths, append(recovering, &wire.Overview{Versions: wire.Versions{MarkSecret: 1}})); err == nil {
		t.Error("a second secret is made beside another shard's")
	}
	if secret, err := asked.markSecret(paths, recovering); err != nil || secret.IsZero() {
		t.Errorf("got %v", err)
	}
}
