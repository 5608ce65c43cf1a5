package ledger

import (
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxUnbraced bounds the orders in the answer to one key.
const maxUnbraced = 16

// listUnbraced finds the orders whose keys are typed with braces around some part, which is what curl drops.
// The longest key has 33,000 such forms, and the disk's filter answers for those that name nothing.
func listUnbraced(view Disk, typed string, reply *wire.Reply) {
	for open := 0; open < len(typed) && !strings.Contains(typed, "{"); open++ {
		for end := open + 1; end <= len(typed) && len(reply.Orders) < maxUnbraced; end++ {
			if id := view.Get(indexKey(typed[:open] + "{" + typed[open:end] + "}" + typed[end:])); id != nil {
				reply.Orders = append(reply.Orders, order.Redact(readOrders(view, []order.ID{decodeID(id)})[0]))
			}
		}
	}
}
