package ethrpc

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
)

// A block's receipts are parsed one at a time. As one tree they take several times their size in memory, which
// is collected and grown again between blocks. See journal/rpc-codec.md.

// liftLists returns a text of replies in which each result that is a list is empty, and the items of those lists, by reply.
func liftLists(text []byte) (rest []byte, lists map[int][][]byte, err error) {
	d := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	// depth is that of a reply's members.
	depth, reply, copied := 1, 0, 0
	if d.PeekKind() == '[' {
		depth++
	}
	lists = map[int][][]byte{}
	for first := true; first || d.StackDepth() > 0; first = false {
		token, err := d.ReadToken()
		if err != nil {
			return nil, nil, errMalformed
		}
		kind, members := d.StackIndex(min(depth, d.StackDepth()))
		if d.StackDepth() != depth || kind != '{' || members%2 == 0 || token.String() != "result" || d.PeekKind() != '[' {
			continue
		}
		if _, count := d.StackIndex(depth - 1); depth > 1 {
			reply = int(count) - 1
		}
		if _, err = d.ReadToken(); err != nil || lists[reply] != nil {
			return nil, nil, errMalformed
		}
		rest = append(rest, text[copied:d.InputOffset()]...)
		items := [][]byte{}
		for d.PeekKind() != ']' {
			item, err := d.ReadValue()
			if err != nil {
				return nil, nil, errMalformed
			}
			if items = append(items, text[int(d.InputOffset())-len(item):d.InputOffset()]); len(items) > maxValues {
				return nil, nil, errReplyLimit
			}
		}
		lists[reply], copied = items, int(d.InputOffset())
	}
	return append(rest, text[copied:]...), lists, nil
}

// dropHashes empties a block's list of transaction hashes, in place. Every executor polls every chain's head, and nearly all of
// a full block's text is that list. It leaves alone a list that is spaced otherwise or has more than hashes.
func dropHashes(text []byte) []byte {
	_, list, _ := bytes.Cut(text, []byte(`"transactions":[`))
	end := bytes.IndexByte(list, ']')
	if end < 0 || bytes.IndexByte(list[:end], '{') >= 0 {
		return text
	}
	return append(text[:len(text)-len(list)], list[end:]...)
}
