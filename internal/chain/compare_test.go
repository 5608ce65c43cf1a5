package chain

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain/agree"
)

func TestAClientThatPadsItsEstimatesStartsNoDispute(t *testing.T) {
	panel, now := agree.Panel{{}, {}}, time.Now()
	answer, outcome := CountAnswers(panel, &Query{Kind: Estimate}, []agree.Vote[*Answer]{
		{By: panel[0], Value: &Answer{Status: Answered, Number: uint256.Int{100_000}}},
		{By: panel[1], Value: &Answer{Status: Answered, Number: uint256.Int{150_000}}},
	}, now)
	if answer.Number.Uint64() != 150_000 || answer.Lowest.Uint64() != 100_000 || outcome != agree.Agreed || panel.InDispute(now) {
		t.Errorf("%+v is %d, and they are in dispute: %t", answer, outcome, panel.InDispute(now))
	}
}
