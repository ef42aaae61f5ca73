package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/lineproto"
)

// WriteOptions qualifies a line protocol write. Its zero value means no database, and nanoseconds.
type WriteOptions struct {
	Database  string        // becomes the label _db; DB/POLICY adds _rp
	Precision time.Duration // the timestamps' unit: a nanosecond, microsecond, millisecond or second
	// StoreStrings overrules nodes that skip or refuse string fields by default.
	StoreStrings bool
}

var precisionNames = map[time.Duration]string{
	time.Nanosecond: "ns", time.Microsecond: "us", time.Millisecond: "ms", time.Second: "s",
}

// WriteResult describes a write that was answered.
type WriteResult struct {
	// Replays counts points that were already stored with the same value, by an earlier attempt too.
	Replays int
}

// Write stores Influx line protocol, and returns once it is durable. An error with the code RefusedPoints
// means that every point it does not count is durable. After any other error, writing the same lines again is
// safe if they all have timestamps.
//
// Lines without a timestamp get this machine's time in nanoseconds, once, so that a retry cannot store them twice.
func (c *Client) Write(ctx context.Context, lines []byte, opts WriteOptions) (WriteResult, error) {
	unit := max(opts.Precision, time.Nanosecond)
	precision, ok := precisionNames[unit]
	if !ok {
		return WriteResult{}, fmt.Errorf("precision %v is not 1ns, 1µs, 1ms or 1s", unit)
	}
	body, inNanos := stamped(lines, unit, time.Now())
	if inNanos {
		precision = precisionNames[time.Nanosecond]
	}
	query := url.Values{"precision": {precision}}
	if opts.Database != "" {
		query.Set("bucket", opts.Database)
	}
	if opts.StoreStrings {
		query.Set("strings", "store")
	}
	return c.write(ctx, &call{
		path: "/api/v2/write?" + query.Encode(), contentType: "text/plain; charset=utf-8",
		body: body,
	})
}

func (c *Client) write(ctx context.Context, call *call) (WriteResult, error) {
	call.method, call.writes, call.discards = http.MethodPost, true, true
	r, err := c.do(ctx, call)
	if err == nil && r.status != http.StatusNoContent {
		return WriteResult{}, fmt.Errorf("%s answered a write with %d, not 204: is it a Shardline node?", r.node.url, r.status)
	}
	return WriteResult{Replays: int(headerInt(r.header, "Replays"))}, err
}

// stamped returns a copy of lines in which each point has a timestamp. If it adds any, all are in nanoseconds. An attempt
// that lost its race may still be reading the copy after the write has returned.
func stamped(lines []byte, unit time.Duration, now time.Time) (out []byte, inNanos bool) {
	for line := range eachLine(lines) {
		if inNanos = LacksTimestamp(line); inNanos {
			break
		}
	}
	if !inNanos {
		return slices.Clone(lines), false
	}
	out = make([]byte, 0, len(lines))
	zeros := strings.TrimPrefix(strconv.FormatInt(int64(unit), 10), "1")
	for line := range eachLine(lines) {
		out = append(out, bytes.TrimRight(line, " \t\r\n")...)
		if lineproto.LeavesStringOpen(line) {
			out = append(out, ` "!`...) // keeps it refused, whatever stamps the lines after it get
		} else if LacksTimestamp(line) {
			out = strconv.AppendInt(append(out, ' '), now.UnixNano(), 10)
		} else if len(bytes.TrimSpace(line)) > 0 {
			out = append(out, zeros...)
		}
		out = append(out, '\n')
	}
	return out, true
}

func eachLine(lines []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := lines; len(rest) > 0; {
			n, _ := LineLength(rest)
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// headerInt reads one of the X-Shardline headers, or 0.
func headerInt(h http.Header, name string) int64 {
	n, _ := strconv.ParseInt(h.Get("X-Shardline-"+name), 10, 64)
	return n
}
