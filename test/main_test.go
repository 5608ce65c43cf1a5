package test_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
)

// Three clusters at once keep two cores well within the ten minutes that `go test` allows.
func TestMain(m *testing.M) { devnettest.Main(m, 3) }
