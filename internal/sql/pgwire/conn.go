package pgwire

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/value"
)

const (
	maxMessageBytes = 2 << 20
	// flushBytes is how much output may wait for more.
	flushBytes = 64 << 10
)

// conn is one client's connection. All but running is for its own goroutine.
type conn struct {
	server *server
	budget *exec.Budget    // its share
	ctx    context.Context // ends when the client leaves
	end    context.CancelCauseFunc

	socket    net.Conn
	in        *pgproto3.Backend
	arrivals  chan []byte
	arrived   []byte
	arrivedAt time.Time     // of the latest bytes that the decoder has got
	message   value.Account // for a long one, from its first bytes until it has been answered
	received  int           // bytes of that
	out       []byte
	broken    error // why nothing more can be sent

	id      uint32
	secret  [4]byte
	running atomic.Pointer[context.CancelCauseFunc] // stops the statement in progress

	user, database string
	open           func() Snapshot
	// spare was taken after all the messages that have arrived, so it is fresh enough for any of them.
	spare Snapshot

	transaction
	defaults, reported parameters
	statements         map[string]*statement
	portals            map[string]*portal
}

func newConn(ctx context.Context, s *server, socket net.Conn) *conn {
	c := &conn{server: s, budget: s.Budget.Share(), socket: socket, statements: map[string]*statement{}, portals: map[string]*portal{}}
	c.message.Of = c.budget
	c.ctx, c.end = context.WithCancelCause(ctx)
	return c
}

func (c *conn) close() {
	c.end(net.ErrClosed)
	c.server.forget(c)
	c.dropSpare()
	c.message.Close()
	c.closePortals(func(*portal) bool { return true })
	for name := range c.statements {
		c.closeStatement(name)
	}
}

// listen reads ahead of the messages that are being answered, so that a client's leaving stops its statement.
func (c *conn) listen() {
	const readAhead = 8
	c.arrivals = make(chan []byte, readAhead)
	c.in = pgproto3.NewBackend(c, io.Discard)
	c.in.SetMaxBodyLen(maxMessageBytes)
	go func() {
		for buffer := make([]byte, 8<<10); ; {
			n, err := c.socket.Read(buffer)
			if err != nil {
				c.end(err)
				return
			}
			select {
			case c.arrivals <- slices.Clone(buffer[:n]):
			case <-c.ctx.Done():
				return
			}
		}
	}()
}

// Read is how the decoder gets more bytes. The client may be waiting for our output, so that is sent first.
func (c *conn) Read(into []byte) (int, error) {
	for len(c.arrived) == 0 {
		c.dropSpare()
		if err := c.flush(); err != nil {
			return 0, err
		}
		select {
		case c.arrived = <-c.arrivals:
			c.arrivedAt = time.Now()
		case <-c.expirePortals():
		case <-c.ctx.Done():
			return 0, net.ErrClosed
		}
	}
	n := copy(into, c.arrived)
	c.arrived, c.received = c.arrived[n:], c.received+n
	const copies = 2 // the bytes, and the strings that are made of them
	if err := c.message.Hold(copies * max(0, c.received-flushBytes)); err != nil {
		return 0, err
	}
	return n, nil
}

func (c *conn) receive() (pgproto3.FrontendMessage, error) {
	c.message.Close()
	c.received = 0
	message, err := c.in.Receive()
	if own, ok := errors.AsType[*value.Error](err); ok {
		return nil, own
	} else if _, tooLong := errors.AsType[*pgproto3.ExceededMaxBodyLenErr](err); tooLong {
		return nil, value.Errorf(value.ProgramLimitExceeded, "the message is too long: %v", err)
	} else if err != nil {
		return nil, value.Errorf(value.ProtocolViolation, "%v", err)
	}
	return message, nil
}

func (c *conn) send(message pgproto3.BackendMessage) {
	out, err := message.Encode(c.out)
	if err != nil {
		c.broken = err
		return
	}
	c.out = out
}

func (c *conn) flush() error {
	if c.broken == nil && len(c.out) > 0 {
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.Idle)) // a failure shows in Write
		_, c.broken = c.socket.Write(c.out)
	}
	if c.out = c.out[:0]; cap(c.out) > 2*flushBytes {
		c.out = nil
	}
	return c.broken
}

func (c *conn) flushIfFull() error {
	if len(c.out) < flushBytes {
		return c.broken
	}
	return c.flush()
}

// errResultChanged has a driver prepare its statement again. Some know it by its words, and others by PostgreSQL's routine.
var errResultChanged = value.Errorf(value.FeatureNotSupported, "cached plan must not change result type")

func response(severity string, err error) *pgproto3.ErrorResponse {
	var routine string
	if errors.Is(err, errResultChanged) {
		routine = "RevalidateCachedQuery"
	}
	e := source.AsSQLError(err)
	clean := func(s string) string {
		const longest = 8 << 10 // it may quote any text
		return strings.ToValidUTF8(strings.ReplaceAll(s[:min(len(s), longest)], "\x00", `\x00`), "\uFFFD")
	}
	return &pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: string(e.Code), Message: clean(e.Message), Hint: clean(e.Hint), Position: int32(e.Position),
		Routine: routine,
	}
}

func (c *conn) warn(code value.Code, message string) {
	c.send((*pgproto3.NoticeResponse)(response("WARNING", &value.Error{Code: code, Message: message})))
}

// fatal says why the connection ends. It then reads on for a while, since a client that is still writing would only see a reset.
func (c *conn) fatal(err error) {
	const linger = 5 * time.Second
	if c.send(response("FATAL", err)); c.flush() != nil || c.arrivals == nil {
		return
	}
	for end := time.After(linger); ; {
		select {
		case <-c.arrivals:
		case <-end:
			return
		case <-c.ctx.Done():
			return
		}
	}
}

// stoppably runs some of a statement's work, which stop must end. A cancel request or statement_timeout may then call that.
func (c *conn) stoppably(ctx context.Context, stop context.CancelCauseFunc, work func() error) error {
	c.running.Store(&stop)
	defer c.running.Store(nil)
	if limit := c.current.timeout(); limit > 0 {
		timer := time.AfterFunc(limit, func() { stop(value.Errorf(value.QueryCanceled, "canceling statement due to statement timeout")) })
		defer timer.Stop()
	}
	err := work()
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// snapshot returns one that the caller must close.
func (c *conn) snapshot() Snapshot {
	s := c.spare
	if c.spare = nil; s == nil {
		s = c.open()
	}
	return s
}

func (c *conn) dropSpare() {
	if c.spare != nil {
		c.spare.Close()
		c.spare = nil
	}
}
