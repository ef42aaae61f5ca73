package catalog

import (
	"context"
	_ "embed"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

//go:embed tables.txt
var tablesText string

var systemTables = sync.OnceValue(func() (all []relation) {
	for _, paragraph := range strings.Split(tablesText, "\n\n")[1:] {
		words := strings.Fields(paragraph)
		var r relation
		r.schema, r.name, _ = strings.Cut(words[0], ".")
		r.oid, _ = strconv.ParseInt(words[1], 10, 64) // a test reads them all
		for _, word := range words[2:] {
			name, typeName, _ := strings.Cut(word, ":")
			t, _ := value.TypeNamed(typeName)
			r.columns = append(r.columns, value.Column{Name: name, Type: t})
		}
		all = append(all, r)
	}
	return all
})

// row has strings, integers and booleans by their columns' names. In pg_catalog a column that it lacks is zero or false,
// unless its length varies. Any other is NULL.
type row map[string]any

// table is one of systemTables, with a statement's rows.
type table struct {
	relation
	catalog *Catalog
}

func (t *table) Columns() []value.Column { return t.columns }

func (t *table) Explain() string { return "catalogue" }

func (t *table) Scan(_ context.Context, columns []int) (tree.Rows, error) {
	return source.Stream(len(columns), func(out *source.Sink) error {
		var failed error
		err := t.catalog.rowsOf(t.name, func(r row) {
			var values []value.Value
			if failed == nil {
				values, failed = out.Add()
			}
			for i := range values {
				values[i] = t.cell(r, t.columns[columns[i]])
			}
		})
		if failed != nil {
			return failed
		}
		return err
	}), nil
}

func (t *table) cell(r row, column value.Column) value.Value {
	switch v := r[column.Name].(type) {
	case string:
		return value.NewText(v)
	case bool:
		return value.NewBool(v)
	case int:
		return value.NewInt(int64(v))
	case int64:
		return value.NewInt(v)
	case value.Type:
		return value.NewInt(int64(v))
	case float64:
		return value.NewFloat(v)
	case value.Value:
		return v
	case nil:
	default:
		panic(fmt.Sprintf("%s.%s is a %T", t.name, column.Name, v))
	}
	switch category := column.Type.Category(); {
	case t.schema != systemSchema:
	case column.Type == value.Char:
		return value.NewText("")
	case category == value.Numbers || category == value.Booleans || column.Type == value.XID:
		return value.NewInt(0) // the bits of a float too
	}
	return value.Null
}
