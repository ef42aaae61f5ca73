package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/cluster/buffers"
)

// All traffic is frames, in little-endian order:
//
//	body size u32 | name size u8 | name | body
//
// A connection opens with a frame named protocol, whose body is
//
//	cluster ID u64 | from u32 | to u32 | the lane's name, if it is for one
//
// with zeros for the lobby. That and every request, which is named for its method, get a reply. A reply has
// no name, or is named failure and holds a cluster.Error. A lane's messages have no name and no reply.
const (
	protocol = "shardline/1"
	failure  = "!"

	headerBytes      = 5
	routeBytes       = 16
	maxGreetingBytes = routeBytes + 255
	maxMessageBytes  = 1 << 30
	// copyBytes is the largest body that is copied behind its header, rather than sent from where it is.
	copyBytes = 4 << 10
)

// route stops a node from answering for the one that had its address before.
type route struct {
	clusterID uint64
	from, to  cluster.NodeID
}

type endpoint struct {
	addr string
	route
}

type conn struct {
	socket    net.Conn
	stream    net.Conn // socket, or TLS on it
	r         *bufio.Reader
	pending   []byte
	sent      *atomic.Int64
	idleSince time.Time
}

func (t *Transport) newConn(socket net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn) *conn {
	c := &conn{socket: socket, stream: socket, sent: &t.sent}
	if t.tls != nil {
		c.stream = secure(socket, t.tls)
	}
	c.r = bufio.NewReader(c.stream)
	return c
}

// close skips TLS's farewell, which could block. Frames show by their size whether they are whole.
func (c *conn) close() { _ = c.socket.Close() }

// during runs f, and interrupts it if ctx ends. After an error the connection is closed.
func (c *conn) during(ctx context.Context, f func() error) error {
	stop := context.AfterFunc(ctx, c.close)
	err := f()
	if !stop() {
		return ctx.Err()
	}
	if err != nil {
		c.close()
	}
	return err
}

// queueFrame sends a large frame at once, and leaves a small one for flush.
func (c *conn) queueFrame(name string, body []byte) error {
	if len(body) > maxMessageBytes || len(name) > 255 {
		return fmt.Errorf("the message %q has %d bytes, want at most %d", name, len(body), maxMessageBytes)
	}
	c.sent.Add(int64(len(body)))
	c.pending = binary.LittleEndian.AppendUint32(c.pending, uint32(len(body)))
	c.pending = append(append(c.pending, byte(len(name))), name...)
	if len(c.pending)+len(body) <= copyBytes {
		c.pending = append(c.pending, body...)
		return nil
	}
	both := net.Buffers{c.pending, body}
	c.pending = c.pending[:0]
	_, err := both.WriteTo(c.stream)
	return err
}

func (c *conn) flush() (err error) {
	if len(c.pending) > 0 {
		_, err = c.stream.Write(c.pending)
		c.pending = c.pending[:0]
	}
	return err
}

func (c *conn) writeFrame(name string, body []byte) error {
	if err := c.queueFrame(name, body); err != nil {
		return err
	}
	return c.flush()
}

func allocate(size int) []byte { return make([]byte, size) }

func (c *conn) readFrame(limit int64, room func(size int) []byte) (name string, body []byte, err error) {
	header, err := c.r.Peek(headerBytes)
	if err != nil {
		return "", nil, err
	}
	size := binary.LittleEndian.Uint32(header)
	if int64(size) > limit {
		return "", nil, fmt.Errorf("a frame has %d bytes, want at most %d", size, limit)
	}
	if header, err = c.r.Peek(headerBytes + int(header[4])); err != nil {
		return "", nil, err
	}
	name = string(header[headerBytes:])
	_, _ = c.r.Discard(len(header)) // they are buffered
	body = room(int(size))
	_, err = io.ReadFull(c.r, body)
	return name, body, err
}

func (c *conn) writeReply(reply []byte, refusal error) error {
	if refusal == nil {
		return c.writeFrame("", reply)
	}
	reply, _ = cluster.AsError(refusal).MarshalMsg(nil) // the generated code cannot fail
	return c.writeFrame(failure, reply)
}

// readReply tells the peer's refusal, which leaves the connection sound, from a failure of the connection.
func (c *conn) readReply() (reply []byte, refusal, err error) {
	name, reply, err := c.readFrame(maxMessageBytes, buffers.Get)
	if err != nil || name == "" {
		return reply, nil, err
	}
	e := new(cluster.Error)
	_, err = e.UnmarshalMsg(reply)
	return nil, e, err
}

func (c *conn) writeGreeting(r route, lane string) error {
	body := binary.LittleEndian.AppendUint64(nil, r.clusterID)
	body = binary.LittleEndian.AppendUint32(body, uint32(r.from))
	body = binary.LittleEndian.AppendUint32(body, uint32(r.to))
	return c.writeFrame(protocol, append(body, lane...))
}

func (c *conn) readGreeting() (r route, lane string, err error) {
	name, body, err := c.readFrame(maxGreetingBytes, allocate)
	if err != nil {
		return r, "", err
	}
	if name != protocol || len(body) < routeBytes {
		return r, "", fmt.Errorf("the peer speaks %q, want %q", name, protocol)
	}
	r.clusterID = binary.LittleEndian.Uint64(body)
	r.from, r.to = cluster.NodeID(binary.LittleEndian.Uint32(body[8:])), cluster.NodeID(binary.LittleEndian.Uint32(body[12:]))
	return r, string(body[routeBytes:]), nil
}
