package config

import (
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/version"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Report returns what the node says of itself to the stores of a shard.
func (n *Node) Report(shard int) *wire.Report {
	return &wire.Report{Version: version.Newest, Wall: order.TimeOf(failpoint.Wall()), Warnings: n.Warnings.List(), Config: n.Configuration(shard)}
}
