package api

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/api/activity"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
)

const (
	maxClientName = 64
	maxAsksBytes  = 300
)

// clientOf names the sender by its token or else its address, for fair queueing and for operators. Users behind one proxy are told apart by a header.
func clientOf(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	if caller, err := access.From(r.Context()); err == nil && caller.Named {
		host = caller.Name
	}
	if name := cmp.Or(r.Header.Get("X-Shardline-Client"), r.Header.Get("X-Grafana-User")); name != "" {
		return host + "/" + cut(name, maxClientName)
	}
	return host
}

// cut returns a copy of the start of a text, in whole characters.
func cut(text string, bytes int) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), bytes)], ""))
}

// visit is what is known of a request beyond its answer.
type visit struct {
	route, client string
	began         time.Time
	asks          string // if it is a query
	running       *activity.Running
	details       []any // for the log, if it proves slow
	received      int64 // bytes of its body
	refusal       string
}

// showQuery lists a request among the running queries.
func (s *server) showQuery(w *response, asks string) {
	w.asks = cut(asks, maxAsksBytes)
	w.running = s.Activity.Begin(activity.Query{Client: w.client, Route: w.route, Asks: w.asks, Age: time.Since(w.began)})
}

// describe says in a few words what a scope asks for.
func describe(scope *chart.Scope) string {
	text := "all series"
	if len(scope.Selectors) > 0 {
		text = cut(scope.Selectors[0], maxAsksBytes/2)
	} else if len(scope.Exact) > 0 {
		text = cut(scope.Exact[0].String(), maxAsksBytes/2)
	} else if len(scope.Derived) > 0 {
		text = cut("the formula "+scope.Derived[0].Name+scope.Derived[0].Devices, maxAsksBytes/2)
	}
	if more := len(scope.Selectors) + len(scope.Exact) + len(scope.Derived) - 1; more > 0 {
		text += fmt.Sprintf(" and %d more", more)
	}
	if span := scope.End - scope.Start; span > 0 && span < int64(200*365*24*time.Hour) { // a longer one has an open end
		from, to := time.Unix(0, scope.Start).UTC(), time.Unix(0, scope.End).UTC()
		text += " from " + from.Format(time.RFC3339) + " to " + to.Format(time.RFC3339)
	}
	return text
}

// account logs a request that was slow, and counts one that needs a token.
func (s *server) account(w *response, needs role, took time.Duration) {
	w.running.End()
	if took >= s.SlowQuery && (needs != writer || s.mayLogSlowWrite()) {
		s.logSlow(w, took)
	}
	if needs < reader {
		return
	}
	used := activity.Usage{Requests: 1, Waited: took}
	if needs == writer {
		used.WrittenBytes = w.received
	}
	if w.status >= http.StatusBadRequest && w.status != statusAbandoned {
		if w.status == http.StatusServiceUnavailable {
			used.Refused = 1
		} else {
			used.Errors = 1
		}
		s.refusals.add(w)
	}
	s.Activity.Count(w.client, used)
}

// mayLogSlowWrite allows one a second, as a stall makes thousands slow at once.
func (s *server) mayLogSlowWrite() bool {
	now, next := s.Runtime.Now(), s.slowWriteWarnings.Load()
	return int64(now) >= next && s.slowWriteWarnings.CompareAndSwap(next, int64(now+time.Second))
}

// logSlow leaves out the query string, which may hold a token.
func (s *server) logSlow(w *response, took time.Duration) {
	message, attrs := "slow request", []any{"took", took, "client", w.client, "path", cut(w.request.URL.Path, maxAsksBytes), "status", w.status}
	if w.asks != "" {
		message, attrs = "slow query", append(attrs, "asks", w.asks)
	}
	if w.asks == "" && w.received > 0 {
		attrs = append(attrs, "bytes", w.received)
	}
	s.Log.Warn(message, append(attrs, w.details...)...)
}

// refusalLog writes one line for all the refusals of a period, which begins with the first of them.
type refusalLog struct {
	log    *slog.Logger
	period time.Duration

	mu      sync.Mutex
	count   int
	kinds   map[string]int // by route and status
	clients activity.Sum
	example string // the latest message
}

func (l *refusalLog) add(w *response) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count == 0 {
		l.kinds = map[string]int{}
		time.AfterFunc(l.period, l.flush)
	}
	l.count++
	l.kinds[fmt.Sprint(w.route, " ", w.status)]++
	l.clients.Add(&activity.Report{Clients: []activity.Client{{Name: w.client, Usage: activity.Usage{Refused: 1}}}})
	l.example = cmp.Or(w.refusal, l.example)
}

func (l *refusalLog) flush() {
	l.mu.Lock()
	count, kinds, sum, example := l.count, l.kinds, l.clients, l.example
	l.count, l.clients, l.example = 0, activity.Sum{}, ""
	l.mu.Unlock()

	const mostNamed = 5
	var byKind, byClient []string
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		byKind = append(byKind, fmt.Sprint(kind, ": ", kinds[kind]))
	}
	clients := sum.Report().Clients
	activity.Sort(clients, activity.Orders["refusals"])
	for _, c := range clients[:min(len(clients), mostNamed)] {
		byClient = append(byClient, fmt.Sprint(c.Name, ": ", c.Usage.Refused))
	}
	l.log.Warn("refused requests", "count", count, "within", l.period, "routes", strings.Join(byKind, ", "),
		"clients", strings.Join(byClient, ", "), "example", cut(example, maxAsksBytes))
}
