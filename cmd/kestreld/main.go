// Command kestreld runs the nodes of a Kestrel cluster. It is what is deployed: unlike kestrel, it holds
// no simulated chain, load generator or fault driver.
package main

import (
	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/signer"
)

func main() {
	cli.Main("kestreld", "Runs a node of a Kestrel cluster. The other commands are in kestrel.", cli.NodeCommands(signer.InProcess))
}
