package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/client"
)

// What a device allows a node, which is Telegraf's default, and how long it goes on before it reports a failure.
const uplinkTimeout, uplinkPatience = 5 * time.Second, 30 * time.Second

// uplink is a device's own connection to one node. Like a simple sender it checks nobody's health: it goes on to any
// other node when a request fails. If all took the next in order, a rolling restart would herd the whole fleet onto one.
//
// It uses no http.Transport, whose two goroutines for each connection would cost a generator more than a post costs a node.
type uplink struct {
	target *Target
	node   atomic.Int64 // modulo the number of nodes
	idle   atomic.Pointer[connection]
	// tried, if set, is told of each try as it ends.
	tried func(node int, began time.Time)
}

// connection carries one request at a time.
type connection struct {
	net.Conn
	node   int
	head   string // of a request, up to the body's length
	detach func() bool
}

func (c *connection) close() {
	if c != nil {
		c.detach()
		_ = c.Close() // nothing is buffered
	}
}

func (t *Target) newUplink(device int) *uplink {
	u := &uplink{target: t}
	u.node.Store(int64(device))
	return u
}

func (u *uplink) close() { u.idle.Swap(nil).close() }

func (u *uplink) write(ctx context.Context, lines []byte) (client.WriteResult, error) {
	nodes := int64(len(u.target.urls))
	for began, failures := time.Now(), 0; ; failures++ {
		node, now := u.node.Load(), time.Now()
		result, again, err := u.try(ctx, int(node%nodes), lines, now.Add(uplinkTimeout))
		if u.tried != nil {
			u.tried(int(node%nodes), now)
		}
		if !again || ctx.Err() != nil || time.Since(began) > uplinkPatience {
			return result, err
		}
		u.node.CompareAndSwap(node, node+1+rand.Int64N(max(1, nodes-1)))
		if failures > 0 {
			sleepUntil(ctx, time.Now().Add(time.Second))
		}
	}
}

// try reports whether another node may do better.
func (u *uplink) try(ctx context.Context, node int, lines []byte, deadline time.Time) (result client.WriteResult, again bool, err error) {
	c := u.idle.Swap(nil)
	reused := c != nil && c.node == node
	if !reused {
		c.close()
		if c, err = u.dial(ctx, node, deadline); err != nil {
			return result, true, err
		}
	}
	resp, body, err := c.exchange(lines, deadline) //nolint:bodyclose // exchange has read it
	if err != nil || resp.Close || len(body) == longestComplaint {
		c.close()
	} else {
		u.idle.Swap(c).close()
	}
	switch {
	case err != nil && reused && !errors.Is(err, os.ErrDeadlineExceeded): // the node may have closed it while it was idle
		return u.try(ctx, node, lines, deadline)
	case err != nil:
		return result, true, err
	case resp.StatusCode == http.StatusNoContent:
		result.Replays, _ = strconv.Atoi(cmp.Or(resp.Header.Get("X-Shardline-Replays"), "0"))
		return result, false, nil
	}
	err = fmt.Errorf("%s answered %d: %s", u.target.urls[node], resp.StatusCode, body)
	switch {
	case resp.StatusCode >= http.StatusInternalServerError:
		u.target.wire.refusals.Add(1)
		return result, true, err
	case resp.StatusCode == http.StatusBadRequest:
		err = fmt.Errorf("%w: %w", client.RefusedPoints, err)
	}
	return result, false, err
}

// dial returns a connection that closes when ctx ends.
func (u *uplink) dial(ctx context.Context, node int, deadline time.Time) (*connection, error) {
	to, err := url.Parse(endpoint(u.target.urls[node], "/api/v2/write"))
	if err != nil {
		return nil, err
	}
	dialer := &net.Dialer{Deadline: deadline, KeepAlive: -1}
	dial := dialer.DialContext
	if to.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer, Config: u.target.wire.next.TLSClientConfig}).DialContext
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), to.Scheme)))
	if err != nil {
		return nil, err
	}
	head := "POST " + to.RequestURI() + " HTTP/1.1\r\nHost: " + to.Host + "\r\n"
	if u.target.token != "" {
		head += "Authorization: Bearer " + u.target.token + "\r\n"
	}
	return &connection{Conn: conn, node: node, head: head + "Content-Length: ", detach: context.AfterFunc(ctx, func() { _ = conn.Close() })}, nil
}

// exchangeBuffers are shared, as most of a fleet's connections are idle.
type exchangeBuffers struct {
	out []byte
	in  *bufio.Reader
}

var exchanges = sync.Pool{New: func() any { return &exchangeBuffers{in: bufio.NewReaderSize(nil, 1<<10)} }}

const longestComplaint = 1 << 10

func (c *connection) exchange(lines []byte, deadline time.Time) (resp *http.Response, body []byte, err error) {
	b := exchanges.Get().(*exchangeBuffers)
	defer exchanges.Put(b)
	b.out = strconv.AppendInt(append(b.out[:0], c.head...), int64(len(lines)), 10)
	b.out = append(append(b.out, "\r\n\r\n"...), lines...)
	if err := c.SetDeadline(deadline); err != nil {
		return nil, nil, err
	}
	if _, err := c.Write(b.out); err != nil {
		return nil, nil, err
	}
	b.in.Reset(c)
	if resp, err = http.ReadResponse(b.in, nil); err != nil || resp.Body == http.NoBody {
		return resp, nil, err
	}
	body, err = io.ReadAll(io.LimitReader(resp.Body, longestComplaint))
	return resp, body, err
}
