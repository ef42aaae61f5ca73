package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A connection opens with a frame named protocol, whose body is
//
//	cluster ID u64 | from u32 | to u32 | oldest version u16 | newest version u16 | the lane's name, if it is for one
//
// with zeros for the lobby. The answer is an empty frame, or one named refused that holds a cluster.Error.
// Two nodes talk if their ranges of cluster versions overlap. Every release must keep this much, so that it can
// tell another why they cannot.
//
// Between members, the answer holds an introduction, and so does one more frame from the caller.
// Each side then hangs up unless its roster admits the other.
const (
	protocolFamily = "shardline/"
	protocol       = protocolFamily + "3"
	refused        = "!"

	fixedBytes       = 20
	maxGreetingBytes = 4 << 10

	connectTimeout = 3 * time.Second
	// greetingTimeout is long because a peer that has accepted is there. If it is short of cores, another
	// handshake would only add to its work.
	greetingTimeout = 30 * time.Second
	// redialPause is how long a failure to connect answers for later tries.
	redialPause = 25 * time.Millisecond
)

var errVersion = errors.New(cluster.ReleasesApart)

// route stops a node from answering for the one that had its address before.
type route struct {
	clusterID uint64
	from, to  cluster.NodeID
}

// versions are the cluster versions at which a process can work.
type versions struct{ oldest, newest cluster.Version }

// Require refuses new connections with releases that cannot share a cluster at version v with this one.
func (t *Transport) Require(v cluster.Version) { t.required.Store(uint32(v.LeastPeer())) }

func (t *Transport) versions() versions {
	return versions{max(cluster.OldestVersion, cluster.Version(t.required.Load())), cluster.NewestVersion}
}

func (v versions) accept(caller versions) error {
	if max(v.oldest, caller.oldest) > min(v.newest, caller.newest) {
		return fmt.Errorf("a node for cluster versions %d to %d called one for %d to %d: %w",
			caller.oldest, caller.newest, v.oldest, v.newest, errVersion)
	}
	return nil
}

// greeting opens a connection.
type greeting struct {
	route
	versions
	lane string
}

type endpoint struct {
	addr string
	route
	caller *Network // nil for the lobby
}

// dial returns a connection for calls, or for a lane, that the right node has accepted.
func (t *Transport) dial(ctx context.Context, to endpoint, lane string) (*conn, error) {
	socket, err := t.dialer.DialContext(ctx, "tcp", to.addr)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %v", to.addr, err) // a timeout here is not the caller's
	}
	c := t.newConn(socket, secrets.client)
	defer context.AfterFunc(ctx, c.close)()
	said, err := c.greet(greeting{to.route, t.versions(), lane})
	if err == nil && to.caller != nil {
		err = to.caller.meetCalled(c, to.to, said, lane)
	}
	if err == nil {
		err = c.socket.SetDeadline(time.Time{})
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("connect to %s: %v", to.addr, err)
	}
	return c, nil
}

// greet returns the body of the answer.
func (c *conn) greet(g greeting) (body []byte, err error) {
	_ = c.socket.SetDeadline(time.Now().Add(greetingTimeout))
	if c.secure != nil {
		err = c.secure.Handshake()
	}
	if err == nil {
		err = c.write(burst{head: g.encode()})
	}
	var name string
	if err == nil {
		name, body, err = readFrame(c.r, maxIntroductionBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; is that a node's --listen address, with the same secret, and a release that speaks %s?", err, protocol)
	}
	if name != "" {
		return nil, decodeRefusal(body)
	}
	return body, nil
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

func (g greeting) encode() []byte {
	le := binary.LittleEndian
	b := le.AppendUint64(appendFrameHeader(nil, protocol, fixedBytes+len(g.lane)), g.clusterID)
	b = le.AppendUint32(le.AppendUint32(b, uint32(g.from)), uint32(g.to))
	b = le.AppendUint16(le.AppendUint16(b, uint16(g.oldest)), uint16(g.newest))
	return append(b, g.lane...)
}

func readGreeting(from *bufio.Reader) (greeting, error) {
	name, body, err := readFrame(from, maxGreetingBytes)
	switch {
	case err != nil:
		return greeting{}, err
	case name != protocol && strings.HasPrefix(name, protocolFamily):
		return greeting{}, fmt.Errorf("a node that speaks %q called one that speaks %q: %w", name, protocol, errVersion)
	case name != protocol || len(body) < fixedBytes:
		return greeting{}, errors.New("the peer is not a node")
	}
	le := binary.LittleEndian
	return greeting{
		route{le.Uint64(body), cluster.NodeID(le.Uint32(body[8:])), cluster.NodeID(le.Uint32(body[12:]))},
		versions{cluster.Version(le.Uint16(body[16:])), cluster.Version(le.Uint16(body[18:]))},
		string(body[fixedBytes:]),
	}, nil
}
