package client

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	// These are on a large cluster's answers to reads and health checks.
	gatewayHeader, clusterHeader = "X-Shardline-Gateway", "X-Shardline-Cluster"

	listEvery = time.Minute
	// The gateways in use grow by half at a busy answer, and shrink by a quarter at a calm one, but no sooner than this.
	widenEvery, narrowEvery = 500 * time.Millisecond, 30 * time.Second
)

// gateways are the nodes that a large cluster has named for reads. A node that is seldom asked must first connect to
// hundreds of others, so all clients use the same few until those are busy.
type gateways struct {
	mu        sync.Mutex
	off       bool
	listedAt  time.Time
	order     []*node // replaced, never changed
	first     int
	inUse     int
	changedAt time.Time
}

// preferred returns the nodes to try before those that the Client was given.
func (g *gateways) preferred(call *call) []*node {
	g.mu.Lock()
	defer g.mu.Unlock()
	if call.writes || g.off {
		return nil
	}
	return g.order[:min(g.inUse, len(g.order))]
}

// heed takes note of a node's answer. It returns false if the call should go to another node, because this one was
// not given to the Client, and is of another cluster or does not take its token or its name.
func (c *Client) heed(n *node, resp *http.Response) bool {
	if n.stranger(resp) {
		return false
	}
	g, state := &c.gateways, resp.Header.Get(gatewayHeader)
	g.mu.Lock()
	defer g.mu.Unlock()
	if (resp.StatusCode == http.StatusUnauthorized || resp.StatusCode == http.StatusForbidden) && n.listedBy != "" {
		g.off = true
		return false
	}
	if state == "" || g.off || resp.StatusCode == http.StatusUnauthorized {
		return true
	}
	if time.Since(g.listedAt) >= listEvery {
		g.listedAt = time.Now()
		go c.listGateways(n)
	}
	if since := time.Since(g.changedAt); state == "busy" && since >= widenEvery {
		// Gateways do about a third of a chart's work. More of them would only make an overload dearer.
		g.inUse, g.changedAt = max(g.first, min(g.inUse+(g.inUse+1)/2, max(len(g.order)/3, len(c.nodes)))), time.Now()
	} else if since >= narrowEvery {
		g.inUse, g.changedAt = max(g.first, g.inUse*3/4), time.Now()
	}
	return true
}

// listGateways takes a node's list only if it reaches that node at the address that the cluster knows. Otherwise a proxy
// or a tunnel lies between, and here the list's addresses may be those of strangers.
func (c *Client) listGateways(from *node) {
	ctx, cancel := context.WithTimeout(context.Background(), c.patience())
	defer cancel()
	var reached string
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { reached = got.Conn.RemoteAddr().String() }})
	resp, err := c.send(ctx, from, &call{method: http.MethodGet, path: "/api/v1/gateways"})
	if err != nil {
		return
	}
	defer resp.Body.Close()
	var list struct {
		Self     string   `json:"self"`
		Gateways []string `json:"gateways"`
		First    int      `json:"first"`
	}
	id := resp.Header.Get(clusterHeader)
	given, err := url.Parse(from.url)
	if err != nil || resp.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(resp.Body, maxErrorBytes)).Decode(&list) != nil ||
		id == "" || list.Self == "" || list.Self != given.Host && list.Self != reached {
		return
	}
	g, known := &c.gateways, map[string]*node{}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, n := range slices.Concat(g.order, c.nodes) {
		if n.listedBy == "" || n.listedBy == id {
			known[n.url] = n
		}
	}
	g.order, g.first = make([]*node, 0, len(list.Gateways)), max(list.First, 0)
	g.inUse = max(g.inUse, g.first)
	base, _ := c.http.Transport.(*http.Transport)
	for _, host := range list.Gateways {
		address := given.Scheme + "://" + host
		if n := known[address]; n != nil {
			g.order = append(g.order, n)
		} else if base != nil {
			confirmed := httpOver(confirming(base, id, c.patience()))
			g.order = append(g.order, &node{url: address, http: confirmed, listedBy: id, failed: true}) // until it passes a health check
		}
	}
	first := g.order[:min(g.first, len(g.order))] // or all programs that read once would take the same
	rand.Shuffle(len(first), func(i, j int) { first[i], first[j] = first[j], first[i] })
}

// FindGateways lets even the first read go to a large cluster's warm gateways, which a Client otherwise finds after that read.
// It is for programs that read only once or twice. It takes one request in a small cluster, and never longer than Config.Silence.
func (c *Client) FindGateways(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.silence.most)
	defer cancel()
	c.gateways.mu.Lock()
	off := c.gateways.off
	c.gateways.mu.Unlock()
	if off {
		return
	}
	if r, err := c.do(ctx, &call{method: http.MethodGet, path: "/health", discards: true}); err != nil || r.header.Get(gatewayHeader) == "" {
		return
	}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if n := c.pick(c.gateways.preferred(&call{}), func(*node) bool { return false }); n != nil && !c.suspect(n) {
			return
		}
	}
}

// next picks a preferred node that is above suspicion, or else one of those that were given. What keeps a call from one
// preferred node may keep it from all, so after any failure but an overload the given ones come first.
func (f *flight) next() *node {
	var given *node
	if len(f.tried) > f.overloaded {
		if given = f.pick(f.nodes, f.busy); given != nil && !f.suspect(given) {
			return given
		}
	}
	if n := f.pick(f.preferred, f.busy); n != nil && !f.suspect(n) {
		return n
	}
	if given == nil {
		given = f.pick(f.nodes, f.busy)
	}
	return given
}
