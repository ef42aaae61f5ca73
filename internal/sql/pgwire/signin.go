package pgwire

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/value"
)

const (
	signInTime       = time.Minute
	maxPasswordBytes = 64 << 10
)

// signIn takes a connection as far as its first ReadyForQuery.
func (c *conn) signIn() error {
	if err := c.socket.SetDeadline(time.Now().Add(signInTime)); err != nil {
		return err
	}
	start, err := c.receiveStartup()
	if err != nil {
		return err
	}
	if err := c.server.admit(c); err != nil {
		return err
	}
	c.listen()
	c.negotiate(start)
	c.user = start.Parameters["user"]
	c.database = cmp.Or(start.Parameters["database"], c.user)
	if err := value.CheckText(c.user + " " + c.database); err != nil {
		return err
	}
	if err := c.authenticate(); err != nil {
		return source.AsSQLError(err)
	}
	if c.defaults, err = startingParameters(c.server.Version, start.Parameters); err != nil {
		return err
	}
	c.reset(c.defaults)
	c.send(&pgproto3.AuthenticationOk{})
	c.report()
	c.send(&pgproto3.BackendKeyData{ProcessID: c.id, SecretKey: c.secret[:]})
	c.ready()
	return c.socket.SetDeadline(time.Time{})
}

// receiveStartup answers what may come first: requests for encryption, or to cancel another connection's statement.
func (c *conn) receiveStartup() (*pgproto3.StartupMessage, error) {
	for {
		_, encrypted := c.socket.(*tls.Conn)
		// Each message has a decoder of its own, so no byte from before the encryption is taken for a later one.
		message, err := pgproto3.NewBackend(c.socket, io.Discard).ReceiveStartupMessage()
		if err != nil {
			return nil, value.Errorf(value.ProtocolViolation, "%v", err)
		}
		switch m := message.(type) {
		case *pgproto3.StartupMessage:
			if c.server.Exposed && !encrypted {
				return nil, value.Errorf(value.InvalidAuthorization, "this server takes only connections with TLS: set sslmode")
			}
			return m, nil
		case *pgproto3.CancelRequest:
			c.server.cancel(m)
			return nil, io.EOF
		case *pgproto3.SSLRequest:
			if c.server.TLS != nil && !encrypted {
				_, err = c.socket.Write([]byte{'S'})
				c.socket = tls.Server(c.socket, c.server.TLS)
				break
			}
			_, err = c.socket.Write([]byte{'N'})
		default:
			_, err = c.socket.Write([]byte{'N'})
		}
		if err != nil {
			return nil, err
		}
	}
}

const extensionPrefix = "_pq_."

// negotiate declines later versions of the protocol, and its extensions.
func (c *conn) negotiate(start *pgproto3.StartupMessage) {
	extensions := slices.DeleteFunc(slices.Sorted(maps.Keys(start.Parameters)), func(name string) bool { return !strings.HasPrefix(name, extensionPrefix) })
	if start.ProtocolVersion != pgproto3.ProtocolVersion30 || len(extensions) > 0 {
		c.send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions})
	}
}

func (c *conn) authenticate() (err error) {
	ctx, cancel := context.WithTimeout(c.ctx, signInTime)
	defer cancel()
	c.open, err = c.server.SignIn(ctx, c.database, "", c.budget)
	code := value.Code("")
	if err != nil {
		code = source.AsSQLError(err).Code
	}
	if c.server.Exposed && (err == nil || code == value.InvalidCatalogName) {
		return value.Errorf(value.InvalidAuthorization, "the cluster has no tokens, so it is served only on loopback")
	}
	if code != value.InvalidPassword {
		return err
	}
	c.send(&pgproto3.AuthenticationCleartextPassword{})
	c.in.SetMaxBodyLen(maxPasswordBytes)
	defer c.in.SetMaxBodyLen(maxMessageBytes)
	message, unread := c.receive()
	if unread != nil {
		return unread
	}
	given, ok := message.(*pgproto3.PasswordMessage)
	if !ok {
		return value.Errorf(value.ProtocolViolation, "expected a password")
	}
	if strings.ContainsFunc(given.Password, unicode.IsControl) { // no header could carry it
		return err
	}
	c.open, err = c.server.SignIn(ctx, c.database, given.Password, c.budget)
	return err
}
