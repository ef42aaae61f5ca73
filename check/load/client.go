package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/check/history"
)

const (
	// patience is longer than any timeout of the server's, so that only a silent node runs into it.
	patience     = 12 * time.Second
	sealPatience = 40 * time.Second
	// busy is the number of open requests at which a node is passed over, so a paused one absorbs few.
	busy = 24
)

// Client sends each request once, and records it.
type Client struct {
	Record *history.Recorder
	TLS    *tls.Config
	// Earlier is set while the nodes run a release from before deletes, refreshes, aggregates and neighbours.
	Earlier atomic.Bool
	// Grid is set once the cluster has this release's version, and so the grid and formulas.
	Grid atomic.Bool
	// Overridden is set from the first override on, which may suspend the retention rule.
	Overridden atomic.Bool
	// Upgraded is set if the run begins on another release, which need not refuse what this one does.
	Upgraded bool
	// Wide makes each write in line protocol cover dozens of devices.
	Wide bool
	// RowRate is how many further writes a second go to devices of many fields.
	RowRate int
	// Rules adds devices with statistics and an alert.
	Rules bool
	// Command runs the shardline program, and Backups is a store for it. With both, the load has long series.
	Command func(ctx context.Context, args ...string) error
	Backups string

	bearer  atomic.Value
	member  atomic.Pointer[string] // see asMember
	lastOp  atomic.Int64
	writing sync.RWMutex // read-locked by each write and seal
	modest  atomic.Bool  // the load is at a fifth of its rate
	mu      sync.Mutex
	nodes   []*node
}

type node struct {
	id      int
	url     string
	pool    *http.Transport
	open    atomic.Int32
	resting atomic.Int64 // when its last failure has passed
	retired atomic.Bool
}

// SetToken sets the token of later requests.
func (c *Client) SetToken(token string) { c.bearer.Store(token) }

func (c *Client) token() string {
	token, _ := c.bearer.Load().(string)
	return token
}

// Add starts to use a node. Nodes are numbered in the order of these calls.
func (c *Client) Add(url string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	pool := &http.Transport{TLSClientConfig: c.TLS, MaxIdleConnsPerHost: busy, IdleConnTimeout: 5 * time.Second}
	c.nodes = append(c.nodes, &node{id: len(c.nodes), url: url, pool: pool})
}

// Retire stops using a node.
func (c *Client) Retire(id int) { c.all()[id].retired.Store(true) }

// Withdraw stops using a node for a while. It returns once the node's requests have ended.
func (c *Client) Withdraw(id int) (resume func()) {
	n := c.all()[id]
	n.retired.Store(true)
	time.Sleep(time.Second) // for the requests that had picked it
	for n.open.Load() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	n.pool.CloseIdleConnections()
	return func() { n.retired.Store(false) }
}

// Spare stops using a node until resume is called.
func (c *Client) Spare(id int) (resume func()) {
	c.Retire(id)
	return func() { c.all()[id].retired.Store(false) }
}

// HoldWrites waits for the writes and seals in progress, and keeps back new ones.
func (c *Client) HoldWrites() (resume func()) {
	c.writing.Lock()
	return c.writing.Unlock
}

func (c *Client) all() []*node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// pick returns a random node, if possible one that has been answering. Faulty nodes still get requests.
func (c *Client) pick() *node {
	nodes := slices.DeleteFunc(c.all(), func(n *node) bool { return n.retired.Load() })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, n := range nodes {
		if n.open.Load() < busy && n.resting.Load() < c.Record.Now() {
			return n
		}
	}
	return nodes[0]
}

// Readiness returns the status of a node's /ready, or zero if it does not answer.
func (c *Client) Readiness(ctx context.Context, id int) int {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	response, _, _ := c.roundTrip(ctx, c.all()[id], http.MethodGet, "/ready", nil, nil)
	return response.status
}

// WhyNotReady returns the body of a node's /ready, or why there is none.
func (c *Client) WhyNotReady(ctx context.Context, id int) string {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	_, body, err := c.roundTrip(ctx, c.all()[id], http.MethodGet, "/ready", nil, nil)
	if len(body) == 0 {
		return fmt.Sprint(err)
	}
	return strings.TrimSpace(string(body))
}

// Metric returns the value of a node's metric that has no labels.
func (c *Client) Metric(ctx context.Context, id int, name string) (float64, error) {
	_, text, err := c.roundTrip(ctx, c.all()[id], http.MethodGet, "/metrics", nil, nil)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(text)) {
		if value, ok := strings.CutPrefix(line, name+" "); ok {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("node %d has no metric %s", id, name)
}

type reply struct {
	status int
	header http.Header
}

// open sends a request, and returns once its answer begins.
func (c *Client) open(ctx context.Context, pool *http.Transport, method, url string, header http.Header, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.GetBody = nil // with it, the transport would resend some requests by itself
	if header != nil {
		request.Header = header.Clone()
	}
	if token := c.token(); token != "" && header.Get("Authorization") == "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return pool.RoundTrip(request)
}

func (c *Client) roundTrip(ctx context.Context, n *node, method, path string, header http.Header, body []byte) (reply, []byte, error) {
	response, err := c.open(ctx, n.pool, method, n.url+path, header, body)
	if err != nil {
		n.pool.CloseIdleConnections() // a machine that lost power has forgotten them all
		return reply{}, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return reply{response.StatusCode, response.Header}, answer, err
}

// decoder fills in an answer, and reports what is wrong with its form.
type decoder interface {
	decode(op *history.Op, r reply, body []byte) error
}

// send posts a request to a node, or gets it if it has a query string, and records op with the answer.
func (c *Client) send(n *node, names decoder, op *history.Op, path string, header http.Header, body []byte) {
	if op.Batch != 0 || op.Edit != nil || op.Kind == history.Seal || op.Kind == history.RuledChange {
		c.writing.RLock()
		defer c.writing.RUnlock()
	}
	limit := patience
	if op.Kind == history.Seal {
		limit = sealPatience
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	method := http.MethodPost
	if strings.Contains(path, "?") && body == nil {
		method = http.MethodGet
	}
	op.ID, op.Node = int(c.lastOp.Add(1)), n.id
	n.open.Add(1)
	op.Call = c.Record.Now()
	response, answer, err := c.roundTrip(ctx, n, method, path, c.asMember(path, header), body)
	op.Return = c.Record.Now()
	n.open.Add(-1)
	if err != nil {
		op.Error = err.Error()
		n.resting.Store(op.Return + int64(50*time.Millisecond))
	} else if err := names.decode(op, response, answer); err != nil {
		op.Malformed, op.Lines = err.Error(), nil
	}
	c.Record.Op(op)
}

// Trust returns TLS settings that accept the certificate in a file, or the system's if there is no file.
func Trust(path string) (*tls.Config, error) {
	if path == "" {
		return &tls.Config{}, nil
	}
	pem, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return &tls.Config{RootCAs: roots}, nil
}
