package sqltest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/shardline/shardline/internal/sql/bind"
	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// Statement is a query, and how its answers are compared.
type Statement struct {
	Text string
	Zone string // by default UTC
	// Memory is the budget with which Run runs it. The default is 256 MiB.
	Memory int64
	// Ordered says that the statement decides the order of its rows.
	Ordered bool
	// Loose says that it may pick among equal numbers, such as 0 and -0, or 1.0 and 1.00.
	Loose bool
	// Rounded says that its floats depend on the order of the rows, or on the C library, in their last digits.
	Rounded bool
}

func (s Statement) String() string {
	return fmt.Sprintf("SET timezone = '%s'; %s", cmp.Or(s.Zone, "UTC"), s.Text)
}

// Null stands for NULL in an Answer.
const Null = "\x00NULL"

// Answer has a statement's rows as text, or its error.
type Answer struct {
	Columns []value.Column
	Rows    [][]string
	Err     error
}

// Code is the SQLSTATE of the error, or empty without one.
func (a Answer) Code() value.Code {
	var ours *value.Error
	var sent *pgconn.PgError
	switch {
	case a.Err == nil:
		return ""
	case errors.As(a.Err, &ours):
		return ours.Code
	case errors.As(a.Err, &sent):
		return value.Code(sent.Code)
	}
	return value.InternalError
}

// Refused reports whether the statement is not supported.
func (a Answer) Refused() bool { return a.Code() == value.FeatureNotSupported }

// Ask runs a statement on PostgreSQL, or on anything else that speaks its protocol.
func Ask(ctx context.Context, conn *pgconn.PgConn, s Statement) Answer {
	if zone := cmp.Or(s.Zone, "UTC"); conn.ParameterStatus("TimeZone") != zone {
		if err := conn.Exec(ctx, "SET timezone = "+quote(zone)).Close(); err != nil {
			return Answer{Err: err}
		}
	}
	var a Answer
	result := conn.ExecParams(ctx, s.Text, nil, nil, nil, nil)
	for _, f := range result.FieldDescriptions() {
		a.Columns = append(a.Columns, value.Column{Name: f.Name, Type: value.Type(f.DataTypeOID)})
	}
	for result.NextRow() {
		row := make([]string, len(a.Columns))
		for i, text := range result.Values() {
			if row[i] = string(text); text == nil {
				row[i] = Null
			}
		}
		a.Rows = append(a.Rows, row)
	}
	_, a.Err = result.Close()
	return a
}

// Rewrite changes a tree before it runs.
type Rewrite func(context.Context, tree.Node, *value.Settings) (tree.Node, error)

// Run runs a statement in this process, after any rewrites. It fails if the statement keeps some of its memory.
func Run(ctx context.Context, catalog tree.Catalog, s Statement, rewrites ...Rewrite) (a Answer) {
	zone, err := time.LoadLocation(s.Zone)
	if err != nil {
		return Answer{Err: err}
	}
	settings, budget := &value.Settings{Zone: zone, Now: time.Now().UnixMicro()}, exec.NewBudget(cmp.Or(s.Memory, 256<<20))
	plan := &value.Account{Of: budget}
	settings.Memory, settings.Interrupt = plan, ctx.Err
	query, err := Bind(ctx, catalog, s.Text, settings)
	for i := 0; i < len(rewrites) && err == nil; i++ {
		query.Root, err = rewrites[i](ctx, query.Root, settings)
	}
	if err != nil {
		return Answer{Err: err}
	}
	exec.Explain(query.Root, settings) // which must not fail on any tree
	rows, err := exec.Run(ctx, query.Root, settings, budget)
	if err != nil {
		return Answer{Err: err}
	}
	a = read(ctx, rows, query.Columns, settings)
	rows.Close()
	if plan.Close(); budget.Used() != 0 {
		a.Err = fmt.Errorf("the statement kept %d bytes of the budget", budget.Used())
	}
	return a
}

// Parse parses one query.
func Parse(text string) (*syntax.Select, error) {
	commands, err := syntax.Parse(text)
	if err != nil {
		return nil, err
	}
	if len(commands) == 1 {
		switch c := commands[0].(type) {
		case *syntax.Refused:
			return nil, c.Err
		case *syntax.Select:
			return c, nil
		}
	}
	return nil, value.Unsupported("anything but one query")
}

// Bind parses and binds one query that has no parameters.
func Bind(ctx context.Context, catalog tree.Catalog, text string, settings *value.Settings) (tree.Query, error) {
	q, err := Parse(text)
	if err != nil {
		return tree.Query{}, err
	}
	return bind.Bind(ctx, q, catalog, settings, nil, nil)
}

func read(ctx context.Context, rows tree.Rows, columns []value.Column, settings *value.Settings) Answer {
	for a := (Answer{Columns: columns}); ; {
		batch, err := rows.Next(ctx)
		if errors.Is(err, tree.ErrEnd) {
			return a
		} else if err != nil {
			return Answer{Err: err}
		}
		for _, values := range batch {
			row := make([]string, len(values))
			for i, v := range values {
				if row[i] = Null; !v.IsNull() {
					row[i] = value.Format(columns[i].Type, v, settings)
				}
			}
			a.Rows = append(a.Rows, row)
		}
	}
}

// Differ says how an answer departs from PostgreSQL's, or returns nil. A refusal never does.
// Of several errors in one statement either may come first, so any of the same class will do.
func Differ(s Statement, want, got Answer) error {
	switch {
	case got.Refused(), want.Err != nil && got.Err != nil && want.Code()[:2] == got.Code()[:2]:
		return nil
	case want.Err != nil || got.Err != nil:
		return fmt.Errorf("%s\n got the error %v\nwant the error %v", s, got.Err, want.Err)
	case !slices.Equal(want.Columns, got.Columns):
		return fmt.Errorf("%s\n got the columns %v\nwant the columns %v", s, got.Columns, want.Columns)
	case len(want.Rows) != len(got.Rows):
		return fmt.Errorf("%s\n got %d rows: %.300s\nwant %d rows: %.300s", s, len(got.Rows), fmt.Sprintf("%q", got.Rows), len(want.Rows), fmt.Sprintf("%q", want.Rows))
	}
	wantRows, gotRows := s.comparable(want), s.comparable(got)
	for i, row := range wantRows {
		for k, text := range row {
			if gotRows[i][k] != text && (!s.Rounded || want.Columns[k].Type != value.Float8 || !near(gotRows[i][k], text)) {
				return fmt.Errorf("%s\nin row %d and column %d\n got %q\nwant %q", s, i+1, k+1, gotRows[i], row)
			}
		}
	}
	return nil
}

func (s Statement) comparable(a Answer) [][]string {
	rows := slices.Clone(a.Rows)
	for i := 0; i < len(rows) && s.Loose; i++ {
		rows[i] = slices.Clone(rows[i])
		for k, text := range rows[i] {
			if t := a.Columns[k].Type; t == value.Numeric && strings.Contains(text, ".") {
				rows[i][k] = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
			} else if t == value.Float8 && text == "-0" {
				rows[i][k] = "0"
			}
		}
	}
	if !s.Ordered {
		slices.SortFunc(rows, slices.Compare)
	}
	return rows
}

func near(a, b string) bool {
	x, xErr := strconv.ParseFloat(a, 64)
	y, yErr := strconv.ParseFloat(b, 64)
	return xErr == nil && yErr == nil && math.Abs(x-y) <= 1e-12*max(math.Abs(x), math.Abs(y))
}
