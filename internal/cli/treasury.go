package cli

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/internal/cli/guardctl"
	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// tryTreasury reads the keys' accounts from the first endpoint that gives them all.
func tryTreasury(ctx context.Context, urls []string, keys []config.Key, rules *policy.Treasury) (findings []ethrpc.Finding) {
	if len(rules.Keys) == 0 {
		return nil
	}
	if rules.DailyCap.IsZero() {
		return []ethrpc.Finding{ofTreasury(ethrpc.Costs, "it tops up no key here, since the chain has no [chain.top_up]")}
	}
	var err error
	for _, url := range urls {
		findings, err = readTreasury(ctx, url, keys, rules)
		if err == nil {
			return findings
		}
	}
	return []ethrpc.Finding{ofTreasury(ethrpc.Prevents, "no endpoint gives the keys' accounts: %s", guardctl.WithoutURL(err))}
}

func readTreasury(ctx context.Context, url string, keys []config.Key, rules *policy.Treasury) (findings []ethrpc.Finding, err error) {
	const limit = 20 * time.Second
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	chain, err := ethclient.DialContext(ctx, url)
	if err != nil {
		return nil, err
	}
	defer chain.Close()
	for _, key := range keys {
		code, err := chain.CodeAt(ctx, key.Address, nil)
		if err != nil {
			return nil, err
		}
		if len(code) > 0 {
			findings = append(findings, ofTreasury(ethrpc.Costs, "%s has code, which may refuse a top-up or pass the money on", key.Address))
		}
		if !rules.Has(key.Address) {
			continue
		}
		balance, err := chain.BalanceAt(ctx, key.Address, nil)
		if err != nil {
			return nil, err
		}
		findings = append(findings, judgeTreasury(key, balance, rules))
	}
	return findings, nil
}

func judgeTreasury(key config.Key, balance *big.Int, rules *policy.Treasury) ethrpc.Finding {
	has, target, dailyCap := fmt.Sprintf("%s has %s coins", key.Address, order.Coins(balance)), rules.Target.ToBig(), rules.DailyCap.ToBig()
	switch {
	case balance.Cmp(target) <= 0:
		return ofTreasury(ethrpc.Prevents, "%s, too few to fill one key to %s; fund it", has, order.Coins(target))
	case balance.Cmp(dailyCap) < 0:
		return ofTreasury(ethrpc.Costs, "%s, less than its daily cap of %s", has, order.Coins(dailyCap))
	}
	return ofTreasury(ethrpc.Works, "%s, and may pay %s a day", has, order.Coins(dailyCap))
}

func ofTreasury(grade ethrpc.Grade, format string, args ...any) ethrpc.Finding {
	return ethrpc.Finding{Grade: grade, Trial: "treasury", Detail: fmt.Sprintf(format, args...)}
}
