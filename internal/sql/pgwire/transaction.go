package pgwire

import (
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/value"
)

// The statuses of ReadyForQuery.
const (
	outsideBlock = 'I'
	inBlock      = 'T'
	failedBlock  = 'E'
)

const maxSavepoints = 1000

// transaction has no data to change, so it governs only parameters, portals and now().
// Outside a block, one lasts to the end of a simple query, or to a Sync.
type transaction struct {
	status byte
	began  int64 // or 0 until it is first wanted
	settings
	before     parameters
	savepoints []savepoint
	opened     int // portals, over the connection's life
	openedOld  int // those before the transaction
}

// settings are the parameters in force, and those that will be after a commit. SET LOCAL makes them differ.
type settings struct{ current, lasting parameters }

type savepoint struct {
	name string
	settings
	opened int
}

func (t *transaction) reset(p parameters) {
	*t = transaction{status: outsideBlock, settings: settings{p, p}, before: p, opened: t.opened, openedOld: t.opened}
}

func (t *transaction) now() int64 {
	if t.began == 0 {
		t.began = time.Now().UnixMicro()
	}
	return t.began
}

func (c *conn) commit() {
	c.closePortals(func(p *portal) bool { return !p.hold })
	c.reset(c.lasting)
}

func (c *conn) rollBack() {
	c.closePortals(func(p *portal) bool { return !p.hold || p.number > c.openedOld })
	c.reset(c.before)
}

// fail tells the client of a statement's error.
func (c *conn) fail(err error) {
	c.send(response("ERROR", err))
	if c.status == outsideBlock {
		c.rollBack()
	} else {
		c.status = failedBlock
	}
}

// allow refuses all in a failed block but the ways out of it.
func (c *conn) allow(command syntax.Command) error {
	switch command.(type) {
	case nil, *syntax.Commit, *syntax.Rollback:
	default:
		if c.status == failedBlock {
			return value.Errorf(value.InFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
		}
	}
	return nil
}

func (c *conn) needBlock(what string) error {
	if c.status == outsideBlock {
		return value.Errorf(value.NoActiveTransaction, "%s can only be used in transaction blocks", what)
	}
	return nil
}

// checkIsolation refuses the levels at which a transaction's statements share a snapshot.
func checkIsolation(level string) error {
	if level != "" && level != readCommitted && level != "read uncommitted" {
		return value.Unsupported("the isolation level %s", level)
	}
	return nil
}

func (c *conn) begin(command *syntax.Begin) error {
	if err := checkIsolation(command.Isolation); err != nil {
		return err
	}
	if c.status == inBlock {
		c.warn(value.ActiveTransaction, "there is already a transaction in progress")
	}
	c.status = inBlock
	c.now()
	return nil
}

// endBlock returns the tag for what it did.
func (c *conn) endBlock(commit bool) string {
	if c.status == outsideBlock {
		c.warn(value.NoActiveTransaction, "there is no transaction in progress")
	}
	if commit && c.status != failedBlock {
		c.commit()
		return "COMMIT"
	}
	c.rollBack()
	return "ROLLBACK"
}

func (c *conn) addSavepoint(name string) error {
	if err := c.needBlock("SAVEPOINT"); err != nil {
		return err
	}
	if len(c.savepoints) == maxSavepoints {
		return value.Errorf(value.ProgramLimitExceeded, "a transaction may have %d savepoints", maxSavepoints)
	}
	c.savepoints = append(c.savepoints, savepoint{strings.Clone(name), c.settings, c.opened})
	return nil
}

// findSavepoint returns the place of the latest of that name.
func (c *conn) findSavepoint(name, what string) (int, error) {
	if err := c.needBlock(what); err != nil {
		return 0, err
	}
	for i, s := range slices.Backward(c.savepoints) {
		if s.name == name {
			return i, nil
		}
	}
	return 0, value.Errorf(value.InvalidSavepoint, "savepoint %q does not exist", name)
}

func (c *conn) release(name string) error {
	i, err := c.findSavepoint(name, "RELEASE SAVEPOINT")
	if err == nil {
		c.savepoints = c.savepoints[:i]
	}
	return err
}

func (c *conn) rollBackTo(name string) error {
	i, err := c.findSavepoint(name, "ROLLBACK TO SAVEPOINT")
	if err == nil {
		s := c.savepoints[i]
		c.closePortals(func(p *portal) bool { return p.number > s.opened })
		c.savepoints, c.settings, c.status = c.savepoints[:i+1], s.settings, inBlock
	}
	return err
}

func (c *conn) set(command *syntax.Set) error {
	if command.Name == "" {
		c.settings = settings{c.defaults, c.defaults}
		return nil
	}
	text, err := c.defaults.show(command.Name)
	if err != nil {
		return err
	}
	if len(command.Values) > 0 {
		text = strings.Join(command.Values, ", ")
	}
	text = strings.Clone(text) // or it would keep the whole statement in memory
	if c.current, err = c.current.with(command.Name, text); err == nil && !command.Local {
		c.lasting, err = c.lasting.with(command.Name, text)
	}
	return err
}
