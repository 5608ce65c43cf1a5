// Command kestrel runs every role of a Kestrel cluster, the operator's tools, and the lab.
package main

import (
	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/lab/slowkeys"
)

func main() {
	cli.Main("kestrel", "Kestrel signs and sends money-moving transactions exactly once.", append(cli.NodeCommands(slowkeys.Backend), []cli.Command{
		{Name: "audit", Group: cli.GroupTry, Help: "Check a saved run against the five promises.", Flags: &auditCommand{}},
		{Name: "bench", Group: cli.GroupTry, Help: "Measure a cluster under open-loop load, and audit the run.", Flags: &benchCmd{}},
		{Name: "cancel", Group: cli.GroupOrders, Help: "Cancel orders by key or by prefix.", Flags: &cancelCommand{}},
		{Name: "chain", Group: cli.GroupNodes, Help: "Run a simulated chain, such as --name chain-9001.", Flags: &chainCmd{}},
		{Name: "chaos", Group: cli.GroupTry, Help: "Run a cluster under load and faults, and audit it.", Flags: &chaosCommand{}},
		{Name: "soak", Group: cli.GroupTry, Help: "Trade through an upgrade, a restore and mixed faults, and judge every answer.", Flags: &soakCommand{}},
		{Name: "demo", Group: cli.GroupTry, Help: "Run a short cascade on a local cluster while its nodes fail, and audit it.", Flags: &demoCmd{}},
		{Name: "dev", Group: cli.GroupTry, Help: "Run a whole cluster on this machine until Ctrl-C.", Flags: &devCmd{}},
		{Name: "drill", Group: cli.GroupTry, Help: "Trade on a running test cluster while you restore its stores, recover it, and judge it from the chains.", Flags: &drillCommand{}},
		{Name: "events", Group: cli.GroupOrders, Help: "Follow every change of an order's state.", Flags: &eventsCommand{}},
		{Name: "fault", Group: cli.GroupTry, Help: "Make the simulated chains of 'kestrel dev' misbehave.", Flags: &faultCmd{}},
		{Name: "guard", Group: cli.GroupSetup, Help: "Deploy a guard, verify it, or print its owner's calls.", Flags: &guardCmd{}},
		{Name: "init", Group: cli.GroupSetup, Help: "Make a cluster's configuration, keys and certificates.", Flags: &initCmd{}},
		{Name: "journal", Group: cli.GroupOrders, Help: "Show a lane's slots and their attempts.", Flags: &journalCommand{}},
		{Name: "key", Group: cli.GroupSetup, Help: "Add, import or list signing keys, and accept one that has been used.", Flags: &keyCmd{}},
		{Name: "lanes", Group: cli.GroupOrders, Help: "Show each lane, and what to do about any that is unhealthy.", Flags: &lanesCommand{}},
		{Name: "order", Group: cli.GroupOrders, Help: "Show an order and its attempts.", Flags: &orderCommand{}},
		{Name: "orders", Group: cli.GroupOrders, Help: "List open orders.", Flags: &ordersCommand{}},
		{Name: "recover", Group: cli.GroupOrders, Help: "Resume after a restore, and give outside transactions to their keys.", Flags: &recoverCommand{}},
		{Name: "set", Group: cli.GroupOrders, Help: "Set a lane's or a chain's mode and fee ceilings.", Flags: &setCommand{}},
		{Name: "status", Group: cli.GroupOrders, Help: "Show shards, nodes, chains and order counts.", Flags: &statusCommand{}},
		{Name: "submit", Group: cli.GroupOrders, Help: "Submit orders from a JSON file, or one from flags.", Flags: &submitCommand{}},
		{Name: "suspend", Group: cli.GroupOrders, Help: "Keep some orders from being signed, as for a rehearsal: add, list or lift a suspension.", Flags: &suspendCommand{}},
		{Name: "token", Group: cli.GroupSetup, Help: "Add, remove or list API tokens. Executors follow the file without a restart.", Flags: &tokenCmd{}},
		{Name: "upgrade", Group: cli.GroupSetup, Help: "Raise the cluster to this build's version, once every node runs it. Older builds can then never run again.", Flags: &upgradeCmd{}},
		{Name: "watch", Group: cli.GroupOrders, Help: "Turn a contract's events into orders: add, list, show, change or remove a watch.", Flags: &watchCommand{}},
	}...))
}
