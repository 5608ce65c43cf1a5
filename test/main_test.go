package test_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
)

// Two cores can carry three clusters at once.
func TestMain(m *testing.M) { devnettest.Main(m, 3) }
