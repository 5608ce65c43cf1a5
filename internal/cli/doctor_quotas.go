package cli

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
)

// unstatedQuotas names each provider whose quota the file leaves out. A node on a private address seldom has one.
func unstatedQuotas(urls []string, stated map[int]quota.Plan) (findings []ethrpc.Finding) {
	for _, place := range ethrpc.Providers(urls) {
		if _, isStated := stated[place]; !isStated {
			detail := fmt.Sprintf("endpoint %d has no [[chain.quota]], so a first burst finds its limit by refusals; see docs/chains.md#rate-limits", place)
			findings = append(findings, ethrpc.Finding{Grade: ethrpc.Costs, Trial: "quota", Detail: detail})
		}
	}
	return findings
}
