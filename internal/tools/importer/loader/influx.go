package loader

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// checkConstant fails at an annotation that adds a column, unless all series get that label anyway.
func (t *table) checkConstant(r *reader.Row) error {
	switch label, value, adds := r.Constant(); {
	case adds && label == "":
		return fmt.Errorf("%s %d adds a column that import cannot work out: give each row that cell instead", t.file.Unit, r.Line)
	case adds && t.labels[label] != value:
		return fmt.Errorf("%s %d says that %q is %.60q, but the file's top, a flag or the mapping gives every series %.60q: "+
			"import each table from a file of its own, with its own labels", t.file.Unit, r.Line, label, value, t.labels[label])
	}
	return nil
}

// checkNoFailure fails at the headings under which InfluxDB 1 or 2 says why it has broken off an answer.
func (t *table) checkNoFailure(r *reader.Row) error {
	if filled := r.Filled(); slices.Equal(filled, []string{"error", "reference"}) || t.quoting == flat.Harmful && slices.Equal(filled, []string{"error"}) {
		return fmt.Errorf("%s %d starts InfluxDB's report of an error, so the answer is not whole: run its query again", t.file.Unit, r.Line)
	}
	return nil
}

// checkDeclared holds a row of data against the first, from whose table the columns have their roles.
func (c *checker) checkDeclared(r *reader.Row) error {
	if c.first.Line == 0 {
		c.first = r.Clone()
	}
	if !r.IsDeclared() {
		return nil
	}
	for i, column := range c.Columns {
		was, is := c.first.Declared(i), r.Declared(i)
		stored := column.Role == mapping.Value || column.Role == mapping.Text
		if stored && is.Names() && !was.Names() || is.IsIgnored() != was.IsIgnored() {
			return fmt.Errorf("its table declares %q as another thing than the first does: import each table from a file of its own", c.NameOf(i))
		}
	}
	return c.Time.CheckDeclared(r)
}

// checkAddedQuotes fails at a cell that reads one way if InfluxDB wrote the CSV, and another if a node did.
func (t *table) checkAddedQuotes(r *reader.Row) error {
	if t.quoting != flat.Harmful {
		return nil
	}
	for c, column := range t.Columns {
		if column.Role != mapping.Skip && column.Quotes == "" && (t.quoting.Added(r.Cell(c)) || t.quoting.Added(t.NameOf(c))) {
			return mapping.QuotesDoubt(t.NameOf(c))
		}
	}
	return nil
}
