package devnet

import (
	"cmp"
	"fmt"
	"net/url"

	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// SetApart gives a node a copy of the configuration of its own, with a change that no other node has.
// With no change, the copy is the cluster's again. The node reads it once it is restarted, and from then on,
// or from the start in a routed cluster, reloads it.
func (c *Cluster) SetApart(name string, change func(*config.File)) error {
	c.apart.Store(name, change)
	if err := c.refresh(); err != nil {
		return err
	}
	node, known := c.Info().Node(name)
	if !known {
		return fmt.Errorf("no node is named %q", name)
	}
	return c.writeCopy(node)
}

// configOf returns the configuration that a node runs with.
func (c *Cluster) configOf(node Node) string {
	if _, apart := c.apart.Load(node.Name); !apart && (c.options.Route == nil || node.Role == RoleChain) {
		return c.paths.Config()
	}
	return c.paths.Resolve(node.Name + ".own.toml")
}

// writeCopy writes a node's own configuration, if it has one.
func (c *Cluster) writeCopy(node Node) error {
	path := c.configOf(node)
	if path == c.paths.Config() {
		return nil
	}
	var file config.File
	if err := config.ReadTOML(c.paths.Config(), &file); err != nil {
		return err
	}
	if c.options.Route != nil {
		if err := c.route(node, &file); err != nil {
			return err
		}
	}
	stored, _ := c.apart.Load(node.Name)
	if change, _ := stored.(func(*config.File)); change != nil {
		change(&file)
	}
	return config.WriteTOML(path, &file)
}

// route gives a node its own address for everything that it dials.
func (c *Cluster) route(node Node, file *config.File) error {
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
	return nil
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
