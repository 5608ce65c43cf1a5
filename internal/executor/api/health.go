package api

import (
	"strings"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// diagnoses explains each cause once, for the API, the command line and the web page alike.
var diagnoses = map[wire.Health]struct{ why, advice string }{
	wire.NoHolder: {
		"No live executor can take the lease.",
		"Start an executor, and check that it reaches the stores, a signer and the chain's RPC endpoints.",
	},
	wire.Starting: {
		"The lane has not started. The backup does not know of its key yet, a transaction of that key is pending, the endpoints disagree on its nonce, or it waits for the chain's other first lanes.",
		"Keep the backup running, wait for the key's pending transactions to be mined, and make sure that nothing else uses the key.",
	},
	wire.UsedKey: {
		"The key has sent transactions that the journal does not hold, so its lane has not started. Orders that need the lane wait, and can expire.",
		"If it was used before Kestrel had it, accept its nonce with `kestrel key accept`. That is unsafe if the stores may have lost data, as after a rollback of their disks: " +
			"those transactions could be orders', which would trade again. Run `kestrel recover begin` then.",
	},
	wire.Reconciling: {
		"The journal is being compared with the chain after a takeover or a restart.",
		"This passes within seconds. If it lasts, check the chain's RPC endpoints.",
	},
	wire.ChainUnreachable: {
		"No RPC endpoint answers with a current head.",
		"Check the chain's RPC endpoints, and whether the chain has stopped making blocks.",
	},
	wire.NoSigner: {
		"No signer that reaches the store's leader answers.",
		"Start a signer, and check that it holds this key and reaches the stores.",
	},
	wire.Unfunded: {
		"The balance does not cover another transaction and its no-op.",
		"Send the chain's native coin to the signer's address. Work resumes by itself.",
	},
	wire.Stuck: {
		"The first unmined nonce is not being mined. It is being resent, bumped and, if that fails, replaced by a no-op.",
		"If it lasts a minute, compare the fee ceilings with the chain's fees, and check the balance and the RPC endpoints.",
	},
	wire.SlowChecks: {
		"Checks keep growing older than max_check_age before their signatures reach the journal.",
		"Mend the key store if the detail names one. Otherwise look for a slow RPC endpoint or signer, or raise max_check_age.",
	},
	wire.FeesTooHigh: {
		"The chain's base fee and tip together are above the fee ceiling.",
		"Raise the ceiling, or let orders wait until fees fall or they expire.",
	},
	wire.GuardUnverified: {
		"The chain's guard does not have the published code, or does not list this address as a keeper. The lane sends only plain orders.",
		"Correct `guard` in the chain's table, or have the guard's owner list the address. Work resumes by itself.",
	},
	wire.NotFollowed: {
		"Executors see new blocks, but none can read them, so no signed order ends. Orders are still checked at the head and sent, until the lanes are full.",
		"Read the log of the chain's follower, and check that the RPC endpoints serve blocks and their receipts.",
	},
	wire.Halted: {
		"The chain and the journal disagree, so only no-ops are signed.",
		"Find out what else used the key, or whether the store lost data. Then set the mode to active, with the settings version, on the chain too if it is halted.",
	},
	shardsDiffer: {
		"The shards have different settings for the chain, so some may trade while others are paused, or under another ceiling.",
		"Run `kestrel set chain` again, with the settings that all should have.",
	},
	shardUnknown: {
		"A shard has not reported on the chain, and may be trading on it.",
		"Bring that shard back. A change that it missed must then be made again.",
	},
	wire.Paused: {
		"An operator paused the lane or its chain, so only no-ops are signed.",
		"Set the mode to active to resume.",
	},
	wire.Draining: {
		"An operator is draining the lane or its chain, so it takes no new orders.",
		"A key can be retired once its final nonce reaches its next nonce. Set the mode to active to resume.",
	},
}

func diagnose(health wire.Health, detail string) client.Diagnosis {
	known := diagnoses[health]
	switch {
	case health != wire.Halted:
	case strings.Contains(detail, wire.RecoveryHint):
		known.why = "The stores have gone back in time, so only no-ops are signed."
		known.advice = "Run `kestrel recover`, which says what to do next. Setting the mode does not clear this halt."
	case strings.HasPrefix(detail, "final block"):
		known.why = "The endpoints no longer show a block that was final, so only no-ops are signed."
		known.advice = "Check against another source that they are on the real chain, and mend them if not. Otherwise set the chain's mode to active, " +
			"with the settings version, and check the orders that ended in the lost blocks."
	}
	return client.Diagnosis{Health: string(health), Why: known.why, Advice: known.advice, Detail: detail}
}

// warningsOf lists once what several shards report.
func warningsOf(overviews []*wire.Overview) (warnings []client.Warning) {
	var all []wire.Warning
	for _, overview := range overviews {
		all = append(all, overview.Warnings...)
	}
	for _, w := range warning.Sorted(all) {
		meaning := warning.MeaningOf(w.Kind)
		warnings = append(warnings, client.Warning{
			Kind: string(w.Kind), Urgent: meaning.Urgent, Node: w.Node, ChainID: w.ChainID,
			Detail: w.Detail, Why: meaning.Why, Advice: meaning.Advice,
		})
	}
	return warnings
}
