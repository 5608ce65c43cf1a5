package soak

import (
	"fmt"
	"regexp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/config"
)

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
		for i, c := range r.record.Chains {
			output := r.kestrel("guard", "deploy", "--chain", fmt.Sprint(c.ID), "--owner", owner.Hex(), "--key-file", r.cluster.GuardOwnerFile())
			if found := deployedGuard.FindSubmatch(output); found != nil {
				file.Chains[i].Guard = new(config.Address(common.HexToAddress(string(found[1]))))
			} else {
				r.check(fmt.Errorf("no guard was deployed on chain %d: %s", c.ID, output))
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
