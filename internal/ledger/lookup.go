package ledger

// Lookup is what the disk says of the keys that a command submits. Nearly all are new, and ruling
// them out together is much cheaper than one by one. It is only a cache: Apply gives the same
// result with any lookup or none.
type Lookup struct {
	disk Disk
	// saved is how many checkpoints the disk held before it was read.
	saved  uint64
	absent map[string]struct{}
}

// NewLookup returns a lookup to be read, on any goroutine, before its command is applied.
func (l *Ledger) NewLookup() *Lookup { return &Lookup{disk: l.disk, saved: l.saved} }

// Read looks a command's keys up.
func (k *Lookup) Read(command *Command) {
	var names []string
	var keys [][]byte
	for i := range command.Ops {
		for _, submission := range command.Ops[i].Submit {
			if spec := submission.Spec; spec != nil {
				names, keys = append(names, spec.Key), append(keys, keyKey(spec.Key))
			}
		}
	}
	if len(keys) == 0 {
		return
	}
	k.absent = make(map[string]struct{}, len(keys))
	for i, value := range k.disk.Get(keys...) {
		if value == nil {
			k.absent[names[i]] = struct{}{}
		}
	}
}

// Use offers a lookup that has been read, or nil, to the next Apply. One from before the last saved
// checkpoint is dropped: a key that it found absent may since have been saved and left memory.
func (l *Ledger) Use(lookup *Lookup) {
	if lookup != nil && lookup.saved == l.saved {
		l.lookup = lookup
	}
}

func (k *Lookup) lacks(key string) bool {
	if k == nil {
		return false
	}
	_, absent := k.absent[key]
	return absent
}
