package s3test

import (
	"bytes"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
)

// Fault is how a Proxy misbehaves.
type Fault int32

// The last two strike half the requests.
const (
	Well Fault = iota
	Slow       // by up to 2 s
	Down       // it drops each connection
	Hanging
	Throttling
	Lying // it changes a byte of a range
)

// A Proxy adds a latency like that of Amazon's S3.
const usualDelay, rareDelay, rareShare = 30 * time.Millisecond, 300 * time.Millisecond, 100

// Proxy stands before a server on loopback. It adds 30 ms to each request, and 300 ms more to one in a hundred.
type Proxy struct {
	backups.Location // by way of the proxy
	// Reads and ReadBytes count the requests for ranges, and what the server has answered to them.
	Reads, ReadBytes atomic.Int64
	// Watch, if set, is called with each request, before the server gets it and after the server has answered.
	Watch atomic.Pointer[func(r *http.Request, answered bool)]

	fault  atomic.Int32
	server *httptest.Server
	next   *httputil.ReverseProxy
}

// NewProxy starts a proxy for the server of a location.
func NewProxy(at backups.Location) *Proxy {
	p := &Proxy{Location: at}
	p.next = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", strings.TrimPrefix(at.Endpoint, "http://")
		}, // the Host is signed
		Transport: &http.Transport{MaxIdleConnsPerHost: 4096, DisableCompression: true},
		ErrorLog:  log.New(io.Discard, "", 0), ModifyResponse: p.pass, BufferPool: pool{},
	}
	p.server = httptest.NewServer(http.HandlerFunc(p.serve))
	p.Endpoint = p.server.URL
	return p
}

type pool struct{}

func (pool) Get() []byte  { return buffers.Get(128 << 10) }
func (pool) Put(b []byte) { buffers.Put(b) }

// Environment returns the variables that lead a process to the proxy.
func (p *Proxy) Environment() []string {
	return []string{
		"AWS_ENDPOINT_URL_S3=" + p.Endpoint, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=" + p.KeyID, "AWS_SECRET_ACCESS_KEY=" + p.Secret, "AWS_SESSION_TOKEN=",
	}
}

// Set replaces the fault.
func (p *Proxy) Set(fault Fault) { p.fault.Store(int32(fault)) }

func (p *Proxy) has(fault Fault) bool { return Fault(p.fault.Load()) == fault }

// Close stops the proxy.
func (p *Proxy) Close() {
	p.Set(Down)
	p.server.CloseClientConnections()
	p.server.Close()
}

func (p *Proxy) serve(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Range") != "" {
		p.Reads.Add(1)
	}
	delay := usualDelay
	if rand.IntN(rareShare) == 0 {
		delay += rareDelay
	}
	if p.has(Slow) {
		delay += rand.N(2 * time.Second)
	}
	for more := true; more; more = p.has(Hanging) {
		if sched.Sleep(r.Context(), sched.Real, delay) != nil {
			return
		}
	}
	switch {
	case p.has(Down):
		panic(http.ErrAbortHandler)
	case p.has(Throttling) && rand.IntN(2) == 0:
		http.Error(w, "<Error><Code>SlowDown</Code><Message>too many requests</Message></Error>", http.StatusServiceUnavailable)
	default:
		p.watch(r, false)
		p.next.ServeHTTP(w, r)
	}
}

func (p *Proxy) watch(r *http.Request, answered bool) {
	if watch := p.Watch.Load(); watch != nil {
		(*watch)(r, answered)
	}
}

func (p *Proxy) pass(resp *http.Response) error {
	p.watch(resp.Request, true)
	if resp.StatusCode != http.StatusPartialContent {
		return nil
	}
	p.ReadBytes.Add(resp.ContentLength)
	if !p.has(Lying) || rand.IntN(2) == 0 {
		return nil
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil {
		body[rand.IntN(len(body))]++
		resp.Body = io.NopCloser(bytes.NewReader(body))
	}
	return err
}
