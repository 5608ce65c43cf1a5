package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 982. A signer that says it is at work gets no hedge, so only the end of its write can show that it is slow.
func TestASignerWhoseWorkComesTooLateIsPassedOver(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(r *rig, write uint64)
		want []string
	}{
		"in time": {func(r *rig, write uint64) { r.written(write, false) }, nil},
		"stale":   {func(r *rig, write uint64) { r.written(write, true) }, []string{"signer-2"}},
		"never":   {func(r *rig, _ uint64) { r.run(time.Second) }, []string{"signer-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(simulatedID)
			r.noSigner = true
			r.offer(1)
			write := r.signing.jobs[0].id
			r.Refused(&wire.Refusal{Write: write, Signer: "signer-2", Working: true})
			if c.end(r, write); !slices.Equal(r.passedOver, c.want) {
				t.Errorf("%v are passed over, not %v", r.passedOver, c.want)
			}
		})
	}
}
