package devnet

import (
	"cmp"
	"net/url"

	"github.com/kestrel-perps/kestrel/internal/config"
)

// configOf returns the configuration that a node runs with. A routed one has a copy of its own.
func (c *Cluster) configOf(node Node) string {
	if c.options.Route == nil || node.Role == RoleChain {
		return c.paths.Config()
	}
	return c.paths.Resolve(node.Name + ".routed.toml")
}

// writeRoutes writes a node's copy, with its own address for everything that it dials.
func (c *Cluster) writeRoutes(node Node) error {
	path := c.configOf(node)
	if path == c.paths.Config() {
		return nil
	}
	var file config.File
	if err := config.ReadTOML(c.paths.Config(), &file); err != nil {
		return err
	}
	var peers []*config.NodeFile
	for i := range file.Stores {
		peers = append(peers, &file.Stores[i].NodeFile)
	}
	if node.Role == RoleExecutor {
		for i := range file.Signers {
			peers = append(peers, &file.Signers[i].NodeFile)
		}
		if err := c.routeChains(node.Name, file.Chains); err != nil {
			return err
		}
	}
	for _, peer := range peers {
		if peer.Name == node.Name {
			continue
		}
		routed, err := c.options.Route(node.Name, peer.Name, peer.Address)
		if err != nil {
			return err
		}
		peer.Listen, peer.Address = cmp.Or(peer.Listen, peer.Address), routed
	}
	return config.WriteTOML(path, &file)
}

func (c *Cluster) routeChains(from string, chains []config.ChainFile) error {
	for _, chain := range chains {
		for i, source := range chain.RPC {
			resolved, err := c.paths.ResolveRPC(source)
			if err != nil {
				return err
			}
			endpoint, _ := url.Parse(resolved) // ResolveRPC has parsed it.
			if endpoint.Host, err = c.options.Route(from, Endpoint(chain.ID, i), endpoint.Host); err != nil {
				return err
			}
			chain.RPC[i] = endpoint.String()
		}
	}
	return nil
}
