package server_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/node/local/localtest"
)

// binary is the program that these tests run.
var binary string

func TestMain(m *testing.M) { localtest.Main(m, &binary) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	end := time.Now().Add(90 * time.Second)
	for err := try(); err != nil; err = try() {
		if time.Now().After(end) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func showLogs(t *testing.T, dir string) {
	logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range logs {
		if data, err := os.ReadFile(path); err == nil && t.Failed() {
			t.Logf("%s:\n%s", filepath.Base(path), data[max(0, len(data)-4000):])
		}
	}
}

func start(t *testing.T, nodes int, args ...string) *local.Cluster {
	t.Helper()
	dir := t.TempDir()
	t.Cleanup(func() { showLogs(t, dir) })
	c, err := local.Start(t.Context(), local.Options{Binary: binary, Nodes: nodes, Dir: dir, Slice: time.Minute, Groups: 6, Args: args})
	check(t, err)
	t.Cleanup(c.Stop)
	return c
}

func freePorts(t *testing.T, n int) int {
	t.Helper()
	port, err := child.FreePorts(n)
	check(t, err)
	return port
}

// run runs a command to its end, and returns all that it printed.
func run(t *testing.T, env []string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", args, err, out)
	}
	return string(out), err
}

func mustRun(t *testing.T, args ...string) string {
	t.Helper()
	out, err := run(t, nil, args...)
	check(t, err)
	return out
}

// spawn starts a command that runs until the test ends.
func spawn(t *testing.T, env []string, args ...string) (*exec.Cmd, *bufio.Reader) {
	t.Helper()
	cmd, log := exec.Command(binary, args...), new(bytes.Buffer)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), log
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait()
		if t.Failed() {
			t.Logf("%v:\n%s", args, log)
		}
	})
	return cmd, bufio.NewReader(out)
}

// join starts one more node, and returns its URL.
func join(t *testing.T, c *local.Cluster, name string, seed int) string {
	t.Helper()
	argv, port := c.Nodes()[seed].Argv, freePorts(t, 2)
	url := fmt.Sprintf("http://127.0.0.1:%d", port)
	spawn(t, nil, "node", "--dir", t.TempDir(), "--name", name, "--failure-domain", name, "--http", url[len("http://"):],
		"--listen", fmt.Sprint("127.0.0.1:", port+1), "--seed", argv[slices.Index(argv, "--listen")+1])
	eventually(t, func() error { return (&admin.Client{URL: url}).Check(t.Context(), "/ready") })
	return url
}

// atRest waits until the cluster has no problem but the expected ones, moves nothing, and satisfies ok.
func atRest(t *testing.T, url string, ok func(*admin.Status) bool, expected ...string) (s *admin.Status) {
	t.Helper()
	eventually(t, func() (err error) {
		s, err = (&admin.Client{URL: url}).Status(t.Context())
		if err == nil && (s.Moving > 0 || !slices.Equal(s.Problems, expected) || !ok(s)) {
			err = fmt.Errorf("not at rest: %+v", s)
		}
		return err
	})
	return s
}

func always(*admin.Status) bool { return true }

func post(url, body string, want int) ([]byte, error) {
	resp, err := http.Post(url, "text/plain", strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != want {
		err = fmt.Errorf("%s: %s: %s", url, resp.Status, data)
	}
	return data, err
}

const devices = 24

// write stores the value i at second 10i of every device.
func write(url string, i int) error {
	var lines strings.Builder
	for d := range devices {
		fmt.Fprintf(&lines, "m,device=%d power=%d %d\n", d, i, 10*i)
	}
	_, err := post(url+"/write?precision=s", lines.String(), http.StatusNoContent)
	return err
}

func seal(url string) error {
	_, err := post(url+"/api/v1/admin/seal", "", http.StatusNoContent)
	return err
}

// verify checks that every device has exactly the first n writes.
func verify(url string, n int) error {
	data, err := post(url+"/api/v1/chart", fmt.Sprintf(`{"series":["power"],"start":0,"end":"now","points":%d}`, n+3), http.StatusOK)
	if err != nil {
		return err
	}
	var chart struct{ Series []struct{ T, V []float64 } }
	if err := json.Unmarshal(data, &chart); err != nil || len(chart.Series) != devices {
		return fmt.Errorf("%s has %d series, want %d (%v)", url, len(chart.Series), devices, err)
	}
	for _, s := range chart.Series {
		for i := range max(n, len(s.V)) {
			if len(s.V) != n || s.V[i] != float64(i) || s.T[i] != float64(i)*10e9 {
				return fmt.Errorf("%s has %v, want 0 to %d", url, s.V, n-1)
			}
		}
	}
	return nil
}

// load writes, seals and charts through the nodes in service. It repeats nothing: any failure fails the test.
type load struct {
	mu     sync.Mutex // held for a step, so that a node is never taken out of service in the middle of one
	urls   []string
	writes atomic.Int64
	stop   func()
}

func startLoad(t *testing.T, urls []string) *load {
	ctx, cancel := context.WithCancel(t.Context())
	l, done := &load{urls: urls}, make(chan struct{})
	l.stop = func() { cancel(); <-done }
	t.Cleanup(l.stop)
	go func() {
		defer close(done)
		for i := 0; ctx.Err() == nil; i++ {
			if err := l.step(i); err != nil {
				t.Errorf("step %d: %v", i, err)
				return
			}
			l.writes.Add(1)
			time.Sleep(20 * time.Millisecond)
		}
	}()
	l.advance(t, 25)
	return l
}

func (l *load) step(i int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := write(l.urls[i%len(l.urls)], i)
	if err == nil && i%20 == 19 {
		err = seal(l.urls[0])
	}
	if err == nil {
		err = verify(l.urls[(i+1)%len(l.urls)], i+1)
	}
	return err
}

func (l *load) use(urls ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.urls = urls
}

// advance waits for more steps.
func (l *load) advance(t *testing.T, steps int64) {
	t.Helper()
	for want := l.writes.Load() + steps; l.writes.Load() < want; time.Sleep(5 * time.Millisecond) {
		if t.Failed() {
			t.FailNow()
		}
	}
}

func except(urls []string, i int) []string { return slices.Delete(slices.Clone(urls), i, i+1) }
