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
		Why:    "A node's clock is far from the time that the stores agree on. No promise breaks, but an executor whose clock is ahead may check nothing.",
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
		Why:    "The same log has given a store another state than the others. One that a majority outvotes stops itself. While no majority agrees, the shard serves nothing.",
		Advice: "If a store has stopped itself, move its data directory aside and start it on an empty one. Otherwise follow Checksums in docs/upgrade.md. Report the bug.",
	},
	wire.UpgradeNeeded: {
		Urgent: true,
		Why:    "A shard's data is from version 5 or older. Its orders are kept, but it reads no chain and signs nothing.",
		Advice: "Run `kestrel upgrade` in the cluster's directory.",
	},
	wire.RefusingForDisk: {
		Urgent: true,
		Why:    "A shard's leader has less than min_free_disk, so it refuses new orders. It still finishes the open ones.",
		Advice: "Make room on any of the shard's stores, which then takes the lead.",
	},
	wire.DiskLow: {
		Why:    "A store has less than min_free_disk. It would refuse new orders if it led, and it stops if its disk fills.",
		Advice: "Make room on its disk, or start it on a larger, empty one.",
	},
	wire.CatchingUp: {
		Why:    "A store is fetching what it has missed from another. It counts as down until it has it all.",
		Advice: "Wait, and do not empty it. If the detail names a fault that lasts, mend that.",
	},
	wire.NotAVoter: {
		Why:    "A store is in cluster.toml and has no vote, as after force-recover. The shard can lose fewer stores than the file suggests.",
		Advice: "Start it on an empty directory and add it with `kestrel store replace --new NAME`, or delete its table.",
	},
	wire.WitnessUnsaved: {
		Why:    "A signer cannot write its file, so after a restart it would not notice stores that have gone back in time. It signs nothing meanwhile.",
		Advice: "Give it a writable directory with --data-dir.",
	},
	wire.KeyUnread: {
		Why:    "A signer has not been able to read a key of a KMS or an HSM. If the key was moved there, the signer uses the old place until it restarts. Otherwise its lanes need another signer.",
		Advice: "Mend what the detail names, such as the PIN's file. No restart is needed.",
	},
	wire.AwaitingWitness: {
		Urgent: true,
		Why:    "The stores and executors have restarted, and only a signer can tell whether the stores went back in time. The shard serves nothing.",
		Advice: "Start a signer, and check that it reaches the stores.",
	},
	wire.ChainNotCompared: {
		Urgent: true,
		Why:    "Every store has restarted, and the journal may have lost calls. This chain signs no new order until it has been read, and no-ops have used the nonces that such calls could have.",
		Advice: "This should end within a few blocks. If not, mend the chain's endpoints, or the lane that is named. If no store was restored from an old disk, you may instead accept the nonce of a `used_key` lane, or pause another that has not started.",
	},
	wire.ShardSilent: {
		Why:    "Another shard is down, behind or recovering. A person may have sent an order's call from one of its addresses, so some orders wait.",
		Advice: "Bring that shard back, or finish its recovery. If all orders wait, check the chain's endpoints too.",
	},
	wire.LostCommits: {
		Urgent: true,
		Why:    "A store came back after an outage with commits that the others have lost, so the shard is halted.",
		Advice: "Stop that store, move its data directory aside and keep it, and start it on an empty one. Then run `kestrel recover`.",
	},
	wire.OrdersForbidden: {
		Urgent: true,
		Why:    "The configuration has come to forbid orders that were accepted. They cannot be sent, so a stop among them protects nobody.",
		Advice: "If that is a slip, mend cluster.toml on every host, and the orders go on. Otherwise cancel them.",
	},
	wire.AddressLacksRights: {
		Why:    "Calls revert from one signer address, and run from others. Their orders go to the others.",
		Advice: "Give that address its rights on the contract, or drain its lane. The warning ends with its next order.",
	},
	wire.EndpointWrong: {
		Why:    "An RPC endpoint has been proved wrong, and is not used until 5 s after it mends.",
		Advice: "Repair or replace that URL. The detail gives its place in the chain's rpc list, from 0.",
	},
	wire.EndpointsDisagree: {
		Urgent: true,
		Why:    "Two RPC endpoints contradict each other, and nothing shows which is wrong. What they differ on waits, which may be the whole chain.",
		Advice: "Compare them with a block explorer. Then remove the wrong one from the chain's rpc list, or add a third. No restart is needed.",
	},
	wire.EndpointsTooFew: {
		Urgent: true,
		Why:    "Only one RPC endpoint of a chain works, and it is not believed alone. No stop fires, no new call is signed and no order ends.",
		Advice: "Mend the endpoint that the detail names, or add another to the chain's rpc list. No restart is needed. With three, orders go on through one outage.",
	},
	wire.NoRelay: {
		Urgent: true,
		Why:    "None of a private chain's relays works. Its calls wait, since they may go to no other endpoint.",
		Advice: "Run kestrel doctor. Mend a relay, or add another to the chain's relays. No restart is needed.",
	},
	wire.Degraded: {
		Why:    "An RPC endpoint is silent, rate-limited or too slow, or loses transactions. The chain has one opinion fewer.",
		Advice: "Restore or replace that endpoint.",
	},
	wire.NoBackup: {
		Why:    "No backup is configured. If every store of a shard were lost, so would be all its orders and keys.",
		Advice: "Run `kestrel backup init`, and start the backup.",
	},
	wire.BackupLate: {
		Why:    "A shard's backup is behind, or keeps failing to write a base or to prune. If every store were lost while it is behind, newer orders would be lost too.",
		Advice: "Check that `kestrel backup` runs, that it reaches the stores and its target, and that the target and its `--data-dir` have room. It catches up by itself.",
	},
	wire.ArchiveFailing: {
		Why:    "The backup cannot bring the archive of ended orders up to date. The stores keep what it lacks.",
		Advice: "Mend what the warning names. The archive then catches up by itself.",
	},
	wire.PrerequisiteUnknown: {
		Why:    "Orders have waited for over a minute for a key, named in their `after`, that nobody has submitted. A stop among them protects nobody.",
		Advice: "Submit that key. If it is mistyped, revise or cancel the orders that name it.",
	},
	wire.WebhookLate: {
		Why:    "A webhook's events have waited for over 15 s. No order is affected, and they wait for as long as events are kept.",
		Advice: "Mend its receiver, or the way to it from the executors. Delivery goes on by itself.",
	},
	wire.OrdersHeld: {
		Urgent: true,
		Why:    "Orders were open when the stores went back in time, or an outside transaction made their call. A stop among them cannot fire.",
		Advice: "Run `kestrel recover`, which says what they wait for.",
	},
	wire.OrdersBackedUp: {
		Urgent: true,
		Why:    "Orders are due faster than they can be checked and signed, although the chain has room for them.",
		Advice: "If the detail names an endpoint, raise its quota or add another. Otherwise give the executors and signers more processors, or add keys.",
	},
	wire.QuotaShort: {
		Urgent: true,
		Why:    "An endpoint's quota does not cover following the chain, reading triggers and sending. Stops fire late.",
		Advice: "Raise that endpoint's quota, or replace it. `kestrel status` shows what uses it.",
	},
	wire.OrdersStalled: {
		Urgent: true,
		Why:    "Orders are due and lanes would take them, but none is being signed.",
		Advice: "Read the last check of a queued order, with `kestrel order KEY`. It names the cause: often a call that the endpoints cannot answer, or a value that no signer can pay.",
	},
	wire.EndsUndone: {
		Urgent: true,
		Why:    "Orders had ended in a final block that was reorganised away. A confirmed one may not run again, and a failed one may.",
		Advice: "Tell the exchange. Each keeps its end until its nonce is final again, and gets a new event if that changes it. The lane's journal lists them all.",
	},
	wire.OrdersLost: {
		Urgent: true,
		Why:    "Orders that were due have failed for want of time, of a high enough fee or of permission. Their positions may be unprotected.",
		Advice: "Tell the exchange, which finds them in the events. Look at the chain's queue and fee, and at the ceilings, max_fee_lift and the allow list.",
	},
	wire.OrdersReverting: {
		Urgent: true,
		Why:    "More than 10 calls, and more than 5% of those mined, have reverted and paid for gas. Or more than 100 orders, and more than were mined, have failed their simulation.",
		Advice: "Read some revert reasons with `kestrel order KEY`. If the contract is paused or someone is burning your gas, pause the chain.",
	},
	wire.StopsBlocked: {
		Urgent: true,
		Why:    "Stops have fired, and their calls have reverted alike for 20 s: 100 of them, or more than 10 with no order of that function signed since. Their positions are unprotected.",
		Advice: "`kestrel status` counts them by cause. Look for a halted venue or a missing role. They run by themselves once that is mended. Cancel those that never can.",
	},
	wire.TriggersUnreadable: {
		Why:    "Some triggers' calls give no value, so their orders cannot fire whatever the price does.",
		Advice: "Each such order shows the cause as its last check. Have its owner revise or cancel it, or add a faster endpoint if the call is not answered.",
	},
	wire.SourceFailing: {
		Urgent: true,
		Why:    "A source gives no bytes to append, or no new ones, so the orders that name it wait. A stop among them cannot fire.",
		Advice: "Mend the source that the detail names, and the orders go on. If it only lacks their id, have their owner revise or cancel them.",
	},
	wire.FundsLow: {
		Why:    "At its present pace a balance, or a treasury's daily cap, lasts less than an hour. A key that runs out sends nothing.",
		Advice: "Send the chain's native coin to the address that the detail names, or raise daily_cap if it names that. `kestrel lanes` shows how long each balance lasts.",
	},
	wire.TopUpsStopped: {
		Urgent: true,
		Why:    "A key is due a top-up that the treasury cannot pay, so it will run out.",
		Advice: "Mend what the detail names: fund the treasury, resume its lane, or raise daily_cap on every host. No restart is needed.",
	},
	wire.FinalityStalled: {
		Why:    "Blocks come but none becomes final, so included orders do not end.",
		Advice: "Compare the endpoints' finalized block with a block explorer's, and replace one that is stuck. If the chain itself has stopped finalizing, wait.",
	},
	wire.Suspended: {
		Why:    "An operator has suspended some of a chain's orders. They are accepted and checked, and not signed.",
		Advice: "`kestrel suspend list` counts those that have been due, and `kestrel suspend lift` releases or cancels them.",
	},
	wire.WatchBehind: {
		Urgent: true,
		Why:    "A watch has read no new logs for 30 s, so new subjects get no runs.",
		Advice: "See that two endpoints serve eth_getLogs from the watch's first block, and that its resolver has code.",
	},
	wire.WatchUnarmed: {
		Why:    "Some of a watch's subjects have no run: the resolver fails on them, their orders are refused, there is no room, or they are owed a version that has traded.",
		Advice: "`kestrel watch show NAME` gives each one's cause. Mend the resolver or the allow list, or raise the watch's max_runs.",
	},
	wire.ShardFull: {
		Urgent: true,
		Why:    "A shard has used nine tenths of max_waiting, of its memory for orders, or of a chain's room for trigger calls. New orders are rationed, and those of the token or tag that holds most are refused first.",
		Advice: "Cancel orders that are no longer wanted, or raise max_waiting. If that token misbehaves, revoke it and cancel its prefix.",
	},
	wire.ShardOverloaded: {
		Urgent: true,
		Why:    "A shard keeps refusing new orders, because they come faster than it can save or send them. Those that it has accepted go on.",
		Advice: "Send fewer orders. If the detail names the stores, give them faster processors or disks. If it names max_queued, see what the chain's queue waits for in `kestrel status`.",
	},
	wire.ClocksDisagree: {
		Urgent: true,
		Why:    "No majority of the stores agrees on the time, or their clocks have leapt away from the chains', so orders with not_before or expires_at wait.",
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
