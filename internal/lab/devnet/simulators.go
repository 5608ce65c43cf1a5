package devnet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// Simulators returns simulated chains for a new cluster's plan. They fund every key, and allow the perps contract.
func Simulators(chains []simchain.Config) (simulators []setup.Simulator) {
	for _, chain := range chains {
		simulators = append(simulators, &simulator{chain})
	}
	return simulators
}

// simulated returns the simulated chains that the options ask for.
func (o *Options) simulated() ([]simchain.Config, error) {
	chains := slices.Clone(o.Chains)
	for _, name := range o.Models {
		model, err := simchain.Model(name)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(chains, func(other simchain.Config) bool { return other.ChainID == model.ChainID }) {
			return nil, fmt.Errorf("the model %s is chain %d, which the cluster already has", name, model.ChainID)
		}
		chains = append(chains, model)
	}
	if len(chains) == 0 && len(o.RPC) == 0 {
		chains = simchain.Defaults()
	}
	if o.Private && len(o.RPC) > 0 {
		return nil, errors.New("--private is for simulated chains: with --rpc, list your relays in cluster.toml")
	}
	for i := 0; o.Private && i < len(chains); i++ {
		chains[i] = chains[i].WithRelay().WithRelay()
	}
	if o.Stops && len(o.RPC) > 0 {
		return nil, errors.New("--watch is for simulated chains: with --rpc, deploy a resolver and use `kestrel watch add`")
	}
	for i := 0; o.Stops && i < len(chains); i++ {
		for _, address := range []common.Address{stops.Venue, stops.Resolver} {
			account := stops.Genesis()[address]
			chains[i].Accounts = append(slices.Clip(chains[i].Accounts), simchain.Account{Address: address, Code: account.Code, Storage: account.Storage})
		}
	}
	return chains, nil
}

type simulator struct{ config simchain.Config }

func (s *simulator) ChainID() uint64 { return s.config.ChainID }

func (s *simulator) Validate() error { return s.config.Validate() }

func (s *simulator) Place(next func() (address, listen string)) config.ChainFile {
	file := describe(&s.config)
	s.config.Endpoints = slices.Clone(s.config.Endpoints)
	for i := range s.config.Endpoints {
		var address string
		address, s.config.Endpoints[i].Listen = next()
		if s.config.Endpoints[i].Relay {
			file.Relays = append(file.Relays, "http://"+address)
		} else {
			file.RPC = append(file.RPC, "http://"+address)
		}
	}
	_, s.config.Control = next()
	return file
}

func (s *simulator) Settings(signers []common.Address) any {
	settings := s.config
	settings.Fund = slices.Concat(signers, settings.Fund)
	return settings
}

// describe declares, as an operator would, the rules in which a simulated chain departs from its model or default.
func describe(simulated *simchain.Config) config.ChainFile {
	file := config.ChainFile{ID: simulated.ChainID, Allow: []config.AllowFile{{To: config.Address(perps.Address)}}}
	if slices.ContainsFunc(simulated.Accounts, func(a simchain.Account) bool { return a.Address == stops.Venue }) {
		file.Allow = append(file.Allow, config.AllowFile{To: config.Address(stops.Venue)})
	}
	usual, err := simchain.Model(simulated.Model)
	if err != nil {
		usual = simchain.Default(simulated.ChainID)
	}
	profile, _, _ := chain.DefaultProfile(simulated.ChainID)
	if simulated.BlockTime != usual.BlockTime {
		const headsMissed = 4
		blockTime := time.Duration(simulated.BlockTime)
		file.BlockTime = &config.Duration{Value: blockTime}
		file.MaxHeadAge = &config.Duration{Value: max(profile.MaxHeadAge, headsMissed*blockTime)}
	}
	if simulated.NoEmptyBlocks {
		file.EmptyBlocks = new(false)
	}
	if simulated.Pool.Sequencer != usual.Pool.Sequencer {
		file.Replacement = new(!simulated.Pool.Sequencer)
	}
	if simulated.InclusionBlocks != usual.InclusionBlocks {
		file.InclusionBlocks = new(simulated.InclusionBlocks)
	}
	if simulated.Pool.Size != usual.Pool.Size {
		file.MaxInFlight = new(max(1, profile.MaxInFlight*simulated.Pool.Size/usual.Pool.Size))
	}
	return file
}
