package contracts

// These are those of Lens.sol. undone is a bit of a reading's first byte.
const tourMark, undone = 0xfffffe, 0x80

// Tour is several readings in one call of the lens. Each is undone before the next, so none sees another's updates.
// Together they may have MaxViews.
type Tour []*Reading

// Encode returns the tour's calldata. One reading needs no frame, and so has all the call's gas.
func (t Tour) Encode() ([]byte, error) {
	if len(t) == 1 {
		return t[0].Encode()
	}
	var p packer
	p.number("the mark of a tour", tourMark, 3)
	count := 0
	for _, r := range t {
		data, err := r.Encode()
		if err != nil {
			return nil, err
		}
		if data[0]&undone != 0 {
			p.refuse("the size of a reading", len(data))
		}
		data[0] |= undone
		p.section(func() { p.data = append(p.data, data...) })
		count += len(r.Updates) + len(r.Views)
	}
	if count > MaxViews {
		p.refuse("the number of views", count)
	}
	return p.data, p.err
}

// Decode returns the sights of the first readings. Too little gas was left to begin the others.
func (t Tour) Decode(answer []byte) (sights []*Sight, err error) {
	if len(t) == 1 {
		sight, err := t[0].Decode(answer)
		return []*Sight{sight}, err
	}
	for u := (unpacker{rest: answer, short: new(bool)}); u.more(); {
		reply := u.section().rest
		if len(reply) == 0 || len(sights) == len(t) {
			return nil, ErrMalformed
		}
		sight, err := t[len(sights)].Decode(reply)
		if err != nil {
			return nil, err
		}
		sights = append(sights, sight)
	}
	return sights, nil
}
