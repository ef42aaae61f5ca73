package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// largeCluster has one node that the client is given, and nine that it lists, of which two are to be used at first.
type largeCluster struct {
	given  *fakeNode
	listed []*fakeNode

	self          atomic.Pointer[string] // what the given node takes for its address
	busy, foreign atomic.Bool            // the listed nodes are busy; have other tokens
	replaced      atomic.Bool            // by those of another cluster
	lists         atomic.Int64
}

func newLargeCluster(t *testing.T) *largeCluster {
	l := new(largeCluster)
	serve := func(w http.ResponseWriter, r *http.Request) {
		if l.foreign.Load() && r.Host != l.given.Listener.Addr().String() {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		if l.replaced.Load() && r.Host != l.given.Listener.Addr().String() {
			w.Header().Set(clusterHeader, "theirs")
			return
		}
		w.Header().Set(gatewayHeader, map[bool]string{true: "busy", false: "calm"}[l.busy.Load()])
		var hosts []string
		for _, n := range l.listed {
			hosts = append(hosts, n.Listener.Addr().String())
		}
		if r.URL.Path == "/api/v1/gateways" {
			l.lists.Add(1)
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"self": *l.self.Load(), "gateways": hosts, "first": 2})
	}
	l.given = newFakeNode(t, serve)
	for range 9 {
		l.listed = append(l.listed, newFakeNode(t, serve))
	}
	l.self.Store(new(l.given.Listener.Addr().String()))
	return l
}

// used returns how far down the list the client has gone.
func (l *largeCluster) used() (count int) {
	for i, n := range l.listed {
		if n.requests.Load() > 0 {
			count = i + 1
		}
	}
	return count
}

func readUntil(t *testing.T, c *Client, done func() bool) {
	t.Helper()
	for deadline, more := time.Now().Add(time.Minute), 20; more > 0; time.Sleep(time.Millisecond) {
		if err := c.getJSON(t.Context(), "/api/v1/labels", nil, new(any)); err != nil || time.Now().After(deadline) {
			t.Fatalf("the client did not get there: %v", err)
		}
		if done() {
			more--
		}
	}
}

func TestReadsGoToAFewListedGatewaysUntilThoseAreBusy(t *testing.T) {
	l := newLargeCluster(t)
	c := connect(t, Config{Silence: time.Minute}, l.given)
	readUntil(t, c, func() bool { return l.used() >= 2 })
	before := l.given.requests.Load()
	if readUntil(t, c, func() bool { return true }); l.used() != 2 || l.given.requests.Load() != before {
		t.Errorf("%d gateways were used, and the given node %d times", l.used(), l.given.requests.Load()-before)
	}
	if err := c.Seal(t.Context()); err != nil || l.given.requests.Load() != before+1 {
		t.Errorf("a write did not go to the given node: %v", err)
	}
	l.busy.Store(true)
	if readUntil(t, c, func() bool { return l.used() > 2 }); l.used() != 3 {
		t.Errorf("%d busy gateways were used, want a third", l.used())
	}
	for _, n := range l.listed {
		n.Close()
	}
	readUntil(t, c, func() bool { return l.given.requests.Load() > before+1 })
}

func TestGatewaysThatRefuseTheTokenFailNoRead(t *testing.T) {
	l := newLargeCluster(t)
	l.foreign.Store(true)
	readUntil(t, connect(t, Config{}, l.given), func() bool { return l.used() > 0 })
}

func TestNoAnswerIsTakenFromAnotherClusterAtAListedAddress(t *testing.T) {
	l := newLargeCluster(t)
	c := connect(t, Config{}, l.given)
	readUntil(t, c, func() bool { return l.used() > 0 })
	l.replaced.Store(true)
	readUntil(t, c, func() bool { return true })
}

func TestTheNewOwnerOfAListedAddressGetsNoTokenAndNoRead(t *testing.T) {
	for name, start := range map[string]func(http.Handler) *httptest.Server{"plain": httptest.NewServer, "TLS": httptest.NewTLSServer} {
		t.Run(name, func(t *testing.T) {
			var sold atomic.Bool
			var reads, visits atomic.Int64
			listed := start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if sold.Load() {
					if visits.Add(1); r.URL.Path != "/health" || r.Header.Get("Authorization") != "" {
						t.Errorf("the new owner got %s with %v", r.URL, r.Header)
					}
					return
				}
				if w.Header().Set(clusterHeader, "ours"); r.URL.Path != "/health" {
					reads.Add(1)
				}
				_, _ = w.Write([]byte("{}"))
			}))
			defer listed.Close()
			given := start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(clusterHeader, "ours")
				w.Header().Set(gatewayHeader, "calm")
				_ = json.NewEncoder(w).Encode(map[string]any{"self": r.Host, "gateways": []string{listed.Listener.Addr().String()}, "first": 1})
			}))
			defer given.Close()
			c := connect(t, Config{URLs: []string{given.URL}, Token: "secret", Silence: time.Minute, Transport: given.Client().Transport})
			readUntil(t, c, func() bool { return reads.Load() > 0 })
			sold.Store(true)
			listed.CloseClientConnections()
			readUntil(t, c, func() bool { return visits.Load() > 0 })
		})
	}
}

func TestAReadThatMeetsASilentGatewayGoesToAGivenNodeNext(t *testing.T) {
	given, silent, other := &node{}, &node{listedBy: "ours"}, &node{listedBy: "ours"}
	f := flight{Client: &Client{nodes: []*node{given}}, preferred: []*node{silent, other}, tried: []*node{silent}}
	if f.next() != given {
		t.Error("after a silence it tried another listed gateway")
	}
	if f.overloaded++; f.next() != other {
		t.Error("after a refusal it left the warm gateways")
	}
}

func TestNoGatewayIsTakenFromBehindAProxy(t *testing.T) {
	l := newLargeCluster(t)
	l.self.Store(new(l.listed[8].Listener.Addr().String()))
	c := connect(t, Config{}, l.given)
	if c.listGateways(c.nodes[0]); l.lists.Load() != 1 || len(c.gateways.preferred(&call{})) > 0 {
		t.Errorf("after %d lists, it prefers %v", l.lists.Load(), c.gateways.order)
	}
}

func TestAClientCanBeKeptToItsURLs(t *testing.T) {
	for _, cfg := range []Config{{OnlyURLs: true}, {RetryFor: -1}} {
		l := newLargeCluster(t)
		if readUntil(t, connect(t, cfg, l.given), func() bool { return true }); l.lists.Load() > 0 || l.used() > 0 {
			t.Errorf("with %+v it looked for gateways", cfg)
		}
	}
}
