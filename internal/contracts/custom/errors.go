// Package custom spells out the custom errors with which contracts revert.
package custom

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// Errors are the custom errors that a chain's allow entries declare, by selector. A revert may come from any contract that a call reaches.
type Errors map[[4]byte]abi.Error

// Add takes a signature in the form that compilers hash.
func (e Errors) Add(signature string) error {
	parsed, err := abi.ParseSelector(signature)
	if err != nil {
		return err
	}
	inputs := make(abi.Arguments, len(parsed.Inputs))
	for i, input := range parsed.Inputs {
		if inputs[i].Type, err = abi.NewType(input.Type, input.InternalType, input.Components); err != nil {
			return err
		}
	}
	declared := abi.NewError(parsed.Name, inputs)
	e[[4]byte(declared.ID[:])] = declared
	return nil
}

// Spell returns a revert as "Name(arguments)", or "" if it is none of these. Arguments that do not fit, or were cut short, are left out.
func (e Errors) Spell(data []byte) string {
	if len(data) < 4 {
		return ""
	}
	declared, known := e[[4]byte(data)]
	if !known {
		return ""
	}
	values, err := declared.Inputs.Unpack(data[4:])
	if err != nil {
		return declared.Name + "(...)"
	}
	return declared.Name + "(" + spellEach(len(values), reflect.ValueOf(values).Index) + ")"
}

func spellEach(count int, at func(int) reflect.Value) string {
	texts := make([]string, count)
	for i := range texts {
		texts[i] = spell(reflect.ValueOf(at(i).Interface()))
	}
	return strings.Join(texts, ", ")
}

func spell(v reflect.Value) string {
	isList := v.Kind() == reflect.Array || v.Kind() == reflect.Slice
	switch {
	case v.Type() == reflect.TypeFor[common.Address]():
	case v.Kind() == reflect.String:
		return fmt.Sprintf("%q", v)
	case isList && v.Type().Elem().Kind() == reflect.Uint8:
		data := make([]byte, v.Len())
		reflect.Copy(reflect.ValueOf(data), v)
		return hexutil.Encode(data)
	case isList:
		return "[" + spellEach(v.Len(), v.Index) + "]"
	case v.Kind() == reflect.Struct:
		return "(" + spellEach(v.NumField(), v.Field) + ")"
	}
	return fmt.Sprint(v)
}
