package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A connection opens with a frame named protocol, whose body is
//
//	cluster ID u64 | from u32 | to u32 | the lane's name, if it is for one
//
// with zeros for the lobby. The answer is an empty frame, or one named refused that holds a cluster.Error.
// Every version must keep this much, so that it can tell another why they cannot talk.
const (
	protocolFamily = "shardline/"
	protocol       = protocolFamily + "2"
	refused        = "!"

	routeBytes       = 16
	maxGreetingBytes = 4 << 10

	connectTimeout = 3 * time.Second
	// greetingTimeout is long because a peer that has accepted is there. If it is short of cores, another
	// handshake would only add to its work.
	greetingTimeout = 30 * time.Second
	// redialPause is how long a failure to connect answers for later tries.
	redialPause = 25 * time.Millisecond
)

var errVersion = errors.New("all nodes must run releases with the same protocol; stop them all to upgrade")

// route stops a node from answering for the one that had its address before.
type route struct {
	clusterID uint64
	from, to  cluster.NodeID
}

type endpoint struct {
	addr string
	route
}

// dial returns a connection for calls, or for a lane, that the right node has accepted.
func (t *Transport) dial(ctx context.Context, to endpoint, lane string) (*conn, error) {
	socket, err := t.dialer.DialContext(ctx, "tcp", to.addr)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %v", to.addr, err) // a timeout here is not the caller's
	}
	c := t.newConn(socket, tls.Client)
	defer context.AfterFunc(ctx, c.close)()
	if err := c.greet(to.route, lane); err != nil {
		c.close()
		return nil, fmt.Errorf("connect to %s: %v", to.addr, err)
	}
	return c, nil
}

func (c *conn) greet(r route, lane string) (err error) {
	_ = c.socket.SetDeadline(time.Now().Add(greetingTimeout))
	if c.secure != nil {
		err = c.secure.Handshake()
	}
	if err == nil {
		err = c.write(burst{head: encodeGreeting(r, lane)})
	}
	var name string
	var body []byte
	if err == nil {
		name, body, err = readFrame(c.r, maxGreetingBytes)
	}
	if err != nil {
		return fmt.Errorf("%w; is that a node's --listen address, with the same secret, and a release that speaks %s?", err, protocol)
	}
	if name != "" {
		return decodeRefusal(body)
	}
	return c.socket.SetDeadline(time.Time{})
}

// answerGreeting returns the refusal, if there is one.
func (c *conn) answerGreeting(refusal error) error {
	if refusal != nil {
		body := encodeRefusal(refusal)
		_ = c.write(burst{head: appendFrameHeader(nil, refused, len(body)), tail: body})
		return refusal
	}
	if err := c.write(burst{head: appendFrameHeader(nil, "", 0)}); err != nil {
		return err
	}
	return c.socket.SetDeadline(time.Time{})
}

func encodeGreeting(r route, lane string) []byte {
	b := binary.LittleEndian.AppendUint64(appendFrameHeader(nil, protocol, routeBytes+len(lane)), r.clusterID)
	b = binary.LittleEndian.AppendUint32(b, uint32(r.from))
	return append(binary.LittleEndian.AppendUint32(b, uint32(r.to)), lane...)
}

func readGreeting(from *bufio.Reader) (r route, lane string, err error) {
	name, body, err := readFrame(from, maxGreetingBytes)
	switch {
	case err != nil:
		return r, "", err
	case name != protocol && strings.HasPrefix(name, protocolFamily):
		return r, "", fmt.Errorf("a node that speaks %q called one that speaks %q: %w", name, protocol, errVersion)
	case name != protocol || len(body) < routeBytes:
		return r, "", errors.New("the peer is not a node")
	}
	r.clusterID = binary.LittleEndian.Uint64(body)
	r.from, r.to = cluster.NodeID(binary.LittleEndian.Uint32(body[8:])), cluster.NodeID(binary.LittleEndian.Uint32(body[12:]))
	return r, string(body[routeBytes:]), nil
}
