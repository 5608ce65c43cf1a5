package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/internal/cli/guardctl"
	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// tryUsedKeys names the keys whose new lanes would wait for an operator, from the first endpoint that gives every nonce.
// It does not ask the cluster, so it cannot tell which lanes have started.
func tryUsedKeys(ctx context.Context, urls []string, keys []config.Key) []ethrpc.Finding {
	finding := func(grade ethrpc.Grade, format string, args ...any) []ethrpc.Finding {
		return []ethrpc.Finding{{Grade: grade, Trial: "used keys", Detail: fmt.Sprintf(format, args...)}}
	}
	var nonces []uint64
	var err error
	for _, url := range urls {
		if nonces, err = readNonces(ctx, url, keys); err == nil {
			break
		}
	}
	if err != nil {
		return finding(ethrpc.Costs, "no endpoint gives the keys' nonces: %s", guardctl.WithoutURL(err))
	}
	var used []string
	for i, nonce := range nonces {
		if nonce > 0 {
			used = append(used, fmt.Sprintf("%#x has nonce %d", keys[i].Address, nonce))
		}
	}
	if len(used) == 0 {
		return finding(ethrpc.Works, "no key has been used, so new lanes start by themselves")
	}
	return finding(ethrpc.Costs, "a used key's lane waits for `kestrel key accept`, unless it has started already: %s", strings.Join(used, ", "))
}

func readNonces(ctx context.Context, url string, keys []config.Key) ([]uint64, error) {
	const limit = 20 * time.Second
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	chain, err := ethclient.DialContext(ctx, url)
	if err != nil {
		return nil, err
	}
	defer chain.Close()
	nonces := make([]uint64, len(keys))
	for i, key := range keys {
		if nonces[i], err = chain.NonceAt(ctx, key.Address, nil); err != nil {
			return nil, err
		}
	}
	return nonces, nil
}
