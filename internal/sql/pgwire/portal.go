package pgwire

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/bind"
	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/pushdown"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// portalBytes stands for the stacks and small buffers of a running query.
const portalBytes = 128 << 10

// portal is a statement with its parameters, and how far it has been read. A cursor is one too.
type portal struct {
	command syntax.Command
	columns []value.Column // nil if it has no result
	formats []int16        // nil for text
	number  int            // in the order of opening
	hold    bool           // it outlasts its transaction
	bytes   int
	result  *result // nil if it has no query, or DECLARE has taken that
}

// result is the rows of a query, which runs as they are read.
type result struct {
	query    tree.Query
	settings *value.Settings
	budget   *exec.Budget
	plan     value.Account
	snapshot Snapshot
	ctx      context.Context
	stop     context.CancelCauseFunc
	usedAt   time.Time
	// The cluster has accepted the token since then, if the query has read anything of it.
	checkedAt time.Time

	rows   tree.Rows
	unread [][]value.Value
	end    error // tree.ErrEnd, or why there are no more rows
}

// next returns up to so many rows, which last until the next call; or tree.ErrEnd.
func (r *result) next(most int64) (rows [][]value.Value, err error) {
	for len(r.unread) == 0 && r.end == nil {
		if err = r.ctx.Err(); err == nil && r.rows == nil {
			r.rows, err = exec.Run(r.ctx, r.query.Root, r.settings, r.budget)
		}
		if err == nil {
			r.unread, err = r.rows.Next(r.ctx)
		}
		if err != nil {
			r.finish(err)
		}
	}
	n := int(min(most, int64(len(r.unread))))
	rows, r.unread, r.usedAt = r.unread[:n], r.unread[n:], time.Now()
	return rows, r.end
}

// finish gives back all that the result holds. Reading it then gives that error.
func (r *result) finish(why error) {
	if r.end != nil {
		return
	}
	if r.end, r.unread = why, nil; !errors.Is(why, tree.ErrEnd) && r.ctx.Err() != nil {
		r.end = context.Cause(r.ctx)
	}
	r.stop(r.end)
	if r.rows != nil {
		r.rows.Close()
	}
	r.query.Root, r.rows = nil, nil
	r.plan.Close()
	r.snapshot.Close()
}

var errPortalClosed = value.Errorf(value.InvalidCursorName, "the portal is closed")

// openPortal binds a statement. The unnamed portal replaces the last one.
func (c *conn) openPortal(s *statement, m *pgproto3.Bind) (*portal, error) {
	name := m.DestinationPortal
	if name != "" && c.portals[name] != nil {
		return nil, value.Errorf(value.DuplicateCursor, "cursor %q already exists", name)
	}
	c.closePortal(name)
	if err := c.check(s.command); err != nil {
		return nil, err
	}
	p := &portal{command: s.command, bytes: portalBytes + len(name)}
	_, isCursor := s.command.(*syntax.Declare)
	if isCursor {
		defer c.budget.ForCursor()()
	}
	var columns []value.Column
	if query := queryOf(s.command); query != nil {
		var err error
		if p.result, err = c.bindQuery(query, s, m); err != nil {
			return nil, err
		}
		columns = p.result.query.Columns
	} else if name == "" {
		p.bytes = 0 // ROLLBACK and CLOSE must work when the memory is spent
	}
	if isCursor || name != "" { // it may outlast its statement
		p.bytes += s.bytes
	}
	p.columns = c.columnsOf(s.command, columns)
	return p, c.addPortal(name, p)
}

func (c *conn) bindQuery(query *syntax.Select, s *statement, m *pgproto3.Bind) (*result, error) {
	r := &result{budget: c.budget, plan: value.Account{Of: c.budget}, snapshot: c.snapshot(), usedAt: time.Now(), checkedAt: time.Now()}
	r.ctx, r.stop = context.WithCancelCause(c.ctx)
	err := c.stoppably(r.ctx, r.stop, func() error {
		if _, isCursor := s.command.(*syntax.Declare); isCursor { // a table function would wait for the first FETCH
			if err := r.snapshot.Take(r.ctx); err != nil {
				return err
			}
		}
		var names tree.Catalog
		names, r.settings = c.catalogOver(r.ctx, r.snapshot, &r.plan)
		for _, param := range m.Parameters {
			if err := r.plan.Take(parsedShare * len(param)); err != nil {
				return err
			}
		}
		values, err := parseParams(s.params, m, r.settings)
		if err != nil {
			return err
		}
		if r.query, err = bind.Bind(r.ctx, query, names, r.settings, s.params, values); err != nil {
			return err
		}
		if s.columns != nil && !slices.Equal(s.columns, r.query.Columns) {
			return errResultChanged
		}
		r.query.Root, err = pushdown.Rewrite(r.ctx, r.query.Root, r.settings, r.budget)
		return err
	})
	if err != nil {
		r.finish(err)
		return nil, err
	}
	return r, nil
}

func (c *conn) addPortal(name string, p *portal) error {
	if err := c.budget.Take(p.bytes); err != nil {
		if p.result != nil {
			p.result.finish(err)
		}
		return err
	}
	c.opened++
	c.portals[name], p.number = p, c.opened
	return nil
}

func (c *conn) portalNamed(name string) (*portal, error) {
	if p := c.portals[name]; p != nil {
		return p, nil
	}
	return nil, value.Errorf(value.InvalidCursorName, "cursor %q does not exist", name)
}

func (c *conn) closePortal(name string) {
	p := c.portals[name]
	if p == nil {
		return
	}
	if p.result != nil {
		p.result.finish(errPortalClosed)
	}
	c.budget.Give(p.bytes)
	delete(c.portals, name)
}

func (c *conn) closePortals(which func(*portal) bool) {
	for name, p := range c.portals {
		if which(p) {
			c.closePortal(name)
		}
	}
}

// expirePortals ends the results that have gone unread for too long. It returns when to call it again, or nil.
func (c *conn) expirePortals() <-chan time.Time {
	soonest, waiting := c.server.Idle, false
	for _, p := range c.portals {
		if r := p.result; r != nil && r.end == nil {
			if left := c.server.Idle - time.Since(r.usedAt); left > 0 {
				soonest, waiting = min(soonest, left), true
			} else {
				r.finish(value.Errorf(value.SnapshotTooOld, "the result was given up, as it went unread for %v", c.server.Idle))
			}
		}
	}
	if !waiting {
		return nil
	}
	return time.After(soonest)
}

// checkToken comes before any rows are given out, since they may have been read long ago. The token must have been good after
// the client asked for them, and lately.
func (c *conn) checkToken(r *result) error {
	const lately = time.Second
	now := time.Now()
	if !r.checkedAt.Before(c.arrivedAt) && now.Sub(r.checkedAt) < lately {
		return nil
	}
	r.checkedAt = now
	return r.snapshot.CheckToken(r.ctx)
}

// read passes up to so many of a result's rows to use, and returns how many.
func (c *conn) read(r *result, most int64, use func(row []value.Value) error) (count int64, _ error) {
	if most < math.MaxInt64 {
		defer c.budget.ForCursor()()
	}
	err := c.stoppably(r.ctx, r.stop, func() error {
		for count < most {
			rows, err := r.next(most - count)
			if errors.Is(err, tree.ErrEnd) {
				return nil
			}
			if err == nil {
				err = c.checkToken(r)
			}
			for i := 0; i < len(rows) && err == nil; i++ {
				err = c.useRow(r, rows[i], use)
			}
			if err != nil {
				r.finish(err)
				return err
			}
			count += int64(len(rows))
		}
		return nil
	})
	return count, err
}

// useRow counts a long row while it is being sent. One text may be all of its values, and so far larger there than in the query.
func (c *conn) useRow(r *result, row []value.Value, use func([]value.Value) error) error {
	const encodedShare, longest = 4, 256 << 20 // with escapes, in a buffer that grows
	bytes := 0
	for i := range row {
		bytes += row[i].Bytes()
	}
	if bytes > longest {
		return value.Errorf(value.ProgramLimitExceeded, "a row may have %d MiB", longest>>20)
	} else if bytes > flushBytes {
		if err := r.settings.Take(encodedShare * bytes); err != nil {
			return err
		}
		defer r.settings.Give(encodedShare * bytes)
	}
	if err := use(row); err != nil {
		return err
	}
	return c.flushIfFull()
}
