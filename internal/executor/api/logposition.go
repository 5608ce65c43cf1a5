package api

import (
	"strconv"
	"strings"

	"github.com/kestrel-perps/kestrel/client"
)

// logPosition has, for each shard, the entry of the last change that an operator's request must not undo. The shard grants the
// request only while that is still the last. It is nil for a shard that did not answer.
type logPosition []*uint64

func (at logPosition) String() string {
	parts := make([]string, len(at))
	for shard, entry := range at {
		if entry != nil {
			parts[shard] = strconv.FormatUint(*entry, 10)
		}
	}
	return strings.Join(parts, ".")
}

// logPosition returns the query's, which is all nil if it has none. A lone 0 is that of a cluster with no such change yet.
func (x *exchange) logPosition(shards int) (logPosition, *client.Problem) {
	at, text := make(logPosition, shards), x.query.Get("position")
	if !x.query.Has("position") {
		return at, nil
	} else if text == "0" {
		text += strings.Repeat(".0", shards-1)
	}
	parts := strings.Split(text, ".")
	for shard, part := range parts {
		entry, err := strconv.ParseUint(part, 10, 64)
		if len(parts) != shards || err != nil && part != "" {
			return nil, fieldProblem(client.CodeInvalidField, "position", "must be one that this API gave")
		} else if err == nil {
			at[shard] = &entry
		}
	}
	return at, nil
}
