// Package pgwire serves PostgreSQL's protocol: connections, their parameters and transactions, portals, cursors and COPY TO.
// It keeps nothing between connections, and changes nothing.
package pgwire

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/catalog"
	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/value"
)

// Snapshot is what one statement reads.
type Snapshot interface {
	catalog.Source
	// Take fixes it now. Otherwise its first use does.
	Take(context.Context) error
	// CheckToken fails if the cluster would no longer give what has been read of it.
	CheckToken(context.Context) error
	Close()
}

// SignIn returns a way to take a connection's snapshots, which draw on its share of the memory.
// It is first tried with no password, and fails with value.InvalidPassword to ask for one.
type SignIn func(ctx context.Context, database, password string, memory *exec.Budget) (open func() Snapshot, _ error)

// Config is what a server runs on. SignIn and Budget are required.
type Config struct {
	SignIn SignIn
	// Exposed says that clients come from off loopback. Each must then use TLS, and all are refused while SignIn needs no password.
	Exposed bool
	TLS     *tls.Config
	// Budget bounds the memory of all statements together.
	Budget *exec.Budget
	// MaxConnections is 500 by default.
	MaxConnections int
	// Idle is how long a result may go unread, since it keeps old files on the nodes. The default is ten minutes.
	Idle    time.Duration
	Version string
	Log     *slog.Logger
}

type server struct {
	Config

	mu     sync.Mutex
	conns  map[uint32]*conn // those that have begun to sign in, by the ID that cancels them
	lastID uint32
}

// Serve answers connections until ctx ends. It then closes them, and the listener.
func Serve(ctx context.Context, listener net.Listener, cfg Config) {
	cfg.MaxConnections = cmp.Or(cfg.MaxConnections, 500)
	cfg.Idle = cmp.Or(cfg.Idle, 10*time.Minute)
	cfg.Version = cmp.Or(cfg.Version, "dev")
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	s := &server{Config: cfg, conns: map[uint32]*conn{}}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var serving sync.WaitGroup
	defer serving.Wait()
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // as when there are too many open files
			s.Log.Warn("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		default:
			serving.Go(func() { s.serve(ctx, socket) })
		}
	}
}

func (s *server) serve(ctx context.Context, socket net.Conn) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	c := newConn(ctx, s, socket)
	defer func() {
		if bug := recover(); bug != nil {
			s.Log.Error("a bug ended a connection", "panic", bug, "stack", string(debug.Stack()))
			c.fatal(value.Errorf(value.InternalError, "a bug ended the connection: %v", bug))
		}
	}()
	defer c.close()
	err := c.signIn()
	if err == nil {
		err = c.answerMessages()
	}
	if _, told := errors.AsType[*value.Error](err); told {
		c.fatal(err)
	}
}

// admit gives a connection the ID and the secret that cancel its statements.
func (s *server) admit(c *conn) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.conns) >= s.MaxConnections {
		return value.Errorf(value.TooManyConnections, "there are already %d connections", len(s.conns))
	}
	for c.id == 0 || s.conns[c.id] != nil {
		s.lastID = (s.lastID + 1) % (1 << 31)
		c.id = s.lastID
	}
	_, _ = rand.Read(c.secret[:]) // it never fails
	s.conns[c.id] = c
	return nil
}

func (s *server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c.id)
}

func (s *server) cancel(request *pgproto3.CancelRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.conns[request.ProcessID]; c != nil && subtle.ConstantTimeCompare(c.secret[:], request.SecretKey) == 1 {
		if stop := c.running.Load(); stop != nil {
			(*stop)(value.Errorf(value.QueryCanceled, "canceling statement due to user request"))
		}
	}
}
