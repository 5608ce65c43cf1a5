package cli

import (
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

func TestDoctorAsksForTheQuotaOfEachProviderThatLacksOne(t *testing.T) {
	urls := []string{"https://a.example/key", "http://127.0.0.1:8545", "https://b.example/key", "https://b.example/spare"}
	findings := unstatedQuotas(urls, map[int]quota.Plan{0: {PerSecond: 300}})
	if len(findings) != 1 || !strings.HasPrefix(findings[0].Detail, "endpoint 2 has no [[chain.quota]]") {
		t.Errorf("it finds %+v", findings)
	}
}
