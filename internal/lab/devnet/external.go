package devnet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/cli/guardctl"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const (
	askTimeout = 2 * time.Second
	askTries   = 3
	askPause   = 200 * time.Millisecond
)

// externalChains learns each chain's ID from its endpoints. The URLs go into files of their own,
// which it returns by name, so that the configuration holds no secret and argv needs no environment.
func externalChains(ctx context.Context, sources [][]string) ([]config.ChainFile, map[string]string, error) {
	chains, files := make([]config.ChainFile, len(sources)), map[string]string{}
	for i, endpoints := range sources {
		urls := make([]string, len(endpoints))
		var err error
		for j, source := range endpoints {
			if urls[j], err = config.Paths(".").ResolveRPC(source); err != nil {
				return nil, nil, fmt.Errorf("--rpc number %d, endpoint %d: %w", i+1, j+1, err)
			}
		}
		if chains[i].ID, err = agreedChainID(ctx, urls); err != nil {
			return nil, nil, fmt.Errorf("--rpc number %d: %w", i+1, err)
		}
		for j, url := range urls {
			name := fmt.Sprintf("executor/chain-%d-%d.rpc", chains[i].ID, j+1)
			if _, repeated := files[name]; repeated {
				return nil, nil, fmt.Errorf("two --rpc flags reach chain %d: give one chain's endpoints in one flag, separated by commas", chains[i].ID)
			}
			files[name], chains[i].RPC = url, append(chains[i].RPC, "file:"+name)
		}
	}
	return chains, files, nil
}

// agreedChainID needs only one endpoint to answer: executors verify the others when they come up.
func agreedChainID(ctx context.Context, urls []string) (agreed uint64, err error) {
	ids, failures := make([]uint64, len(urls)), make([]error, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() {
			for range askTries {
				if ids[i], failures[i] = askChainID(ctx, url); failures[i] == nil || load.Sleep(ctx, askPause) != nil {
					return
				}
			}
		})
	}
	asking.Wait()
	err = errors.New("no endpoint told its chain ID")
	for i, id := range ids {
		switch {
		case failures[i] != nil:
			err = fmt.Errorf("%w; endpoint %d: %s", err, i+1, guardctl.WithoutURL(failures[i]))
		case agreed != 0 && id != agreed:
			return 0, fmt.Errorf("its endpoints are on chains %d and %d: give each chain an --rpc of its own", agreed, id)
		default:
			agreed = id
		}
	}
	if agreed == 0 {
		return 0, err
	}
	return agreed, nil
}

func askChainID(ctx context.Context, url string) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	client, err := rpc.DialContext(ctx, url)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	var id hexutil.Uint64
	err = client.CallContext(ctx, &id, "eth_chainId")
	return uint64(id), err
}
