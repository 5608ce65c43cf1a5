package dst

import "strings"

// Data from before version 6 may hold successors. An order and its successors are a line. Clients know only its first key, and it has at most one effect.

func (r *record) isSuccessor() bool { return strings.Contains(r.key, "/") }

// first returns the record of the key that began a record's line.
func (k *checker) first(r *record) *record {
	key, _, _ := strings.Cut(r.key, "/")
	return k.record(key)
}

// line returns the records of a key's line as it is saved now, oldest first.
func (k *checker) line(r *record) []*record {
	line := []*record{k.first(r)}
	for o := line[0].order(); o != nil && o.Successor != ""; o = line[len(line)-1].order() {
		line = append(line, k.record(o.Successor))
	}
	return line
}

func (k *checker) newest(r *record) *record {
	line := k.line(r)
	return line[len(line)-1]
}
