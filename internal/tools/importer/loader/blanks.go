package loader

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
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

// checkBlanks fails at a row that is of an earlier one's series only because its cells are trimmed.
func (c *checker) checkBlanks(r *timed) error {
	if !c.fromDatabase && !r.IsDeclared() {
		return nil
	}
	first, seen := c.spellings[string(r.key)]
	for i, column := range c.naming {
		if cell := r.Verbatim(column); !seen {
			first = append(first, strings.Clone(cell))
		} else if cell != first[i] && c.Columns[column].Empty != mapping.TagAbove {
			return fmt.Errorf(`%.60q in %q differs only in blanks from %.60q: spell them alike, or if they are two devices, pass --print-mapping `+
				`and --skip-tag-check, give the column "verbatim": true in that, and pass it to --mapping`, cell, c.NameOf(column), first[i])
		}
	}
	if !seen {
		c.spellings[string(r.key)] = first
	}
	return nil
}
