package devnet_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
)

// On two cores this package runs beside the chaos scenarios, which a third cluster here would starve.
func TestMain(m *testing.M) { devnettest.Main(m, 2) }
