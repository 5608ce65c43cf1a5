package test_test

import (
	"bytes"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// enforcedLimits sends two sales whose limit price is also a precondition that the venue enforces. The price meets only one.
func (d *dev) enforcedLimits() {
	sale := func(key string, limit uint64) client.Request {
		o := d.trade(key)
		o.Data = perps.Execute(perps.KeyHash(o.Key), trader, 0, -1, limit)
		o.Preconditions = []client.Condition{{To: perps.Address, Data: perps.Price(0), Op: client.Gte, Value: client.Int(int64(limit)), Enforced: true}}
		return o
	}
	met, unmet := sale("met", perps.InitialPrice(0)), sale("unmet", perps.InitialPrice(0)+1)
	d.submit(met, unmet)
	contains(d.t, d.fails(unmet.Key, "precondition_failed").Failure.Detail, "preconditions[0]")
	if o := d.reach(client.Confirmed, met.Key); !o.Preconditions[0].Enforced || bytes.Contains(d.minedByHash()[o.TxHash].Data(), perps.Price(0)) {
		d.t.Errorf("its carrier holds its condition, or it shows none: %+v", o)
	}
	contains(d.t, d.kestrel("order", met.Key), "which the venue enforces")
}
