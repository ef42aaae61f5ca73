package pgwire

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/value"
)

// execute runs a portal. A query stops after so many rows, and other commands send all of theirs.
func (c *conn) execute(p *portal, most int64) error {
	if err := c.allow(p.command); err != nil {
		return err
	}
	if p.command == nil {
		c.send(&pgproto3.EmptyQueryResponse{})
		return nil
	}
	if _, isQuery := p.command.(*syntax.Select); !isQuery {
		tag, err := c.run(p)
		p.command = &syntax.Refused{Err: value.Errorf("55000", "the portal has already run")}
		return c.complete(tag, err)
	}
	count, err := c.read(p.result, most, c.rowSender(p, p.result.settings))
	if err == nil && count == most {
		c.send(&pgproto3.PortalSuspended{})
		return nil
	}
	return c.complete(counted("SELECT", count), err)
}

func (c *conn) complete(tag string, err error) error {
	if err == nil {
		c.send(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
	}
	return err
}

func counted(tag string, rows int64) string { return tag + " " + strconv.FormatInt(rows, 10) }

// run returns the tag that names what it did.
func (c *conn) run(p *portal) (tag string, _ error) {
	switch m := p.command.(type) {
	case *syntax.Explain:
		return "EXPLAIN", c.explain(p, p.result)
	case *syntax.Copy:
		count, err := c.copyOut(p.result, m.Options)
		return counted("COPY", count), err
	case *syntax.Show:
		return "SHOW", c.sendTexts(p, c.shown(m.Name))
	case *syntax.Set:
		if len(m.Values) == 0 {
			return "RESET", c.set(m)
		}
		return "SET", c.set(m)
	case *syntax.SetTransaction:
		return "SET", checkIsolation(m.Isolation)
	case *syntax.Begin:
		return "BEGIN", c.begin(m)
	case *syntax.Commit:
		return c.endBlock(true), nil
	case *syntax.Rollback:
		if m.Savepoint != "" {
			return "ROLLBACK", c.rollBackTo(m.Savepoint)
		}
		return c.endBlock(false), nil
	case *syntax.Savepoint:
		return "SAVEPOINT", c.addSavepoint(m.Name)
	case *syntax.Release:
		return "RELEASE", c.release(m.Name)
	case *syntax.Declare:
		return "DECLARE CURSOR", c.declare(m, p)
	case *syntax.Fetch:
		return c.fetch(m, p)
	case *syntax.Close:
		return c.closeCursor(m.Name, p)
	case *syntax.Deallocate:
		return c.deallocate(m.Name)
	case *syntax.Discard:
		return "DISCARD " + strings.ToUpper(m.What), c.discard(m.What, p)
	case *syntax.Refused:
		return "", m.Err
	}
	return "", value.Unsupported("this command")
}

func (c *conn) explain(p *portal, r *result) error {
	if r.end != nil {
		return r.end
	}
	return c.stoppably(r.ctx, r.stop, func() error {
		var rows [][]string
		for _, line := range exec.Explain(r.query.Root, r.settings) {
			rows = append(rows, []string{line})
		}
		if err := r.ctx.Err(); err != nil {
			return err
		}
		return c.sendTexts(p, rows)
	})
}

func (c *conn) shown(name string) (rows [][]string) {
	if !strings.EqualFold(name, "all") {
		text, _ := c.current.show(name) // it has been checked
		return [][]string{{text}}
	}
	for _, name := range slices.Sorted(maps.Keys(c.current.values)) {
		rows = append(rows, []string{name, c.current.values[name], ""})
	}
	return rows
}

// declare moves the query of a DECLARE's portal to a cursor.
func (c *conn) declare(m *syntax.Declare, from *portal) error {
	if err := c.needBlock("DECLARE CURSOR"); err != nil && !m.Hold {
		return err
	}
	if c.portals[m.Name] != nil {
		return value.Errorf(value.DuplicateCursor, "cursor %q already exists", m.Name)
	}
	defer c.budget.ForCursor()()
	cursor := &portal{command: &syntax.Select{}, hold: m.Hold, bytes: from.bytes, result: from.result}
	cursor.columns, from.result = c.columnsOf(m.Query, cursor.result.query.Columns), nil
	if m.Binary {
		cursor.formats = slices.Repeat([]int16{pgproto3.BinaryFormat}, len(cursor.columns))
	}
	return c.addPortal(m.Name, cursor)
}

func (c *conn) fetch(m *syntax.Fetch, p *portal) (tag string, _ error) {
	cursor, err := c.portalNamed(m.Name)
	if err != nil {
		return "", err
	}
	if _, isQuery := cursor.command.(*syntax.Select); !isQuery || !m.Move && (p.columns == nil || !slices.Equal(p.columns, cursor.columns)) {
		return "", value.Unsupported("a FETCH from anything but the cursor that it was bound to")
	}
	tag, use := "FETCH", c.rowSender(p, cursor.result.settings)
	if m.Move {
		tag, use = "MOVE", func([]value.Value) error { return nil }
	}
	count, err := c.read(cursor.result, m.Count, use)
	return counted(tag, count), err
}

func (c *conn) closeCursor(name string, running *portal) (tag string, _ error) {
	if name == "" {
		c.closePortals(func(p *portal) bool { return p != running })
		return "CLOSE CURSOR ALL", nil
	}
	_, err := c.portalNamed(name)
	c.closePortal(name)
	return "CLOSE CURSOR", err
}

func (c *conn) deallocate(name string) (tag string, _ error) {
	if name == "" {
		for name := range c.statements {
			if name != "" {
				c.closeStatement(name)
			}
		}
		return "DEALLOCATE ALL", nil
	}
	_, err := c.statementNamed(name)
	c.closeStatement(name)
	return "DEALLOCATE", err
}

// discard has something to do only for all, since there are no plans, sequences or temporary tables.
func (c *conn) discard(what string, running *portal) error {
	if what != "all" {
		return nil
	}
	if c.status != outsideBlock {
		return value.Errorf(value.ActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	_, _ = c.closeCursor("", running) // these fail only for a name
	_, _ = c.deallocate("")
	c.reset(c.defaults)
	return nil
}
