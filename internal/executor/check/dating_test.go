package check

import (
	"encoding/binary"
	"slices"
	"testing"
)

func TestTheTimesThatBytesMayName(t *testing.T) {
	const now = 1_800_000_000
	packed := func(width int, numbers ...uint64) (data []byte) {
		for _, number := range numbers {
			data = append(append(data, binary.BigEndian.AppendUint64(nil, number)[8-width:]...), 0xff)
		}
		return data
	}
	for name, c := range map[string]struct {
		data []byte
		want []uint64
	}{
		"seconds":                  {packed(4, now-60), []uint64{now - 60}},
		"milliseconds":             {packed(6, (now-60)*1e3+999), []uint64{now - 60}},
		"microseconds":             {packed(8, (now+60)*1e6), []uint64{now + 60}},
		"a fresh price":            {packed(8, now-1), nil},
		"a fresh price's expiry":   {packed(8, now, now+3600), nil},
		"an old one in a new seal": {packed(8, now, now-61, now-60, now-60), []uint64{now - 60, now - 61}},
		"many":                     {packed(8, now-9, now-8, now-7, now-6, now-5), []uint64{now - 5, now - 6, now - 7, now - 8}},
		"no time":                  {[]byte{1, 2, 3}, nil},
	} {
		if got := namedTimes(c.data, now); !slices.Equal(got, c.want) {
			t.Errorf("%s: %d", name, got)
		}
	}
}
