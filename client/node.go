package client

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	probeTimeout = 2 * time.Second
	// recheckEvery is how often a node that is being avoided is asked whether it is back.
	recheckEvery = 500 * time.Millisecond
)

// node is what a Client knows of one node's health. All requests share its health checks.
type node struct {
	url string

	mu       sync.Mutex
	probing  bool
	probedAt time.Time // when the last health check began
	failed   bool      // the last connection or health check failed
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
	return n.failed || n.probing && time.Since(n.probedAt) >= c.silence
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
		healthy := c.healthy(n)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.probing, n.failed = false, !healthy
	}()
}

func (c *Client) healthy(n *node) bool {
	ctx, cancel := context.WithTimeout(context.Background(), max(probeTimeout, 2*c.silence))
	defer cancel()
	resp, err := c.send(ctx, n, &call{method: http.MethodGet, path: "/health"})
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return err == nil && resp.StatusCode < http.StatusInternalServerError
}

// pick returns the next node in turn that is not busy, preferring those above suspicion, or nil.
func (c *Client) pick(busy func(*node) bool) *node {
	var fallback *node
	// Passing over a node uses up its turn, so that its share is spread over all the others.
	first := c.turn.Add(1)
	for i := range uint64(len(c.nodes)) {
		n := c.nodes[(first+i)%uint64(len(c.nodes))]
		if busy(n) {
			continue
		}
		if !c.suspect(n) {
			c.turn.Add(i)
			return n
		}
		c.probe(n, recheckEvery)
		if fallback == nil {
			fallback = n
		}
	}
	return fallback
}
