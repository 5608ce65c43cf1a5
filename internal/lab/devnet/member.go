package devnet

import (
	"cmp"
	"net"
	"slices"
)

// StartMember starts an executor of a pool that the configuration has, on a port of its own. Its name is
// for Pause, Resume, Kill, Terminate, Running, Log and Options.OnExit.
func (c *Cluster) StartMember(pool, name string) (Node, error) {
	address, err := c.FreeAddress()
	_, port, splitErr := net.SplitHostPort(address)
	if err := cmp.Or(err, splitErr); err != nil {
		return Node{}, err
	}
	member := c.node(RoleExecutor, name, len(c.Names(RoleExecutor)))
	member.Argv[slices.Index(member.Argv, "--name")+1] = pool
	member.Argv, member.Ops = append(member.Argv, "--port", port), "http://"+address
	if err := c.writeCopy(member); err != nil {
		return member, err
	}
	return member, c.spawn(member)
}

// CopyConfig brings the nodes' own copies of the configuration up to date.
func (c *Cluster) CopyConfig(nodes ...Node) (err error) {
	for _, node := range nodes {
		err = cmp.Or(err, c.writeCopy(node))
	}
	return err
}
