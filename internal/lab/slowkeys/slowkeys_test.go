package slowkeys

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func TestADelayIsPaidOnceABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, began := Backend(&config.Cluster{Lab: config.Lab{SignDelay: time.Second}}, must.Get(crypto.GenerateKey())), time.Now()
		if signatures := must.Get(key.Sign(t.Context(), make([]common.Hash, 20))); len(signatures) != 20 || time.Since(began) != time.Second {
			t.Errorf("%d signatures took %s", len(signatures), time.Since(began))
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := key.Sign(ctx, make([]common.Hash, 1)); err == nil {
			t.Error("a shutdown waits for the key store")
		}
	})
}
