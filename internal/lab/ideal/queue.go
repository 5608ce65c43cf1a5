package ideal

import (
	"cmp"
	"slices"
	"time"
)

// queue serves urgent orders first, then each tag in turn, and a tag's oldest first. It holds orders by their indexes.
type queue struct {
	orders []Order
	// coming holds those that are not yet due, the earliest first.
	coming         []int
	urgent, normal turns
}

// turns is a ring of the tags that have orders waiting.
type turns struct {
	tags  []string
	byTag map[string][]int
}

func newQueue(orders []Order) *queue {
	q := &queue{orders: orders, urgent: turns{byTag: map[string][]int{}}, normal: turns{byTag: map[string][]int{}}}
	for i := range orders {
		q.coming = append(q.coming, i)
	}
	slices.SortStableFunc(q.coming, func(a, b int) int { return cmp.Compare(orders[a].Due, orders[b].Due) })
	return q
}

// admit queues the orders that were due before a time.
func (q *queue) admit(before time.Duration) {
	for ; len(q.coming) > 0 && q.orders[q.coming[0]].Due < before; q.coming = q.coming[1:] {
		t, o := &q.normal, &q.orders[q.coming[0]]
		if o.Urgent {
			t = &q.urgent
		}
		if len(t.byTag[o.Tag]) == 0 {
			t.tags = append(t.tags, o.Tag)
		}
		t.byTag[o.Tag] = append(t.byTag[o.Tag], q.coming[0])
	}
}

func (q *queue) served() *turns {
	if len(q.urgent.tags) > 0 {
		return &q.urgent
	}
	return &q.normal
}

func (q *queue) done() bool { return len(q.coming) == 0 && q.peek() == nil }

// peek returns the order whose turn it is, or nil.
func (q *queue) peek() *Order {
	t := q.served()
	if len(t.tags) == 0 {
		return nil
	}
	return &q.orders[t.byTag[t.tags[0]][0]]
}

func (q *queue) pop() int {
	t := q.served()
	tag, waiting := t.tags[0], t.byTag[t.tags[0]]
	if t.tags, t.byTag[tag] = t.tags[1:], waiting[1:]; len(waiting) > 1 {
		t.tags = append(t.tags, tag)
	}
	return waiting[0]
}
