// Package bench loads a synthetic fleet into a cluster, measures dashboards and writes against it,
// and checks a sample of the answers.
package bench

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
)

// Target is the cluster under test.
type Target struct {
	*client.Client
	// Local, if set, holds the nodes' processes, which faults and cold reads need.
	Local *local.Cluster

	urls  []string
	token string
	wire  *wire
	once  []*client.Client // for each node, one that never tries again
}

// client returns the usual client, or one for a single try at a random node.
func (t *Target) client(noRetry bool) *client.Client {
	if noRetry {
		return t.once[rand.IntN(len(t.once))]
	}
	return t.Client
}

// Connect returns the Target at cfg.URLs. CPU figures cover only the nodes that are listed.
func Connect(cfg client.Config) (*Target, error) {
	transport, err := client.NewTransport(cfg.CAFile)
	if err != nil {
		return nil, err
	}
	t := &Target{urls: cfg.URLs, token: cfg.Token, wire: &wire{next: transport}}
	cfg.Transport = t.wire
	t.Client, err = client.New(cfg)
	t.once = make([]*client.Client, len(t.urls))
	for i := 0; i < len(t.urls) && err == nil; i++ {
		cfg.URLs, cfg.RetryFor = t.urls[i:i+1], -1
		t.once[i], err = client.New(cfg)
	}
	return t, err
}

// Start starts or reopens a cluster on this machine, and returns it as a Target.
func Start(ctx context.Context, opts local.Options) (*Target, error) {
	cluster, err := local.Start(ctx, opts)
	if err != nil {
		return nil, err
	}
	t, err := Connect(client.Config{URLs: cluster.URLs(), Token: opts.Token})
	if err != nil {
		cluster.Stop()
		return nil, err
	}
	t.Local = cluster
	return t, nil
}

// Close stops the nodes that Start started.
func (t *Target) Close() {
	t.wire.next.CloseIdleConnections()
	if t.Local != nil {
		t.Local.Stop()
	}
}

// wire sees what the client hides: refusals that it retried, and when an answer's last byte came.
type wire struct {
	next     *http.Transport
	refusals atomic.Int64 // 5xx answers to charts and writes
}

func (w *wire) RoundTrip(req *http.Request) (*http.Response, error) {
	if name, ok := req.Context().Value(clientKey{}).(string); ok {
		req = req.Clone(req.Context())
		req.Header.Set("X-Shardline-Client", name)
	}
	resp, err := w.next.RoundTrip(req)
	if err != nil || req.Method != http.MethodPost {
		return resp, err
	}
	if resp.StatusCode >= http.StatusInternalServerError {
		w.refusals.Add(1)
	}
	if a, ok := req.Context().Value(arrivalKey{}).(*arrival); ok && resp.StatusCode == http.StatusOK {
		resp.Body = &timedBody{resp.Body, a}
	}
	return resp, nil
}

// arrival is when the last byte came for the requests of one context. Decoding the answers that are
// checked then adds nothing to their wait.
type arrival struct{ at atomic.Pointer[time.Time] }

type (
	arrivalKey struct{}
	clientKey  struct{}
)

type timedBody struct {
	io.ReadCloser
	arrival *arrival
}

func (b *timedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		now := time.Now()
		b.arrival.at.Store(&now)
	}
	return n, err
}

// sleepUntil reports whether the time came before ctx ended.
func sleepUntil(ctx context.Context, at time.Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(at)):
	}
	return ctx.Err() == nil
}

// endpoint is for one node, whose URL may lack its scheme.
func endpoint(url, path string) string {
	if !strings.Contains(url, "://") {
		url = "http://" + url
	}
	return strings.TrimRight(url, "/") + path
}

func (t *Target) newRequest(ctx context.Context, method, url, path string, body io.Reader) (*http.Request, error) {
	req, err := http.NewRequestWithContext(ctx, method, endpoint(url, path), body)
	if err == nil && t.token != "" {
		req.Header.Set("Authorization", "Bearer "+t.token)
	}
	return req, err
}
