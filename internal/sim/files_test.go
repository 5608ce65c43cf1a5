package sim

import (
	"github.com/kestrel-perps/kestrel/internal/config"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// files holds the nodes' configurations: the usual one, and the one that a single host may have instead.
type files struct {
	usual, odd *file
	oddHost    *host
}

type file struct {
	*config.Cluster
	told wire.Configuration
}
