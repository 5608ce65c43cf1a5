package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/cli/guardctl"
	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// orderGas is the size of order for which a rate is given.
const orderGas = 300_000

type doctorCmd struct {
	ConfigFlag
	Rate     float64 `default:"1" placeholder:"N" help:"Estimate a month's RPC calls for so many orders a second on each chain (default: 1)."`
	Triggers uint32  `placeholder:"N" help:"Add so many distinct trigger calls, resting on each chain, to that estimate."`
}

func (c *doctorCmd) Run(ctx context.Context) error {
	if !(c.Rate >= 0) || math.IsInf(c.Rate, 1) {
		return errors.New("--rate: expected a number of orders a second, from 0")
	}
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	quietHTTP()
	out, failed := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0), false
	show := func(name string, findings []ethrpc.Finding) {
		for _, f := range findings {
			failed = failed || f.Grade == ethrpc.Prevents
			_, _ = fmt.Fprintf(out, "  %s\t%s\t%s\t%s\n", name, f.Grade, f.Trial, f.Detail) // Flush reports errors.
		}
	}
	if findings := tryCredentials(ctx, cluster); len(findings) > 0 {
		_, _ = fmt.Fprintln(out, "Credentials")
		show("this host", findings)
	}
	for _, chain := range cluster.Chains {
		urls, err := config.PathsOf(c.Config).Endpoints(&chain)
		if err != nil {
			return err
		}
		survey := ethrpc.Try(ctx, chain.Profile, urls, chain.Policy.Contracts())
		_, _ = fmt.Fprintf(out, "Chain %d\n", chain.ID)
		for _, place := range slices.Sorted(maps.Keys(survey.Endpoints)) {
			show(fmt.Sprint("endpoint ", place), append(survey.Endpoints[place], tryGuard(ctx, place, urls[place], &chain.Policy, cluster.Senders())...))
			show(fmt.Sprint("endpoint ", place), trySources(ctx, urls[place], &chain))
		}
		relays, err := config.PathsOf(c.Config).Relays(&chain)
		if err != nil {
			return err
		}
		for i, url := range relays {
			show(fmt.Sprint("relay ", i), []ethrpc.Finding{ethrpc.TryRelay(ctx, chain.Profile, url)})
		}
		show("all", append(survey.Together, tryTreasury(ctx, urls, cluster.Keys, &chain.Policy.Treasury)...))
		show("all", tryUsedKeys(ctx, urls, cluster.Keys))
		show("all", costlyEntries(&chain.Policy))
		show("all", unstatedQuotas(urls, chain.Quotas))
		if survey.GasLimit > 0 {
			perBlock := min(survey.GasLimit/orderGas, uint64(min(len(cluster.Keys)*chain.Window, chain.MaxInFlight)))
			_, _ = fmt.Fprintf(out, "  At most %.0f orders of %d gas a second, by the blocks' gas limit and the keys. A provider's quota may allow fewer.\n",
				float64(perBlock)/survey.BlockTime.Seconds(), orderGas)
			workload{survey.BlockTime, cluster.Shards, len(survey.Endpoints), int(c.Triggers), c.Rate}.print(out)
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
	if failed {
		return errors.New("some endpoints or keys cannot do their job: see the lines marked FAIL")
	}
	return nil
}

func costlyEntries(rules *policy.Rules) (findings []ethrpc.Finding) {
	for _, allow := range rules.Allow {
		lacks := func(what string) {
			findings = append(findings, ethrpc.Finding{Grade: ethrpc.Costs, Trial: "batches", Detail: fmt.Sprintf("an allow entry for %s lacks %s", allow.To, what)})
		}
		switch {
		case !allow.Batched && slices.ContainsFunc(allow.Functions(), rules.Guards):
			lacks("batched = true, so each order pays for a carrier of its own; see docs/guard.md#batches")
		case allow.Batched && !allow.RevertsWithoutGas && allow.GasLimit == 0:
			lacks("reverts_without_gas = true, so each order is simulated four times; before you set it, read docs/guard.md#venues-that-revert-without-gas")
		}
	}
	return findings
}

func tryGuard(ctx context.Context, place int, url string, rules *policy.Rules, keys []common.Address) (findings []ethrpc.Finding) {
	if !rules.HasGuard() {
		return nil
	}
	note := func(grade ethrpc.Grade, detail string) {
		findings = append(findings, ethrpc.Finding{Grade: grade, Trial: "guard", Detail: detail})
	}
	found, err := guardctl.Inspect(ctx, url, rules.Guard, keys)
	switch {
	case err != nil:
		note(ethrpc.Prevents, "it cannot be read: "+err.Error())
	case len(found.Faults) == 0:
		note(ethrpc.Works, found.Sound())
	}
	for _, fault := range found.Faults {
		note(ethrpc.Prevents, fault+"; see `kestrel guard`")
	}
	if keeper := slices.IndexFunc(keys, found.Lists); keeper >= 0 {
		findings = append(findings, tryGuardsGas(ctx, place, url, rules, keys[keeper]))
	}
	return findings
}

func tryGuardsGas(ctx context.Context, place int, url string, rules *policy.Rules, keeper common.Address) ethrpc.Finding {
	finding := ethrpc.Finding{Grade: ethrpc.Prevents, Trial: "gas cap"}
	switch needs, given, err := guardctl.TryGas(ctx, url, rules, keeper); {
	case err != nil:
		finding.Detail = fmt.Sprintf("it does not simulate a carrier, so it checks no guarded order: %v. Raise its cap on gas, or replace it", err)
	case !given:
		finding.Detail = chain.LowCapAt(place, needs)
	default:
		finding.Grade, finding.Detail = ethrpc.Works, fmt.Sprintf("a simulation gets the %d gas that the guard needs", needs)
	}
	return finding
}
