package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOneEndpointCannotSetTheFeeThatAnOrderPaid(t *testing.T) {
	for name, delay := range map[string]time.Duration{"the other is prompt": 10 * time.Millisecond, "the other is slow": 250 * time.Millisecond} {
		variant(t, name, func(w *world, c *modelChain) {
			c.addNode()
			c.nodes[1].slowBy(delay)
			w.confirms(w.send(c))
			c.nodes[0].tell(wrongFee)
			specs := w.flow(c, 8, 2*time.Second)
			w.run(10 * time.Second)
			shown := c.endpointsWarn(wire.EndpointsDisagree, "receipts")
			c.addNode()
			w.confirms(specs...)
			for _, spec := range specs {
				o := w.order(spec)
				paid := c.head.receipt(o.Signer, o.Nonce).fee
				require(o.Inclusion.Fee.Uint64() == paid, "%s paid %d, and shows %s", spec.Key, paid, &o.Inclusion.Fee)
			}
			require(shown, "the dispute was not shown")
		})
	}
}
