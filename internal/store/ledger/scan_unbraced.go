package ledger

import (
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxUnbraced bounds the orders in the answer to one key.
const maxUnbraced = 16

// listUnbraced finds the orders whose keys are typed with braces around some parts, which is what curl drops.
// The first pair decides a key's place in the index, so each is tried. The reply's cursor shows that the search was made.
func listUnbraced(view Disk, typed string, reply *wire.Reply) {
	reply.Cursor = uint64(nextID(view))
	for open := 0; open < len(typed) && !strings.Contains(typed, "{"); open++ {
		for end := open + 1; end <= len(typed); end++ {
			followUnbraced(view, typed[:open]+"{"+typed[open:end]+"}", typed[end:], false, reply)
		}
	}
}

// followUnbraced goes on through the rest of what was typed, for as long as some key starts so. braced means that start ends within a pair.
func followUnbraced(view Disk, start, rest string, braced bool, reply *wire.Reply) {
	from, some := indexKey(start), false
	for key, id := range view.Scan(from, prefixEnd(from)) {
		if some = len(reply.Orders) < maxUnbraced; some && rest == "" && !braced && len(key) == len(from) {
			reply.Orders = append(reply.Orders, order.Redact(readOrders(view, []order.ID{decodeID(id)})[0]))
		}
		break
	}
	if some && braced {
		followUnbraced(view, start+"}", rest, false, reply)
	}
	if some && rest != "" {
		followUnbraced(view, start+rest[:1], rest[1:], braced, reply)
		if !braced {
			followUnbraced(view, start+"{"+rest[:1], rest[1:], true, reply)
		}
	}
}
