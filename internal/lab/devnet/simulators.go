package devnet

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// Simulators returns simulated chains for a new cluster's plan. They fund every key, and allow the perps contract.
func Simulators(chains []simchain.Config) (simulators []setup.Simulator) {
	for _, chain := range chains {
		simulators = append(simulators, &simulator{chain})
	}
	return simulators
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
		file.RPC = append(file.RPC, "http://"+address)
	}
	_, s.config.Control = next()
	return file
}

func (s *simulator) Settings(signers []common.Address) any {
	settings := s.config
	settings.Fund = slices.Concat(signers, settings.Fund)
	return settings
}

// describe declares, as an operator would, the rules in which a simulated chain departs from its default.
func describe(simulated *simchain.Config) config.ChainFile {
	file := config.ChainFile{ID: simulated.ChainID, Allow: []config.AllowFile{{To: config.Address(perps.Address)}}}
	usual := simchain.Default(simulated.ChainID)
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
