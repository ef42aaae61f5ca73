package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/child"
)

// cluster is a run of `shardline up`, known only through cluster.json and HTTP.
type cluster struct {
	t     *testing.T
	Nodes []struct {
		HTTP, Dir string
		PID       int
		Argv      []string
	}
}

func up(t *testing.T, nodes int, slice string) *cluster {
	t.Helper()
	dir := t.TempDir()
	port, err := child.FreePorts(4 * nodes)
	must(t, err)
	cmd := exec.Command(binary, "up", "--nodes", fmt.Sprint(nodes), "--dir", dir, "--port", fmt.Sprint(port), "--slice", slice)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() {
		must(t, cmd.Process.Signal(syscall.SIGTERM))
		must(t, cmd.Wait())
	})
	if line, err := bufio.NewReader(out).ReadString('\n'); !strings.Contains(line, "ready") {
		t.Fatalf("up printed %q: %v", line, err)
	}
	list, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	must(t, err)
	c := &cluster{t: t}
	must(t, json.Unmarshal(list, c))
	for i, n := range c.Nodes {
		if len(c.Nodes) != nodes || n.HTTP != fmt.Sprint("127.0.0.1:", port+i) || !filepath.IsAbs(n.Dir) || !filepath.IsAbs(n.Argv[0]) {
			t.Fatalf("cluster.json: %s", list)
		}
	}
	return c
}

func (c *cluster) until(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("waited a minute for %s", what)
		}
	}
}

func (c *cluster) kill(nodes ...int) {
	for _, i := range nodes {
		must(c.t, syscall.Kill(c.Nodes[i].PID, syscall.SIGKILL))
	}
	for _, i := range nodes {
		c.until("a node to end", func() bool { return syscall.Kill(c.Nodes[i].PID, 0) != nil })
		if conn, err := net.Dial("tcp", c.Nodes[i].HTTP); err == nil {
			conn.Close()
			c.t.Fatalf("node %d was started again", i)
		}
	}
}

// restart runs nodes' argv, and waits until they are ready.
func (c *cluster) restart(nodes ...int) {
	for _, i := range nodes {
		cmd, ended := exec.Command(c.Nodes[i].Argv[0], c.Nodes[i].Argv[1:]...), make(chan error, 1)
		must(c.t, cmd.Start())
		go func() { ended <- cmd.Wait() }()
		c.t.Cleanup(func() { _, _ = cmd.Process.Kill(), <-ended })
		c.Nodes[i].PID = cmd.Process.Pid
	}
	for _, i := range nodes {
		c.until("/ready", func() bool { return c.try(i, "GET /ready", "").status == http.StatusOK })
	}
}

type answer struct {
	status int // zero if there was none, and then body says why
	header http.Header
	body   string
}

// try sends a request such as "POST /write" once, on a new connection. Headers are name and value in turn.
func (c *cluster) try(node int, request, body string, headers ...string) answer {
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequest(method, "http://"+c.Nodes[node].HTTP+path, strings.NewReader(body))
	if err != nil {
		return answer{body: err.Error()}
	}
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Close = true
	response, err := (&http.Client{Timeout: 2 * time.Minute}).Do(r)
	if err != nil {
		return answer{body: err.Error()}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{body: err.Error()}
	}
	return answer{response.StatusCode, response.Header, string(text)}
}

// expect requires a status and some pieces of the body, in order.
func (a answer) expect(t *testing.T, status int, pieces ...string) answer {
	t.Helper()
	rest, ok := a.body, a.status == status
	for _, piece := range pieces {
		if ok {
			_, rest, ok = strings.Cut(rest, piece)
		}
	}
	if !ok {
		t.Errorf("want %d with %q, got %d: %.1000s", status, pieces, a.status, a.body)
	}
	return a
}

type decoded struct {
	Snapshot   string
	Start, End int64
	Series     []struct {
		Name   string
		Labels map[string]string
		Raw    int64 `json:"raw_points"`
		T      []int64
		V      []float64
	}
	Message, Error string
	Needed         int64 `json:"needed_bytes"`
	Limit          int64 `json:"limit_bytes"`
	Refused        []struct{ Line int }
}

func (a answer) decode(t *testing.T) (d decoded) {
	t.Helper()
	if err := json.Unmarshal([]byte(a.body), &d); err != nil {
		t.Fatalf("%d %.200s: %v", a.status, a.body, err)
	}
	return d
}
