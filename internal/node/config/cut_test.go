package config

import (
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestAFileThatIsCutAnywhereAllowsNoMoreAtAStart(t *testing.T) {
	text := strings.Replace(twoShards, "selectors =", "max_value = '1 wei'\n# Only these.\nselectors =", 1)
	for end := range len(text) {
		cluster, err := Parse("f", []byte(text[:end]))
		if err != nil {
			continue
		}
		for _, chain := range cluster.Chains {
			for _, allow := range chain.Policy.Allow {
				if len(allow.Selectors) == 0 {
					t.Fatalf("a file that ends %q allows any data", text[end-30:end])
				}
			}
		}
	}
}

func TestOpenBug17AFileThatIsCutBeforeAWebhooksPrefixPostsNoOtherKeys(t *testing.T) {
	knownbug.Expect(t, 17)
	const upToThePrefix = twoShards + "[[webhook]]\nname = 'desk'\nurl = 'https://desk.example/'\nsecret = 'env:SECRET'\n"
	if cluster, err := Parse("f", []byte(upToThePrefix)); err == nil && cluster.Webhooks[0].Prefix == "" {
		t.Error("a node would start with it, and post every key's events")
	}
}

func TestNoCutLosesOnlyARevocation(t *testing.T) {
	text := WithFirstTable([]byte(strings.Replace(twoShards, "[[chain]]", "# Ethereum\r\n  [[ chain ]]", 1)), []byte("[[revoked]]\nserial = 'ab'\n"))
	if !strings.Contains(string(text), "'ab'\n\n# Ethereum") {
		t.Errorf("got %s", text)
	}
	for end := range len(text) + 1 {
		if cluster, err := Parse("f", text[:end]); err == nil && len(cluster.Revoked) == 0 || err != nil && end == len(text) {
			t.Fatalf("the first %d bytes give %v", end, err)
		}
	}
}
