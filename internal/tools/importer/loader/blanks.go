package loader

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

func hasHeading(m *mapping.Mapping, heading string) bool {
	return slices.ContainsFunc(m.Columns, func(c mapping.Column) bool { return c.Heading == heading })
}

// isFromInflux reports whether a table has the columns of InfluxDB's CSV.
func isFromInflux(m *mapping.Mapping) bool {
	return hasHeading(m, "_time") && (hasHeading(m, "table") || hasHeading(m, "_field")) || m.With(mapping.Labels) != nil
}

// isFromDatabase reports whether a table has the columns of InfluxDB's CSV or of an export, whose labels may differ in blanks alone.
func isFromDatabase(m *mapping.Mapping) bool {
	return isFromInflux(m) || hasHeading(m, "time") && hasHeading(m, "value") &&
		slices.ContainsFunc(m.Columns, func(c mapping.Column) bool { return c.Role == mapping.Name && c.Heading == "name" })
}

// blankWatch finds a tag of InfluxDB with blanks that the file does not show to be padding. Another file may have a device without them.
type blankWatch struct {
	*table
	fromInflux   bool
	padded       bool // some time or number is
	bare, quoted parse.Example
}

func (w *blankWatch) observe(r *timed) {
	if !w.fromInflux && !r.IsDeclared() {
		return
	}
	w.padded = w.padded || r.padded || w.IsPadded(r.Row, w.Time.Parts)
	for _, c := range w.naming {
		if w.Columns[c].Verbatim != nil || r.Verbatim(c) == r.Cell(c) {
			continue
		}
		first := &w.bare
		if r.HasQuotedBlanks(c) {
			first = &w.quoted
		}
		if first.Line == 0 {
			first.KeepFirst(r.Line, fmt.Sprintf("%.60q in %q", r.Verbatim(c), w.NameOf(c)))
		}
	}
}

func (w *blankWatch) check() error {
	odd := w.quoted
	if odd.Line == 0 && !w.padded && !slices.ContainsFunc(w.above, w.isPaddedHeadings) {
		odd = w.bare
	}
	if odd.Line == 0 {
		return nil
	}
	return fmt.Errorf(`%s %d: the blanks of %s may be padding, or tell its device from another: pass --print-mapping, give the column `+
		`"verbatim": true to keep them or false to trim them, and pass it to --mapping`, w.file.Unit, odd.Line, odd.Text)
}

func (w *blankWatch) isPaddedHeadings(r reader.Row) bool {
	return r.Line == w.HeadingLine && slices.ContainsFunc(slices.Concat(w.naming, w.stored, w.Time.Parts.Columns()), r.HasBlanks)
}

// checkBlanks fails at a row that is of an earlier one's series only because its cells are trimmed, or folded as those of a sheet are.
func (c *checker) checkBlanks(r *timed) error {
	const unspelled = "\xff" // until a row spells the cell out
	spelling := (*reader.Row).Verbatim
	switch {
	case c.fromDatabase, r.IsDeclared():
	case c.Format == reader.Workbook:
		spelling = (*reader.Row).Unfolded
	default:
		return nil
	}
	first, seen := c.spellings[string(r.key)]
	if !seen {
		first = slices.Repeat([]string{unspelled}, len(c.naming))
		c.spellings[string(r.key)] = first
	}
	for i, column := range c.naming {
		switch cell := spelling(r.Row, column); {
		case c.Columns[column].Verbatim != nil && !*c.Columns[column].Verbatim:
		case r.IsFilledIn(column) && (r.padded || c.Columns[column].Empty == mapping.TagAbove):
		case first[i] == unspelled:
			first[i] = strings.Clone(cell)
		case cell != first[i] && (c.Columns[column].Empty != mapping.TagAbove || c.Format == reader.Workbook):
			return fmt.Errorf(`%.60q in %q differs only in blanks from %.60q: spell them alike, or if they are two devices, pass --print-mapping `+
				`and --skip-tag-check, give the column "verbatim": true in that, and pass it to --mapping`, cell, c.NameOf(column), first[i])
		}
	}
	return nil
}
