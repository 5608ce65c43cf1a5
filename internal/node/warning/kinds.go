package warning

import "github.com/kestrel-perps/kestrel/internal/wire"

// Meaning explains a kind of warning, for the API, the command line, the page and the alerts alike.
type Meaning struct {
	// Urgent means that orders wait, or could be lost, until someone acts.
	Urgent      bool
	Why, Advice string
}

// Meanings holds every kind that this version raises.
var Meanings = map[wire.WarningKind]Meaning{
	wire.ClockWrong: {
		Why:    "A node's clock is far from the time that the stores agree on. No order is affected.",
		Advice: "Mend the time service on that host.",
	},
	wire.ConfigDiffers: {
		Why:    "A node's cluster.toml differs from most nodes'. Meanwhile finality follows the stricter rule.",
		Advice: "Copy the right file to that host.",
	},
	wire.ConfigMisplaced: {
		Urgent: true,
		Why:    "A node's number of shards or placement of keys differs from the stores', so it serves nothing.",
		Advice: "Put the right cluster.toml back on that host.",
	},
	wire.ConfigNotLoaded: {
		Why:    "A node's cluster.toml, or a file that it names, is invalid. The last valid one stays in force.",
		Advice: "Mend the file. The node could not start with it.",
	},
	wire.ConfigNeedsRestart: {
		Why:    "A node's cluster.toml has a change that takes effect only at a start.",
		Advice: "Restart that node.",
	},
	wire.TokensDamaged: {
		Urgent: true,
		Why:    "An executor's tokens file is missing, is empty or has bad lines. Only its sound lines count.",
		Advice: "Mend the file, or copy it from another executor.",
	},
	wire.StateDiffers: {
		Urgent: true,
		Why:    "The same log has given a store another state than the others. A store that differs from the majority stops itself.",
		Advice: "Move its data directory aside, start it on an empty one, and report the bug. In an upgrade, go back to the old build.",
	},
	wire.WitnessUnsaved: {
		Why:    "A signer cannot write its file, so after a restart it would not notice stores that have gone back in time.",
		Advice: "Give it a writable directory with --data-dir.",
	},
	wire.AwaitingWitness: {
		Urgent: true,
		Why:    "The stores and executors have restarted, and only a signer can tell whether the stores went back in time. The shard serves nothing.",
		Advice: "Start a signer, and check that it reaches the stores.",
	},
	wire.ChainNotCompared: {
		Urgent: true,
		Why:    "Every store has restarted, and no chain signs until this one has been compared with the journal, which may have lost data.",
		Advice: "Mend the chain's endpoints. If it will stay down, and no store was restored from an old disk, pause it so that the others go on.",
	},
	wire.LostCommits: {
		Urgent: true,
		Why:    "A store came back after an outage with commits that the others have lost, so the shard is halted.",
		Advice: "Stop that store, move its data directory aside and keep it, and start it on an empty one. Then run `kestrel recover`.",
	},
	wire.OrdersForbidden: {
		Urgent: true,
		Why:    "The allow list has come to forbid orders that were accepted. They cannot be sent, so a stop among them protects nobody.",
		Advice: "If that is a slip, mend cluster.toml on every host, and the orders go on. Otherwise cancel them.",
	},
	wire.AddressLacksRights: {
		Why:    "Calls revert from one signer address, and run from others. Their orders go to the others.",
		Advice: "Give that address its rights on the contract, or drain its lane. The warning ends with its next order.",
	},
	wire.EndpointWrong: {
		Why:    "An RPC endpoint has been proved wrong, and is not used until 5 s after it mends. The chain may have no second opinion meanwhile.",
		Advice: "Repair or replace that URL. The detail gives its place in the chain's rpc list, from 0.",
	},
	wire.EndpointsDisagree: {
		Urgent: true,
		Why:    "Two RPC endpoints contradict each other, and nothing shows which is wrong. What they differ on waits, which may be the whole chain.",
		Advice: "Compare them with a block explorer. Then remove the wrong one from the chain's rpc list, or add a third. No restart is needed.",
	},
	wire.Degraded: {
		Why:    "For 10 s an RPC endpoint has been silent, so another is believed alone; or it has been rate-limited, so finality waits.",
		Advice: "Restore or replace that endpoint.",
	},
	wire.BackupLate: {
		Why:    "A shard's backup is behind. If every store were lost now, newer orders would be lost too.",
		Advice: "Check that `kestrel backup` runs, and that it reaches the stores and its target. It catches up by itself.",
	},
	wire.ClocksDisagree: {
		Urgent: true,
		Why:    "No majority of the stores agrees on the time, so orders with not_before or expires_at wait.",
		Advice: "Mend the time service on the stores' hosts.",
	},
}

// MeaningOf explains a kind. One that only a newer version knows is taken to be urgent.
func MeaningOf(kind wire.WarningKind) Meaning {
	if meaning, known := Meanings[kind]; known {
		return meaning
	}
	return Meaning{Urgent: true, Why: "A newer version of Kestrel raised this warning.", Advice: "See that version's docs/operations.md."}
}
