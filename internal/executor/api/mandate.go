package api

import (
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// maySend refuses an order whose contract, function or sender is not for the request's token.
func (s *server) maySend(x *exchange, cluster *config.Cluster, spec *order.Spec) *client.Problem {
	switch token := &x.token; {
	case !token.MayCall(spec.Call.To):
		return fieldProblem(client.CodeForbidden, "to", "is not among the contracts of the token %q", token.Name)
	case !token.MaySelect(spec.Call.Data):
		return fieldProblem(client.CodeForbidden, "data", "calls none of the functions of the token %q", token.Name)
	case spec.Signer == nil && !token.MayShare():
		return fieldProblem(client.CodeForbidden, "signer", "must name one of the signers of the token %q", token.Name)
	case spec.Signer != nil && !token.MayName(*spec.Signer, s.Node.IsNamedOnly(*spec.Signer)):
		return fieldProblem(client.CodeForbidden, "signer", "is not among the signers of the token %q; `kestrel token add --signer` makes one that may name it", token.Name)
	case spec.Signer == nil && onlyNamedKeys(cluster, spec.Key):
		return fieldProblem(client.CodeUnknownSigner, "signer", "must be given, since every address of this order's shard is named_only")
	}
	return nil
}

func onlyNamedKeys(cluster *config.Cluster, orderKey string) bool {
	return len(cluster.NamedOnly) > 0 && !slices.ContainsFunc(cluster.Keys, func(key config.Key) bool {
		return key.Shard == order.ShardOf(orderKey, cluster.Shards) && !slices.Contains(cluster.NamedOnly, key.Address)
	})
}
