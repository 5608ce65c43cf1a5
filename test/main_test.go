package test_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
)

func TestMain(m *testing.M) { devnettest.Main(m) }
