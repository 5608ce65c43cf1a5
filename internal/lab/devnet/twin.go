package devnet

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// StartTwin starts a second process under a store's name, as on another machine: on dataDir, and at addresses that no other
// node knows. The Name that it returns is for Pause, Resume, Kill, Running, Log and Options.OnExit.
func (c *Cluster) StartTwin(name, dataDir string) (twin Node, err error) {
	node, _ := c.Info().Node(name)
	if node.Role != RoleStore {
		return twin, fmt.Errorf("no store is named %q", name)
	}
	var file config.File
	listen, listenErr := c.FreeAddress()
	ops, opsErr := c.FreeAddress()
	if err := cmp.Or(listenErr, opsErr, config.ReadTOML(c.configOf(node), &file)); err != nil {
		return twin, err
	}
	own := &file.Stores[slices.IndexFunc(file.Stores, func(s config.StoreFile) bool { return s.Name == name })]
	own.Listen, own.Ops = listen, ops

	twin = Node{Name: name + "-twin", Role: RoleStore, DataDir: dataDir, Ops: "http://" + ops, Shard: node.Shard, Argv: slices.Clone(node.Argv)}
	path := c.paths.Resolve(twin.Name + ".toml")
	for flag, value := range map[string]string{"--config": path, "--data-dir": dataDir, "--lock-file": c.lockFile(twin.Name)} {
		twin.Argv[slices.Index(twin.Argv, flag)+1] = value
	}
	if err := config.WriteTOML(path, &file); err != nil {
		return twin, err
	}
	return twin, c.spawn(twin)
}
