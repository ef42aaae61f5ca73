package client

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	probeTimeout = 2 * time.Second
	// recheckEvery is how often a node that is being avoided is asked whether it is back.
	recheckEvery = 500 * time.Millisecond
)

// node is what a Client knows of one node's health. All requests share its health checks.
type node struct {
	url  string
	http *http.Client
	open atomic.Int64 // requests in flight
	// listedBy is the ID of the cluster that named it as a gateway. It is empty for a node that the Client was given.
	listedBy string

	mu       sync.Mutex
	probing  bool
	probedAt time.Time // when the last health check began
	heardAt  time.Time // when one was last answered, even with bad news
	failed   bool      // the last connection or health check failed
}

// stranger reports whether a listed address has led to something other than its cluster.
func (n *node) stranger(resp *http.Response) bool {
	return n.listedBy != "" && resp.Header.Get(clusterHeader) != n.listedBy
}

func (n *node) setFailed(failed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.failed = failed
}

// suspect reports whether the node has failed, or has left a health check unanswered for too long.
func (c *Client) suspect(n *node) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.failing(c.silence.limit())
}

func (n *node) failing(silence time.Duration) bool {
	return n.failed || n.overdue(silence)
}

// silent reports only the unanswered health check.
func (c *Client) silent(n *node) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.overdue(c.silence.limit())
}

func (n *node) overdue(silence time.Duration) bool {
	return n.probing && time.Since(n.probedAt) >= silence
}

// probe starts a health check, unless one is running or began less than minAge ago.
func (c *Client) probe(n *node, minAge time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.probing || time.Since(n.probedAt) < minAge {
		return
	}
	n.probing, n.probedAt = true, time.Now()
	go func() {
		status := c.healthStatus(n)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.probing, n.failed = false, status == 0 || status >= http.StatusInternalServerError
		if status != 0 {
			n.heardAt = time.Now()
			c.silence.saw(n.heardAt.Sub(n.probedAt), true, n.heardAt)
		}
	}()
}

func (c *Client) patience() time.Duration { return max(probeTimeout, 2*c.silence.most) }

// lost reports whether a node that has been checked on since the given time has stopped answering altogether.
func (c *Client) lost(n *node, since time.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return min(time.Since(since), time.Since(n.heardAt)) >= c.patience() && n.failing(c.silence.most)
}

// healthStatus returns the status of a health check, or 0 if there was no answer.
func (c *Client) healthStatus(n *node) int {
	ctx, cancel := context.WithTimeout(context.Background(), c.patience())
	defer cancel()
	resp, err := c.send(ctx, n, &call{method: http.MethodGet, path: "/health"})
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body) // only so that the connection is reused
	if n.stranger(resp) {
		return 0
	}
	return resp.StatusCode
}

// pick returns the next node in turn that is not busy, preferring those above suspicion, or nil.
// If a node drawn at random has fewer requests open, it takes the turn, so a slower machine gets less work.
func (c *Client) pick(nodes []*node, busy func(*node) bool) *node {
	if len(nodes) == 0 {
		return nil
	}
	var fallback *node
	// Passing over a node uses up its turn, so that its share is spread over all the others.
	first := c.turn.Add(1)
	for i := range uint64(len(nodes)) {
		n := nodes[(first+i)%uint64(len(nodes))]
		if busy(n) {
			continue
		}
		if !c.suspect(n) {
			c.turn.Add(i)
			if other := nodes[rand.N(len(nodes))]; other.open.Load() < n.open.Load() && !busy(other) && !c.suspect(other) {
				return other
			}
			return n
		}
		c.probe(n, recheckEvery)
		if fallback == nil {
			fallback = n
		}
	}
	return fallback
}
