package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node/local"
)

// largeSite is the smallest cluster that names gateways. Clients are given only a control voter, which is not among those.
type largeSite struct {
	*site

	voter int
	given string
	first []int // the gateways to use while they are calm
	spare []int // those of them that have no replica
}

func newLargeSite(t *testing.T) *largeSite {
	l := &largeSite{site: openSite(t, local.Options{
		Nodes: cluster.MostSmall + 1, Groups: 1, Dir: t.TempDir(), Memory: 256 << 20, Args: []string{"--cores", "1", "--dead-after", "1h"},
	})}
	must(l.client.Write(t.Context(), []byte("wind,turbine=T1 power=4.25 1\n"), client.WriteOptions{}))
	var list api.GatewayList
	l.check(json.Unmarshal(l.page(0, "/api/v1/gateways"), &list))
	l.voter = slices.IndexFunc(l.URLs(), func(u string) bool { return !slices.Contains(list.Gateways, strings.TrimPrefix(u, "http://")) })
	l.given = l.URLs()[l.voter]
	replicas := must(l.Admin(0).Status(t.Context())).Replicas[1].Replicas
	for _, host := range list.Gateways[:list.First] {
		i := slices.Index(l.URLs(), "http://"+host)
		if l.first = append(l.first, i); !slices.Contains(replicas, "node-"+strconv.Itoa(i)) {
			l.spare = append(l.spare, i)
		}
	}
	return l
}

func (l *largeSite) try(name string, test func(*largeSite)) {
	l.t.Run(name, func(t *testing.T) {
		sub, s := *l, *l.site
		sub.site, s.t = &s, t
		test(&sub)
	})
}

func (l *largeSite) page(node int, path string) []byte {
	reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(l.t.Context(), http.MethodGet, l.URLs()[node]+path, nil)))
	l.check(err)
	defer reply.Body.Close()
	return must(io.ReadAll(reply.Body))
}

// charts returns how many some nodes have answered.
func (l *largeSite) charts(nodes ...int) (count int) {
	for _, node := range nodes {
		for line := range strings.Lines(string(l.page(node, "/metrics"))) {
			if text, ok := strings.CutPrefix(line, `shardline_http_requests_total{route="/api/v1/chart",status="200"}`); ok {
				count += must(strconv.Atoi(strings.TrimSpace(text)))
			}
		}
	}
	return count
}

// reader returns a function that reads through one Go client. Unless listed is nil, it stands for dialling any address but the given one.
func (l *largeSite) reader(given string, listed func(context.Context, string) (net.Conn, error)) func() {
	transport := must(client.NewTransport(""))
	transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		if listed == nil || "http://"+address == given {
			return dialTCP(ctx, address)
		}
		return listed(ctx, address)
	}
	c := must(client.New(client.Config{URLs: []string{given}, Transport: transport}))
	l.t.Cleanup(c.Close)
	return func() {
		got, err := c.Chart(l.t.Context(), &client.ChartRequest{Scope: client.Scope{Selectors: []string{"power"}, Start: "0", End: "now"}})
		if l.check(err); len(got.Lines) != 1 || !slices.Equal(got.Lines[0].V, []float64{4.25}) {
			l.t.Fatalf("the chart has %+v", got.Lines)
		}
	}
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// readers returns one of each kind.
func (l *largeSite) readers(given string) map[string]func() {
	query := func(url string) { l.wantText(l.shardline("query", "power", "-f", "csv", "--url", url), "4.25") }
	all := map[string]func(){"the Go client": l.reader(given, nil), "a command": func() { query(given) }}
	if python, err := exec.LookPath(cmp.Or(os.Getenv("PYTHON"), "python3")); err == nil {
		all["Python"] = func() {
			found, err := l.run(python, example("find_gateway.py"), given)
			l.check(err)
			l.wantText(l.shardline("query", "power", "-f", "csv", "--only-urls", "--url", strings.TrimSpace(found)), "4.25")
		}
	}
	return all
}

func (l *largeSite) readUntil(what string, read func(), done func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); read() {
		if time.Now().After(deadline) {
			l.t.Fatalf("%s did not get there", what)
		}
	}
}

func (l *largeSite) wantAllToReach(readers map[string]func(), nodes ...int) {
	l.t.Helper()
	for name, read := range readers {
		before := l.charts(nodes...)
		l.readUntil(name, read, func() bool { return l.charts(nodes...) > before })
	}
}

// No read may fail, or have another answer, whatever becomes of the gateways that were found.
func TestClientsFindWarmGatewaysAndNeverDependOnThem(t *testing.T) {
	l := newLargeSite(t)
	l.try("found", func(l *largeSite) {
		l.wantAllToReach(l.readers(l.given), l.first...)
		before := l.charts(l.voter)
		if l.shardline("query", "power", "--only-urls", "--url", l.given); l.charts(l.voter) != before+1 {
			l.t.Error("with --only-urls, a command used another node")
		}
	})
	l.try("behind a proxy", func(l *largeSite) {
		proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(must(url.Parse(l.given))))
		defer proxy.Close()
		for name, read := range l.readers(proxy.URL) {
			before := l.charts(l.first...)
			for range 5 {
				read()
			}
			if l.charts(l.first...) != before {
				l.t.Errorf("%s went around the proxy", name)
			}
		}
	})
	l.try("out of reach", func(l *largeSite) {
		stranger := newSite(l.t, 1).Nodes()[0].HTTP
		for name, dial := range map[string]func(context.Context) (net.Conn, error){
			"refused":         func(context.Context) (net.Conn, error) { return nil, syscall.ECONNREFUSED },
			"dropped":         func(context.Context) (net.Conn, error) { <-l.t.Context().Done(); return nil, syscall.ETIMEDOUT },
			"another cluster": func(ctx context.Context) (net.Conn, error) { return dialTCP(ctx, stranger) },
		} {
			var tries atomic.Int64
			read := l.reader(l.given, func(ctx context.Context, _ string) (net.Conn, error) { tries.Add(1); return dial(ctx) })
			l.readUntil(name, read, func() bool { return tries.Load() >= int64(len(l.first)) })
			for range 50 {
				read()
			}
		}
	})
	l.try("paused", func(l *largeSite) {
		readers := l.readers(l.given)
		l.wantAllToReach(readers, l.spare...)
		for _, i := range l.spare {
			l.check(l.Signal(i, syscall.SIGSTOP))
			l.t.Cleanup(func() { _ = l.Signal(i, syscall.SIGCONT) }) // or after a failure the next case would hang
		}
		for _, read := range readers {
			read()
		}
		for _, i := range l.spare {
			l.check(l.Signal(i, syscall.SIGCONT))
		}
		l.wantAllToReach(readers, l.spare...)
	})
	l.try("killed", func(l *largeSite) {
		readers := l.readers(l.given)
		l.wantAllToReach(readers, l.spare[1:]...)
		for _, i := range l.spare[1:] {
			l.KillNode(i)
		}
		l.wantAllToReach(readers, l.spare[0])
		l.KillNode(l.spare[0])
		for _, read := range readers {
			read()
		}
	})
}
