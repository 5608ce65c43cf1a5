package store

import (
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// withoutVotes has a leader name the stores that its file gives the shard, and that neither vote nor have been replaced.
func withoutVotes(stores []config.Store, shard int, status replica.Status) (warnings []wire.Warning) {
	if status.Leader != status.Name {
		return nil
	}
	voters := votersOf(status)
	for _, store := range stores {
		if store.Shard == shard && !slices.Contains(voters, store.Name) && !slices.Contains(status.Removed, store.Name) {
			warnings = append(warnings, wire.Warning{Kind: wire.NotAVoter, Node: store.Name, Detail: fmt.Sprintf("the voters of shard %d number %d", shard, len(voters))})
		}
	}
	return warnings
}

// votersOf names the members that vote, in order.
func votersOf(status replica.Status) (names []string) {
	for _, m := range status.Members {
		if m.Voter {
			names = append(names, m.Name)
		}
	}
	return names
}
