package pgwire

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/bind"
	"github.com/shardline/shardline/internal/sql/catalog"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/value"
)

// statement is a command with the types of its parameters. Its query is bound anew for each run.
type statement struct {
	command syntax.Command // nil for an empty query
	params  []value.Type
	columns []value.Column // of its query, if it was prepared
	bytes   int            // that it keeps in memory
}

// parsedShare is about how many times larger text becomes when it is parsed.
const parsedShare = 32

// statementBytes is about the size of a parsed statement.
func statementBytes(m *pgproto3.Parse) int {
	return 1<<10 + len(m.Name) + parsedShare*len(m.Query) + 4*len(m.ParameterOIDs)
}

// queryOf returns the query in a command, or nil.
func queryOf(command syntax.Command) *syntax.Select {
	switch c := command.(type) {
	case *syntax.Select:
		return c
	case *syntax.Explain:
		return c.Query
	case *syntax.Declare:
		return c.Query
	case *syntax.Copy:
		return c.Query
	}
	return nil
}

// columnsOf returns those of a command's result, given those of its query. They are nil if it has no result.
func (c *conn) columnsOf(command syntax.Command, ofQuery []value.Column) []value.Column {
	switch m := command.(type) {
	case *syntax.Select:
		return append([]value.Column{}, ofQuery...)
	case *syntax.Explain:
		return textColumns("QUERY PLAN")
	case *syntax.Show:
		if strings.EqualFold(m.Name, "all") {
			return textColumns("name", "setting", "description")
		}
		name, _ := spelled(m.Name)
		return textColumns(name)
	case *syntax.Fetch:
		if cursor := c.portals[m.Name]; cursor != nil && !m.Move {
			return cursor.columns
		}
	}
	return nil
}

func textColumns(names ...string) (columns []value.Column) {
	for _, name := range names {
		columns = append(columns, value.Column{Name: name, Type: value.Text})
	}
	return columns
}

// check refuses a command that cannot run, before its result is described.
func (c *conn) check(command syntax.Command) error {
	if err := c.allow(command); err != nil {
		return err
	}
	switch m := command.(type) {
	case *syntax.Refused:
		return m.Err
	case *syntax.Show:
		if !strings.EqualFold(m.Name, "all") {
			_, err := spelled(m.Name)
			return err
		}
	}
	return nil
}

// prepare finds a statement's types, and keeps it under a name.
func (c *conn) prepare(name string, s *statement) error {
	if err := c.check(s.command); err != nil {
		return err
	}
	if query := queryOf(s.command); query != nil {
		ctx, stop := context.WithCancelCause(c.ctx)
		defer stop(nil)
		c.spare = c.snapshot()
		err := c.stoppably(ctx, stop, func() error {
			plan := &value.Account{Of: c.budget}
			defer plan.Close()
			names, settings := c.catalogOver(ctx, c.spare, plan)
			described, err := bind.Describe(ctx, query, names, settings, s.params)
			s.params, s.columns = described.Params, append([]value.Column{}, described.Columns...)
			return err
		})
		if err != nil {
			return err
		}
	}
	if err := c.budget.Take(s.bytes); err != nil {
		return err
	}
	c.statements[name] = s
	return nil
}

// catalogOver returns all that a statement can name, and its settings.
func (c *conn) catalogOver(ctx context.Context, snapshot Snapshot, plan value.Memory) (*catalog.Catalog, *value.Settings) {
	settings := &value.Settings{Zone: c.current.zone, Now: c.now(), User: c.user, Database: c.database, Show: c.current.show}
	names := catalog.Over(ctx, snapshot, catalog.Session{ID: c.id, Settings: settings, Parameters: c.current.values})
	settings.Names, settings.Memory, settings.Interrupt = names, plan, ctx.Err
	return names, settings
}

func (c *conn) statementNamed(name string) (*statement, error) {
	if s := c.statements[name]; s != nil {
		return s, nil
	}
	return nil, value.Errorf(value.InvalidStatementName, "prepared statement %q does not exist", name)
}

func (c *conn) closeStatement(name string) {
	if s := c.statements[name]; s != nil {
		c.budget.Give(s.bytes)
		delete(c.statements, name)
	}
}
