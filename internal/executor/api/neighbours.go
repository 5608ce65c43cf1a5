package api

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A person may have sent a key's call from an address of another shard. The key's shard then adopts the transaction, and the other is told.

// allListed returns every shard's outside transactions, each with the keys of all shards.
func allListed(views []*wire.Recovery) (all []wire.Listed) {
	elsewhere := map[common.Hash][]wire.Listed{}
	for _, view := range views {
		for _, tx := range view.Elsewhere {
			elsewhere[tx.Hash] = append(elsewhere[tx.Hash], tx)
		}
	}
	for _, view := range views {
		for _, tx := range view.Listed {
			for _, other := range elsewhere[tx.Hash] {
				tx.Keys, tx.MoreKeys = append(tx.Keys, other.Keys...), tx.MoreKeys+other.MoreKeys
			}
			all = append(all, tx)
		}
	}
	return all
}

// sharedHash refuses a transaction that is named for keys of two shards, since each would adopt it.
func (s *server) sharedHash(adoptions []wire.Adopt) *client.Problem {
	keys := map[common.Hash]string{}
	for _, a := range adoptions {
		if other, named := keys[a.Hash]; named && s.Store.Owner(other) != s.Store.Owner(a.Key) {
			return fieldProblem(client.CodeInvalidField, "adoptions", "transaction %s is named for both %s and %s", a.Hash, other, a.Key)
		}
		keys[a.Hash] = a.Key
	}
	return nil
}

// adoptElsewhere makes the adoptions that depend on what other shards know, once their transactions are reserved for them.
// It puts what came of that into views.
func (s *server) adoptElsewhere(x *exchange, adoptions []wire.Adopt, views []*wire.Recovery) *client.Problem {
	var places []int
	ask := wire.Recover{List: &wire.ListOutside{Limit: outsidePage}}
	for i, a := range adoptions {
		if slices.ContainsFunc(views, func(view *wire.Recovery) bool { return view.Resolutions[i].Hearsay }) {
			places, ask.List.Hashes, ask.Reserve = append(places, i), append(ask.List.Hashes, a.Hash), append(ask.Reserve, a)
		}
	}
	if places == nil {
		return nil
	}
	lists, refusal := s.changeShards(x, ask)
	if refusal != nil {
		return refusal
	}
	listed := map[common.Hash][]string{}
	for _, tx := range allListed(lists) {
		listed[tx.Hash] = tx.Keys
	}
	places = slices.DeleteFunc(places, func(i int) bool {
		owner := s.Store.Owner(adoptions[i].Key).Number
		free, refused := freeFor(adoptions[i], owner, lists)
		if refused != "" {
			views[owner].Resolutions[i] = wire.Resolution{Refused: refused}
		}
		return !free
	})
	var step wire.Recover
	for _, i := range places {
		a := adoptions[i]
		a.OwnOnly = false
		if n := slices.IndexFunc(listed[a.Hash], func(key string) bool { return s.Store.Owner(key) != s.Store.Owner(a.Key) }); n >= 0 {
			a.Rival = listed[a.Hash][n]
		}
		step.Adopt = append(step.Adopt, a)
	}
	again, refusal := s.changeShards(x, step)
	if refusal != nil {
		return refusal
	}
	var undo wire.Recover
	for n, i := range places {
		for shard, view := range again {
			views[shard].Resolutions[i] = view.Resolutions[n]
		}
		if done := again[s.Store.Owner(adoptions[i].Key).Number].Resolutions[n]; done.Unknown || done.Refused != "" {
			undo.Unreserve = append(undo.Unreserve, adoptions[i])
		}
	}
	if undo.Unreserve != nil {
		_, refusal = s.changeShards(x, undo)
	}
	return refusal
}

// freeFor reports whether a transaction is of the key's own shard, or has been reserved for the key. It gives no reason if no shard lists it.
func freeFor(a wire.Adopt, owner int, lists []*wire.Recovery) (free bool, refused string) {
	for shard, list := range lists {
		switch i := slices.IndexFunc(list.Listed, func(tx wire.Listed) bool { return tx.Hash == a.Hash }); {
		case i < 0:
		case shard == owner || list.Listed[i].For == a.Key:
			return true, ""
		case list.Listed[i].For != "":
			return false, wire.Reserved(list.Listed[i].For)
		case !list.Listed[i].Final:
			return false, "its block is not final yet"
		default:
			return false, "the shard that has its address is below version 5: run `kestrel upgrade`"
		}
	}
	return false, ""
}

// tellOfAdoptions has each shard forget its transactions that the others' keys have adopted.
func (s *server) tellOfAdoptions(x *exchange, adoptions []wire.Adopt, views []*wire.Recovery) (refusal *client.Problem) {
	var step wire.Recover
	for _, view := range views {
		for i := range adoptions {
			if hash := view.Resolutions[i].Elsewhere; hash != (common.Hash{}) {
				step.AdoptedElsewhere = append(step.AdoptedElsewhere, wire.Adopt{Key: adoptions[i].Key, Hash: hash})
			}
		}
	}
	if step.AdoptedElsewhere != nil {
		_, refusal = s.changeShards(x, step)
	}
	return refusal
}
