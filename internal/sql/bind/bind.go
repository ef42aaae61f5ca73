// Package bind resolves the names and types of a query as PostgreSQL 15 does, and makes its tree.
package bind

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/sql/simplify"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

const (
	// maxSteps bounds the size of a tree. Some constructs repeat an operand, so a short text can ask for a huge one.
	maxSteps = 300_000
	// stepBytes is about what each becomes: a part of the tree, that of its simpler form, and the code that computes it.
	stepBytes = 4 * tree.PartBytes
	// maxColumns bounds a select list, as in PostgreSQL, and each other list that is searched for equal expressions.
	maxColumns = 1664
	// maxTables bounds the items in all of a statement's FROM clauses.
	maxTables = 1000
)

// Codes that only binding raises.
const (
	ambiguousAlias         value.Code = "42P09"
	duplicateAlias         value.Code = "42712"
	duplicateColumn        value.Code = "42701"
	indeterminateDatatype  value.Code = "42P18"
	invalidColumnReference value.Code = "42P10"
	tooManyColumns         value.Code = "54011"
	windowingError         value.Code = "42P20"
	wrongObjectType        value.Code = "42809"
)

// Describe finds a query's columns and its parameters' types. A type that is not given, or is Unknown, is inferred. The tree cannot run.
func Describe(ctx context.Context, q *syntax.Select, catalog tree.Catalog, settings *value.Settings, types []value.Type) (bound tree.Query, err error) {
	defer func() {
		switch thrown := recover().(type) {
		case nil:
		case failure:
			err = thrown.err
		default:
			panic(thrown)
		}
	}()
	b := &binder{ctx: ctx, catalog: catalog, settings: settings, params: slices.Clone(types), subqueryNames: map[*syntax.Select]string{}}
	r := b.resolved(b.query(q, nil))
	if i := slices.IndexFunc(b.params, isUnknown); i >= 0 {
		fail(indeterminateDatatype, "could not determine data type of parameter $%d", i+1)
	}
	bound = tree.Query{Root: &tree.With{Queries: b.with, Input: r.node}, Params: b.params}
	for i, t := range r.node.Types() {
		bound.Columns = append(bound.Columns, value.Column{Name: r.names[i], Type: t})
	}
	return bound, nil
}

// Bind makes a simplified tree that can run. The values are of the types that Describe found.
func Bind(ctx context.Context, q *syntax.Select, catalog tree.Catalog, settings *value.Settings, types []value.Type, values []value.Value) (tree.Query, error) {
	bound, err := Describe(ctx, q, catalog, settings, types)
	if err != nil {
		return bound, err
	}
	if len(values) < len(bound.Params) {
		return bound, value.Errorf(value.UndefinedParameter, "there is no parameter $%d", len(values)+1)
	}
	bound.Root, err = simplify.Tree(ctx, bound.Root, settings, values)
	return bound, err
}

// binder has what the queries of one statement share. It fails by panicking with a failure, which Describe recovers.
type binder struct {
	ctx      context.Context
	catalog  tree.Catalog
	settings *value.Settings
	params   []value.Type
	with     []tree.Node
	// subqueryNames has the name of the one column of each subquery so far.
	subqueryNames map[*syntax.Select]string

	slots, steps, tables int
}

type failure struct{ err error }

func fail(code value.Code, format string, args ...any) { failAt(0, code, format, args...) }

func failAt(position int, code value.Code, format string, args ...any) {
	panic(failure{&value.Error{Code: code, Message: fmt.Sprintf(format, args...), Position: position}})
}

func refuse(format string, args ...any) { check(value.Unsupported(format, args...)) }

func check(err error) { checkAt(0, err) }

func checkAt(position int, err error) {
	if e := (*value.Error)(nil); position > 0 && errors.As(err, &e) {
		placed := *e
		placed.Position = position
		err = &placed
	}
	if err != nil {
		panic(failure{err})
	}
}

// step counts some more parts of the tree.
func (b *binder) step(n int) { b.stepBy(n, stepBytes) }

func (b *binder) stepBy(n, bytesEach int) {
	if b.steps += n; b.steps > maxSteps {
		fail(value.StatementTooComplex, "the statement is too complex")
	}
	check(b.ctx.Err())
	check(b.settings.Take(n * bytesEach))
}

func checkWidth(n int) {
	if n > maxColumns {
		fail(tooManyColumns, "a list may have at most %d entries", maxColumns)
	}
}

func isUnknown(t value.Type) bool { return t == value.Unknown || t == 0 }

func columnsOf(n tree.Node) []tree.Expr {
	types := n.Types()
	columns := make([]tree.Expr, len(types))
	for i, t := range types {
		columns[i] = &tree.Column{Index: i, Of: t}
	}
	return columns
}

func oneEmptyRow() tree.Node { return &tree.Values{Rows: [][]tree.Expr{nil}} }
