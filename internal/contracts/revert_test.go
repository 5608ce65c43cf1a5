package contracts_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

func TestARevertStringThatTheGuardHasCutKeepsItsStart(t *testing.T) {
	whole := append(common.FromHex(fmt.Sprintf("08c379a0%064x%064x", 32, 320)), strings.Repeat("x", 320)...)
	if text, err := contracts.RevertText(whole[:contracts.MaxCopy]); text != strings.Repeat("x", 188)+"..." {
		t.Errorf("it reads %q, %v", text, err)
	}
}
