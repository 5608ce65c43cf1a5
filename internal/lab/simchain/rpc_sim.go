package simchain

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

// These are the sim_* methods. Control documents them.

const (
	maxBlocksAtOnce  = 10_000
	maxOutbidPercent = 100_000
)

func (m *miner) status() (Status, error) {
	terms := m.terms.Load()
	status := Status{
		ChainID: m.cfg.ChainID, Head: m.blocks.Head(0).Number, Finalized: m.blocks.Head(m.cfg.FinalityDepth).Number,
		BaseFee: terms.BaseFee, TipFloor: terms.TipFloor, Reorgs: m.reorgs, Faults: *m.faults.Load(), Calls: map[string]uint64{},
		Market: m.marketStatus(), Rechecked: m.checks.repeats(),
	}
	for _, e := range m.public() {
		calls := map[string]uint64{}
		for name, counter := range e.calls {
			if n := counter.Load(); n > 0 {
				calls[name] = n
				status.Calls[name] += n
			}
		}
		status.Endpoints = append(status.Endpoints, EndpointStatus{e.url(), e.condition.Load().EndpointFaults, e.requests.Load(), calls, e.refused.Load()})
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	status.Pending, status.Gapped = m.pool.Size()
	for _, hold := range m.pool.Holds() {
		status.Holds = append(status.Holds, HoldStatus{hold.Sender, hold.Nonce, hold.StuckAt, hold.EndedAt})
	}
	return status, nil
}

func (m *miner) replaceFaults(faults Faults) (bool, error) {
	if err := faults.validate(m.cfg); err != nil {
		return false, err
	}
	return true, m.setFaults(faults)
}

func (m *miner) replaceEndpointFaults(which int, faults EndpointFaults) (bool, error) {
	if which < AllEndpoints || which >= len(m.public()) {
		return false, fmt.Errorf("there is no endpoint %d: use 0 to %d, or %d for all", which, len(m.public())-1, AllEndpoints)
	}
	if err := faults.validate(); err != nil {
		return false, err
	}
	for _, e := range m.public() {
		if which == AllEndpoints || which == e.number {
			e.setFaults(faults)
		}
	}
	return true, nil
}

func (m *miner) heal() (bool, error) {
	for _, e := range m.public() {
		e.setFaults(EndpointFaults{})
	}
	if err := m.setFaults(Faults{}); err != nil {
		return false, err
	}
	return true, m.tamper(m.pool.Heal)
}

// tamper changes the pool with no arrival.
func (m *miner) tamper(change func(now int64)) error {
	return m.changePool(func(now int64) []history.Arrival {
		change(now)
		return nil
	})
}

func (m *miner) emptyPool() (count int, err error) {
	err = m.tamper(func(int64) { count = m.pool.Empty() })
	return count, err
}

func (m *miner) hold(hold Hold) (nonce uint64, err error) {
	if hold.OutbidPercent > maxOutbidPercent {
		return 0, fmt.Errorf("outbid_percent must be at most %d", maxOutbidPercent)
	}
	err = m.tamper(func(now int64) {
		if nonce = m.pool.PendingNonce(hold.Sender, pool.Everywhere); hold.Nonce != nil {
			nonce = *hold.Nonce
		}
		m.pool.Hold(pool.Hold{Sender: hold.Sender, Nonce: nonce, OutbidPercent: hold.OutbidPercent, Calls: hold.Calls}, now)
	})
	return nonce, err
}

func (m *miner) release(sender common.Address) (bool, error) {
	return true, m.tamper(func(now int64) { m.pool.Release(sender, now) })
}

func (m *miner) drop(drop Drop) (nonce uint64, err error) {
	fate := pool.Drop
	if drop.StillKnown {
		fate = pool.DropKnown
	}
	err = m.tamper(func(int64) {
		nonce = m.pool.PendingNonce(drop.Sender, pool.Everywhere)
		m.pool.Aim(drop.Sender, nonce, max(1, drop.Times), fate)
	})
	return nonce, err
}

func (m *miner) mineNow(blocks int) (head uint64, err error) {
	err = require(blocks >= 0 && blocks <= maxBlocksAtOnce, fmt.Sprintf("mine 0 to %d blocks at once", maxBlocksAtOnce))
	for ; err == nil && blocks > 0; blocks-- {
		for made := false; !made; {
			made = m.openSlot()
		}
		err = m.mine(true, false)
	}
	return m.blocks.Head(0).Number, err
}

func (m *miner) reorgNow(reorg Reorg) (uint64, error) {
	err := reorg.validate()
	if err == nil {
		err = m.checkDepth(reorg.Depth)
	}
	if err == nil {
		err = m.reorg(reorg)
	}
	return m.blocks.Head(0).Number, err
}

func (m *miner) setBalance(address common.Address, wei hexutil.U256) (hexutil.U256, error) {
	before := m.blocks.Head(0).State().Balance(address)
	return hexutil.U256(before), m.mineEdit(func(machine *evm.Machine) { machine.SetBalance(address, (*uint256.Int)(&wei)) })
}

func (m *miner) delegate(address, target common.Address) (uint64, error) {
	nonce := m.blocks.Head(0).State().Nonce(address)
	return nonce, m.mineEdit(func(machine *evm.Machine) { machine.Delegate(address, target, nonce) })
}
