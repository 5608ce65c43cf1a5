package api

import (
	"cmp"
	"errors"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// ErrUnfitWatch is in the error of a preview that failed for its definition, and not for the endpoints.
var ErrUnfitWatch = errors.New("the definition does not fit the chain")

// VetAnswers edits a resolver's answers, so that each order is a run's spec, or is invalid for the reason that a client would be given.
func VetAnswers(cluster *config.Cluster, watch *order.Watch, answers []wire.Answer) {
	for i := range answers {
		a := &answers[i]
		if a.Kind != wire.OwesOrder {
			continue
		}
		if spec, refusal := vet(cluster, watch.RunSpec(a.Subject, a.Version, a.Spec)); refusal != nil {
			a.Kind, a.Spec, a.Detail = wire.OwesInvalid, spec, refusal.Detail
		} else {
			a.Spec, a.Meaning = spec, meaningOf(cluster, spec)
		}
	}
}

// vet writes a spec as a client's request, and takes that by the way of any other. It returns no spec if the order is malformed, whatever the file says.
func vet(cluster *config.Cluster, written *order.Spec) (*order.Spec, *client.Problem) {
	var body object
	body.open()
	body.text("key", written.Key)
	body.spec(written)
	body.close()
	spec, refusal := parseOrder(body)
	if refusal != nil {
		return nil, refusal
	}
	if onlyNamedKeys(cluster, spec.Key) {
		return spec, problem(client.CodeUnknownSigner, "every address of this subject's shard is named_only, and a run names none")
	}
	return spec, cmp.Or(underFloor(cluster, spec), forbids(cluster, spec), shortOfOverhead(cluster, spec))
}
