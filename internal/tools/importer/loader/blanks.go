package loader

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// isFromDatabase reports whether a table has the columns of InfluxDB's CSV or of an export, whose labels may differ in blanks alone.
func isFromDatabase(m *mapping.Mapping) bool {
	has := func(heading string) bool {
		return slices.ContainsFunc(m.Columns, func(c mapping.Column) bool { return c.Heading == heading })
	}
	return has("_time") && (has("table") || has("_field")) || slices.ContainsFunc(m.Columns, func(c mapping.Column) bool {
		return c.Role == mapping.Labels || c.Role == mapping.Name && c.Heading == "name" && has("time") && has("value")
	})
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
