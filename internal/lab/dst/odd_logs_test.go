package dst

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// An entry that made the ledger panic would stop every store at every start. So this takes the log of a storm, spoils
// it as no leader should, and has two replicas apply that. One of them keeps starting again from its disk.
func TestNoOddLogStopsAStoreOrPartsItsReplicas(t *testing.T) {
	const variants, reopenEvery = 4, 7
	stories := []func(*world){(*world).storm, withGuard((*world).storm)}
	sweep(t, *seedCount/40, func(w *world) {
		stories[w.seed%2](w)
		for variant := range uint64(variants) {
			dice, entries := rand.New(rand.NewPCG(w.seed, variant)), [][]byte(nil)
			for _, entry := range w.checker.log[1:] {
				entries = spoil(dice, entries, entry.Data)
			}
			steady, _ := replay(entries, 0)
			restarted, _ := replay(entries, reopenEvery)
			for i := range steady {
				difference := restarted[i].difference(steady[i])
				require(difference == "", "variant %d: the replicas part at entry %d:\n%s", variant, i+1, difference)
			}
		}
	})
}

// spoil appends an entry to a log. Now and then it drops that, repeats an earlier one's operations after it, or alters a value.
func spoil(dice *rand.Rand, log [][]byte, entry []byte) [][]byte {
	const oneIn, reach = 30, 50
	if len(entry) == 0 || len(log) < reach || dice.IntN(oneIn) != 0 {
		return append(log, entry)
	}
	command := must.Get(ledger.Decode(entry))
	switch dice.IntN(4) {
	case 0:
		return log
	case 1:
		if earlier := must.Get(ledger.Decode(log[len(log)-1-dice.IntN(reach)])); earlier != nil {
			command.Ops = append(command.Ops, earlier.Ops...)
		}
	default:
		values := valuesIn(nil, reflect.ValueOf(command).Elem())
		alter(dice, values[dice.IntN(len(values))])
	}
	return append(log, slices.Concat(entry[:1], ledger.Encode(command)[1:]))
}

// valuesIn appends every number, flag, list and pointer that v holds.
func valuesIn(all []reflect.Value, v reflect.Value) []reflect.Value {
	switch {
	case !v.CanSet():
		return all
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			all = valuesIn(all, field)
		}
		return all
	case v.Kind() == reflect.Pointer:
		all = valuesIn(all, v.Elem())
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
		for _, element := range v.Seq2() {
			all = valuesIn(all, element)
		}
	}
	return append(all, v)
}

func alter(dice *rand.Rand, v reflect.Value) {
	switch step := dice.Int64N(7) - 3; {
	case step == 0:
		v.SetZero()
	case v.CanInt():
		v.SetInt(v.Int() + step)
	case v.CanUint():
		v.SetUint(uint64(max(int64(v.Uint())+step, 0)))
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.Slice && step > 0:
		v.Set(reflect.AppendSlice(v, v))
	case v.Kind() == reflect.Slice:
		v.Set(v.Slice(v.Len()/2, v.Len()))
	default:
		v.SetZero()
	}
}
