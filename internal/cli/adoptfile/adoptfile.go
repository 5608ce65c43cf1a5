// Package adoptfile reads an operator's records of which transaction ran which key.
package adoptfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
)

const hashColumn = ` *"?0[xX][0-9a-fA-F]{64}"?(?m:\s*$)`

var (
	// A key may have commas and semicolons, so only a hash or a heading shows which of them parts the columns.
	byComma     = regexp.MustCompile(`,\t*` + hashColumn + `|\A"?(?i:key)"?,`)
	bySemicolon = regexp.MustCompile(`;` + hashColumn + `|\A"?(?i:key)"?;[\pL _"]*\r?\n`)
)

// separator is a comma, or what spreadsheets save in its place.
func separator(text []byte) rune {
	switch {
	case byComma.Match(text):
	case bytes.ContainsRune(text, '\t'):
		return '\t'
	case bySemicolon.Match(text):
		return ';'
	}
	return ','
}

// Parse reads CSV with a key on each line, and its transaction's hash. The first line may be a heading.
func Parse(text []byte) (adoptions []client.Adoption, err error) {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.FieldsPerRecord = separator(text), -1
	for first := true; ; first = false {
		fields, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(adoptions) == 0:
			return nil, errors.New("the file names no transaction")
		case errors.Is(err, io.EOF):
			return adoptions, nil
		case err != nil:
			return nil, err
		case strings.TrimSpace(strings.Join(fields, "")) == "":
			continue
		}
		line, _ := reader.FieldPos(0)
		if len(fields) != 2 {
			return nil, fmt.Errorf("line %d: expected a key and a transaction hash with one comma, semicolon or tab between them, the same on each line", line)
		}
		// Spaces are a key's own.
		adoption, hash := client.Adoption{Key: fields[0]}, strings.TrimSpace(fields[1])
		bad := adoption.TxHash.UnmarshalText([]byte(hash)) != nil || adoption.TxHash == common.Hash{}
		switch heading := first && strings.EqualFold(strings.TrimSpace(fields[0]), "key") && bad; {
		case heading:
		case bad:
			return nil, fmt.Errorf("line %d: %q is not a transaction hash, which is 0x and 64 hex digits", line, hash)
		default:
			adoptions = append(adoptions, adoption)
		}
	}
}
