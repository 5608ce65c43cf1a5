package chain

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

// BenchmarkTokenizer reads the same receipts in one pass of a streaming tokenizer, decoding only
// the hex of the fields that a scan needs.
func BenchmarkTokenizer(b *testing.B) {
	_, receipts := fullReceipts()
	text := []byte(receipts)
	b.SetBytes(int64(len(text)))
	d := new(jsontext.Decoder)
	var word [64]byte
	for b.Loop() {
		d.Reset(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
		must(d.ReadToken())
		for d.PeekKind() == '{' {
			must(d.ReadToken())
			for d.PeekKind() == '"' {
				switch string(must(d.ReadValue())) {
				case `"transactionHash"`, `"blockHash"`, `"from"`, `"status"`, `"gasUsed"`, `"effectiveGasPrice"`:
					value := must(d.ReadValue())
					_, _ = hex.Decode(word[:], value[3:len(value)-1])
				default:
					must(d.ReadValue())
				}
			}
			must(d.ReadToken())
		}
	}
}

// BenchmarkTokenizerSkip is the extra pass that finds a reply's id when it follows the result.
func BenchmarkTokenizerSkip(b *testing.B) {
	_, receipts := fullReceipts()
	text := []byte(receipts)
	d := new(jsontext.Decoder)
	for b.Loop() {
		d.Reset(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
		must(d.ReadValue())
	}
}

// BenchmarkTokenizerTree does the work of BenchmarkTokenizer on a reused tree.
func BenchmarkTokenizerTree(b *testing.B) {
	_, receipts := fullReceipts()
	var s scratch
	s.reply.WriteString(receipts)
	var word [64]byte
	for b.Loop() {
		for _, receipt := range must(s.parse()).GetArray() {
			for _, name := range [...]string{"transactionHash", "blockHash", "from", "status", "gasUsed", "effectiveGasPrice"} {
				_, _ = hex.Decode(word[:], receipt.GetStringBytes(name)[2:])
			}
		}
	}
}
