package soak

import (
	"fmt"
	"os/exec"
	"regexp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const mostDeployments = 4

var deployedGuard = regexp.MustCompile(`guard = "(\w+)"`)

// replaceGuards follows docs/guard.md, from the last release's guards to this build's. The hosts get their files one at a time.
func (r *run) replaceGuards() {
	if r.Released == "" || !r.layout().Guard {
		return
	}
	r.fault(named("replace the guards"), func() {
		var file config.File
		path, owner := r.cluster.Paths().Config(), r.cluster.Info().GuardOwner
		r.check(config.ReadTOML(path, &file))
		r.locked(func() { r.record.GuardOwner = owner })
		var old []config.Address
		for i := range r.record.Chains {
			old = append(old, *file.Chains[i].Guard)
		}
		// A reorg can drop a guard that has just been deployed, so each is verified once it is deep enough.
		for round, unverified := 0, true; unverified && round < mostDeployments; round++ {
			unverified = false
			for i, c := range r.record.Chains {
				if at := file.Chains[i].Guard; *at == old[i] || !r.verifies(c.ID, *at) {
					file.Chains[i].Guard, unverified = r.deployGuard(c.ID, owner), true
				}
			}
			if unverified {
				r.sleep(reloadTime)
			}
		}
		r.check(config.WriteTOML(path, &file))
		for _, name := range r.nodes() {
			r.check(r.cluster.SetApart(name, nil))
			r.sleep(r.Duration / 2000)
		}
		r.sleep(reloadTime)
	})
}

func (r *run) deployGuard(chainID uint64, owner common.Address) *config.Address {
	output := r.kestrel("guard", "deploy", "--chain", fmt.Sprint(chainID), "--owner", owner.Hex(), "--key-file", r.cluster.GuardOwnerFile())
	found := deployedGuard.FindSubmatch(output)
	if found == nil {
		r.check(fmt.Errorf("no guard was deployed on chain %d: %s", chainID, output))
		return new(config.Address)
	}
	return new(config.Address(common.HexToAddress(string(found[1]))))
}

func (r *run) verifies(chainID uint64, guard config.Address) bool {
	verify := []string{"guard", "verify", "--chain", fmt.Sprint(chainID), "--at", common.Address(guard).Hex(), "--config", r.cluster.Info().Config}
	return exec.CommandContext(r.ctx, r.binary, verify...).Run() == nil
}
