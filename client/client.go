// Package client talks to a Shardline cluster over HTTP.
//
// A Client spreads requests over the nodes it was given, and moves a request to another node when its
// node fails or falls silent. Every request is safe to repeat: reads change nothing, and a point that is
// written twice is stored once.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// Defaults of a Config.
const (
	DefaultSilence  = 200 * time.Millisecond
	DefaultRetryFor = 30 * time.Second
)

// mostInOrder is the longest list of nodes that is used in the order given.
const mostInOrder = 8

// Config says how to reach a cluster. Only URLs is required.
type Config struct {
	// URLs are the HTTP addresses of some nodes, such as http://127.0.0.1:8400.
	URLs []string
	// OnlyURLs keeps all requests to those, as does a negative RetryFor. Otherwise, in a cluster of over 64 nodes, reads
	// move to a few gateways that the cluster names, if the client can reach those.
	OnlyURLs bool
	// Token is the cluster's read or write token, if it has them.
	Token string
	// CAFile names a PEM file of the authorities to trust for https, in place of the system's.
	CAFile string
	// Silence is how long a node may leave a health check unanswered before its requests also go to
	// another node. Keep it above the round trip. A slow request to a healthy node is never repeated.
	// If it is zero, it follows the recent round trips, from 40 ms to DefaultSilence.
	Silence time.Duration
	// RetryFor is how long a request is tried again after its first failure.
	// If it is negative, each node is tried at most once. At most 1,024 reads at a time try an
	// overloaded cluster again, and the others spend this time waiting for their turn.
	//
	// If it is zero it is DefaultRetryFor, but a chart or an aggregate returns Overloaded within
	// about 3 s, and at once when the Client has lately repeated over a tenth of them.
	RetryFor time.Duration
	// Transport, if set, replaces the client's own, and CAFile is not used. Unless it is an *http.Transport, requests keep
	// to URLs, as the client cannot check where its connections lead.
	Transport http.RoundTripper
	// Memory, if set, counts each answer while it is read and decoded. If that fails, the request returns its error.
	Memory Memory
}

// Client is a connection pool to one cluster. It is safe for concurrent use.
type Client struct {
	http       *http.Client
	token      string
	memory     Memory
	silence    silence
	retryFor   time.Duration
	renewEvery time.Duration // of an export's snapshot
	budget     *retryBudget  // nil if RetryFor was given
	nodes      []*node
	gateways   gateways
	turn       atomic.Uint64
	flights    atomic.Int64  // calls in progress
	retrying   chan struct{} // has a token for each read whose turn it is to try an overloaded cluster again
}

// New returns a Client. It does not connect.
func New(cfg Config) (*Client, error) {
	if len(cfg.URLs) == 0 {
		return nil, errors.New("no node URL was given")
	}
	transport := cfg.Transport
	if transport == nil {
		var err error
		transport, err = NewTransport(cfg.CAFile)
		if err != nil {
			return nil, err
		}
	}
	c := &Client{
		http:       httpOver(transport),
		token:      cfg.Token,
		memory:     cfg.Memory,
		silence:    silence{most: cmp.Or(max(cfg.Silence, 0), DefaultSilence), fixed: cfg.Silence > 0},
		retryFor:   cmp.Or(cfg.RetryFor, DefaultRetryFor),
		renewEvery: defaultRenewEvery,
		retrying:   make(chan struct{}, mostRetrying),
		gateways:   gateways{off: cfg.OnlyURLs || cfg.RetryFor < 0},
	}
	if cfg.RetryFor == 0 {
		c.budget = new(retryBudget)
	}
	for _, address := range cfg.URLs {
		if !strings.Contains(address, "://") {
			address = "http://" + address
		}
		u, err := url.Parse(address)
		if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return nil, fmt.Errorf("node URL %q is not of the form http://HOST:PORT or https://HOST:PORT", address)
		}
		c.nodes = append(c.nodes, &node{url: strings.TrimRight(address, "/"), http: c.http})
	}
	// A long list names each machine's nodes together, and taken in turn they would put all the load on one
	// machine after another.
	if len(c.nodes) > mostInOrder {
		rand.Shuffle(len(c.nodes), func(i, j int) { c.nodes[i], c.nodes[j] = c.nodes[j], c.nodes[i] })
	}
	return c, nil
}

func httpOver(transport http.RoundTripper) *http.Client {
	// Following a redirect would turn a write into a GET, whose success means nothing.
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// NewTransport returns the transport that a Client uses by default, for callers who want to wrap it.
func NewTransport(caFile string) (*http.Transport, error) {
	t := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     time.Minute,
		// Answers shrink too little to be worth the time.
		DisableCompression: true,
		Protocols:          new(http.Protocols),
	}
	// Over HTTP/2 a health check would wait behind an export's bytes, and all calls would share one dead connection.
	t.Protocols.SetHTTP1(true)
	if caFile == "" {
		return t, nil
	}
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read the CA file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("CA file %s holds no PEM certificate", caFile)
	}
	t.TLSClientConfig = &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}
	return t, nil
}

// Close closes idle connections.
func (c *Client) Close() {
	c.http.CloseIdleConnections()
	c.gateways.mu.Lock()
	defer c.gateways.mu.Unlock()
	for _, n := range c.gateways.order {
		n.http.CloseIdleConnections()
	}
}

// Seal returns once every point acknowledged before the call is in sealed slices.
func (c *Client) Seal(ctx context.Context) error {
	_, err := c.do(ctx, &call{method: http.MethodPost, path: "/api/v1/admin/seal", writes: true, discards: true})
	return err
}

// Health returns nil once some node can serve requests.
func (c *Client) Health(ctx context.Context) error {
	_, err := c.do(ctx, &call{method: http.MethodGet, path: "/health", writes: true, discards: true})
	return err
}

func (c *Client) getJSON(ctx context.Context, path string, query url.Values, into any) error {
	r, err := c.do(ctx, &call{method: http.MethodGet, path: path + "?" + query.Encode()})
	if err != nil {
		return err
	}
	defer r.release()
	if err := json.Unmarshal(r.body.Bytes(), into); err != nil {
		return fmt.Errorf("decode the answer from %s: %w", r.node.url, err)
	}
	return nil
}
