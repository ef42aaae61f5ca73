package pgwire

import (
	"math"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/value"
)

// answerMessages returns once the client has left, or has broken the protocol.
func (c *conn) answerMessages() error {
	for skipping := false; ; {
		if err := c.flushIfFull(); err != nil {
			return err
		}
		message, err := c.receive()
		if err != nil {
			return err
		}
		switch message.(type) {
		case *pgproto3.Terminate:
			return nil
		case *pgproto3.Sync:
			skipping = false
			c.ready()
		default:
			if skipping {
				continue
			}
			if err = c.answer(message); err != nil {
				c.fail(err)
			}
			switch message.(type) {
			case *pgproto3.Query, *pgproto3.FunctionCall:
				c.ready()
			default:
				skipping = err != nil // until the next Sync
			}
		}
	}
}

func (c *conn) ready() {
	if c.status == outsideBlock {
		c.commit()
	}
	c.report()
	c.send(&pgproto3.ReadyForQuery{TxStatus: c.status})
}

func (c *conn) answer(message pgproto3.FrontendMessage) error {
	switch m := message.(type) {
	case *pgproto3.Query:
		defer forget(m)
		return c.query(m.String)
	case *pgproto3.Parse:
		defer forget(m)
		return c.parse(m)
	case *pgproto3.Bind:
		defer forget(m)
		return c.bind(m)
	case *pgproto3.Describe:
		return c.describe(m)
	case *pgproto3.Execute:
		p, err := c.portalNamed(m.Portal)
		if err != nil {
			return err
		}
		if rows := int32(m.MaxRows); rows > 0 {
			return c.execute(p, int64(rows))
		}
		return c.execute(p, math.MaxInt64)
	case *pgproto3.Close:
		if m.ObjectType == 'S' {
			c.closeStatement(m.Name)
		} else {
			c.closePortal(m.Name)
		}
		c.send(&pgproto3.CloseComplete{})
		return nil
	case *pgproto3.Flush:
		return c.flush()
	case *pgproto3.CopyData, *pgproto3.CopyDone, *pgproto3.CopyFail: // they may follow a COPY FROM that was refused
		return nil
	case *pgproto3.FunctionCall:
		return value.Unsupported("a fast-path function call")
	}
	return value.Errorf(value.ProtocolViolation, "unexpected message")
}

// forget empties a message that may be long, as the decoder keeps the last of each kind.
func forget[M any](message *M) { *message = *new(M) }

// commandsOf counts them until the message has been answered. A short text is free, as ROLLBACK must work when the memory is spent.
func (c *conn) commandsOf(text string) ([]syntax.Command, error) {
	const short, withTokens = 1 << 10, 2 * parsedShare
	if err := value.CheckText(text); err != nil {
		return nil, err
	}
	if len(text) > short && len(text) <= syntax.MaxBytes {
		if err := c.message.Take(withTokens * len(text)); err != nil {
			return nil, err
		}
		defer c.message.Give(parsedShare * len(text))
	}
	commands, err := syntax.Parse(text)
	if err == nil && len(commands) == 0 {
		commands = []syntax.Command{nil}
	}
	return commands, err
}

// query runs the statements of a simple query, up to the first that fails.
func (c *conn) query(text string) error {
	c.closeStatement("")
	commands, err := c.commandsOf(text)
	if err != nil {
		return err
	}
	defer c.closePortal("")
	for _, command := range commands {
		p, err := c.openPortal(&statement{command: command, bytes: len(text)}, &pgproto3.Bind{})
		if err != nil {
			return err
		}
		if fetch, ok := command.(*syntax.Fetch); ok && c.portals[fetch.Name] != nil {
			p.formats = c.portals[fetch.Name].formats
		}
		if p.columns != nil {
			c.send(rowDescription(p.columns, p.formats))
		}
		if err := c.execute(p, math.MaxInt64); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) parse(m *pgproto3.Parse) error {
	if m.Name != "" && c.statements[m.Name] != nil {
		return value.Errorf(value.DuplicateStatement, "prepared statement %q already exists", m.Name)
	}
	c.closeStatement(m.Name)
	commands, err := c.commandsOf(m.Query)
	if err != nil {
		return err
	}
	if len(commands) > 1 {
		return value.Errorf(value.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	c.message.Close() // the statement counts it from here
	s := &statement{command: commands[0], bytes: statementBytes(m)}
	for _, oid := range m.ParameterOIDs {
		t := value.Type(oid)
		if oid == 0 {
			t = value.Unknown
		} else if !t.Known() {
			return value.Unsupported("a parameter of %s", t)
		}
		s.params = append(s.params, t)
	}
	if err := c.prepare(m.Name, s); err != nil {
		return err
	}
	c.send(&pgproto3.ParseComplete{})
	return nil
}

func (c *conn) bind(m *pgproto3.Bind) error {
	s, err := c.statementNamed(m.PreparedStatement)
	if err != nil {
		return err
	}
	if len(m.Parameters) != len(s.params) {
		return value.Errorf(value.ProtocolViolation, "bind message supplies %d parameters, but the statement requires %d", len(m.Parameters), len(s.params))
	}
	p, err := c.openPortal(s, m)
	if err != nil {
		return err
	}
	if p.columns != nil {
		if p.formats, err = formatsOf(m.ResultFormatCodes, len(p.columns)); err != nil {
			return err
		}
	}
	c.send(&pgproto3.BindComplete{})
	return nil
}

func parseParams(types []value.Type, m *pgproto3.Bind, settings *value.Settings) ([]value.Value, error) {
	formats, err := formatsOf(m.ParameterFormatCodes, len(types))
	values := make([]value.Value, len(types))
	for i := 0; i < len(types) && err == nil; i++ {
		switch raw := m.Parameters[i]; {
		case raw == nil:
		case formats[i] == pgproto3.BinaryFormat:
			values[i], err = value.ParseBinary(types[i], raw)
		default:
			if err = value.CheckText(string(raw)); err == nil {
				values[i], err = value.ParseText(types[i], string(raw), settings)
			}
		}
	}
	return values, err
}

// formatsOf gives each of n values its format. The protocol lets none stand for text, and one for all.
func formatsOf(codes []int16, n int) ([]int16, error) {
	if len(codes) > 1 && len(codes) != n {
		return nil, value.Errorf(value.ProtocolViolation, "bind message has %d formats for %d values", len(codes), n)
	}
	formats := make([]int16, n)
	for i := 0; i < n && len(codes) > 0; i++ {
		formats[i] = codes[i%len(codes)]
		if formats[i] != pgproto3.TextFormat && formats[i] != pgproto3.BinaryFormat {
			return nil, value.Errorf(value.InvalidParameterValue, "unsupported format code: %d", formats[i])
		}
	}
	return formats, nil
}

func (c *conn) describe(m *pgproto3.Describe) error {
	var columns []value.Column
	var formats []int16
	if m.ObjectType == 'S' {
		s, err := c.statementNamed(m.Name)
		if err != nil {
			return err
		}
		oids := make([]uint32, len(s.params))
		for i, t := range s.params {
			oids[i] = uint32(t)
		}
		c.send(&pgproto3.ParameterDescription{ParameterOIDs: oids})
		columns = c.columnsOf(s.command, s.columns)
	} else {
		p, err := c.portalNamed(m.Name)
		if err != nil {
			return err
		}
		columns, formats = p.columns, p.formats
	}
	if columns == nil {
		c.send(&pgproto3.NoData{})
	} else {
		c.send(rowDescription(columns, formats))
	}
	return nil
}
