// Package tables prints the API's replies for people at a terminal.
//
// Keys, revert reasons and error details are written by strangers, so every cell is escaped: none
// can move the cursor, break a column or forge a line.
package tables

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/kestrel-perps/kestrel/client"
)

// Escape returns text as it is if it is all printable, and otherwise quoted.
func Escape(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(c rune) bool { return !unicode.IsPrint(c) }) {
		return text
	}
	return strconv.Quote(text)
}

// table aligns rows. An empty row separates one table from the next.
type table struct{ *tabwriter.Writer }

func write(w io.Writer, fill func(table)) error {
	t := table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	fill(t)
	return t.Flush()
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		if texts[i] = Escape(text(cell)); texts[i] == "" {
			texts[i] = "-"
		}
	}
	_, _ = fmt.Fprintln(t, strings.Join(texts, "\t")) // Flush meets a broken output too.
}

func (t table) header(names string) { _, _ = fmt.Fprintln(t, strings.ReplaceAll(names, " ", "\t")) }

// field prints a labelled value, unless it is empty.
func (t table) field(label string, value any) {
	if text(value) != "" {
		t.row(label, value)
	}
}

func text(cell any) string {
	switch value := cell.(type) {
	case time.Time:
		if value.IsZero() {
			return ""
		}
		return value.Format("2006-01-02T15:04:05.000Z07:00")
	case *client.Failure:
		if value == nil {
			return ""
		}
		return strings.TrimSuffix(value.Reason+": "+value.Detail, ": ")
	case *client.Change:
		if value == nil {
			return ""
		}
		return fmt.Sprintf("by %s at %s", value.By, text(value.At))
	}
	return fmt.Sprint(cell)
}
