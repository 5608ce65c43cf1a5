package blocked

import "container/list"

// ring serves its members in turn. It owes one to its first few, so making all of them due takes no time.
type ring[T any] struct {
	members list.List
	owed    int
}

type seat = *list.Element

func (r *ring[T]) len() int { return r.members.Len() }

func (r *ring[T]) add(member T, due bool) seat {
	if !due {
		return r.members.PushBack(member)
	}
	r.owed++
	return r.members.PushFront(member)
}

// remove may leave a turn to one that had none coming.
func (r *ring[T]) remove(s seat) {
	r.members.Remove(s)
	r.owed = min(r.owed, r.len())
}

func (r *ring[T]) oweAll() { r.owed = r.len() }

func (r *ring[T]) first() T { return r.members.Front().Value.(T) }

// next returns the member whose turn it is, and puts it last. The ring must have one.
func (r *ring[T]) next() T {
	first := r.members.Front()
	r.members.MoveToBack(first)
	r.owed = max(r.owed-1, 0)
	return first.Value.(T)
}

// all may not remove any.
func (r *ring[T]) all(yield func(T) bool) {
	for s := r.members.Front(); s != nil && yield(s.Value.(T)); {
		s = s.Next()
	}
}
