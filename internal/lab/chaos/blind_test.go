package chaos

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug87AScenarioKeepsTheFinalityOfItsModelChain(t *testing.T) {
	knownbug.Expect(t, 87)
	played := must.Get(Scenario{}.modelFor(&Options{Model: "ethereum"}))[0]
	if model := must.Get(simchain.Model("ethereum")); played.FinalityDepth != model.FinalityDepth {
		t.Errorf("blocks are final after %d in a scenario, and after %d on the model", played.FinalityDepth, model.FinalityDepth)
	}
}

func TestOpenBug86OneEndpointOfThreeExcusesNoStaleCheck(t *testing.T) {
	knownbug.Expect(t, 86)
	if onEndpoint(9001, false, liar, simchain.EndpointFaults{Down: true}).Lags {
		t.Error("the two others serve each block at once, and the audit is told that checks may lag")
	}
}
