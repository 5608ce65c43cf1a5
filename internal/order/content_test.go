package order

import (
	"fmt"
	"reflect"
	"testing"
)

// vary changes each value within v in turn, and calls visit meanwhile.
func vary(v reflect.Value, path string, visit func(path string)) {
	was := reflect.New(v.Type()).Elem()
	was.Set(v)
	defer v.Set(was)
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			vary(v.Field(i), path+"."+v.Type().Field(i).Name, visit)
		}
		return
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		vary(v.Elem(), path, visit)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		vary(v.Index(0), path+"[0]", visit)
		visit(path)
		v.Set(v.Slice(0, 0))
	case reflect.Array:
		vary(v.Index(0), path+"[0]", visit)
		vary(v.Index(v.Len()-1), path+"[last]", visit)
		return
	case reflect.String:
		v.SetString("x")
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Int64:
		v.SetInt(1)
	default:
		for n := range uint64(4) {
			v.SetUint(n + 1)
			visit(fmt.Sprint(path, n+1))
		}
		return
	}
	visit(path)
}

func TestContentTellsApartJustTheSpecsThatConflict(t *testing.T) {
	var s Spec
	specs := map[string]*Spec{"nothing": {}}
	vary(reflect.ValueOf(&s).Elem(), "", func(path string) {
		specs[path] = new(Spec)
		encoded, _ := s.MarshalMsg(nil)
		if _, err := specs[path].UnmarshalMsg(encoded); err != nil || specs[path].Content() != s.Content() {
			t.Errorf("%s has other content once it is stored: %v", path, err)
		}
	})
	for name, a := range specs {
		for other, b := range specs {
			spelt := b.SpeltAs(a)
			if repeats := spelt.Equal(a) && spelt.NoRearm == a.NoRearm; repeats != (a.Content() == b.Content()) {
				t.Errorf("%s and %s: one repeats the other is %t", name, other, repeats)
			}
		}
	}
}

func TestContentNeverChanges(t *testing.T) {
	s := &Spec{Key: "{a}stop", ChainID: 1, Call: Call{Data: []byte{1}}, NotBefore: 5, Trigger: &Condition{Op: Lt, Signed: true}, Preconditions: []Condition{{Op: Eq}}}
	if got := fmt.Sprintf("%x", s.Content()); got != "c4f3fbe72a5ab96f" {
		t.Errorf("it is %s, so every shrunk key would answer its repeat with a conflict", got)
	}
}
