package chaos

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug87AScenarioKeepsTheFinalityOfItsModelChain(t *testing.T) {
	knownbug.Expect(t, 87, `blocks are final after \d+ in a scenario`)
	played := must.Get(Scenario{}.modelFor(&Options{Model: "base"}))[0]
	if model := must.Get(simchain.Model("base")); played.FinalityDepth != model.FinalityDepth {
		t.Errorf("blocks are final after %d in a scenario, and after %d on the model", played.FinalityDepth, model.FinalityDepth)
	}
}
