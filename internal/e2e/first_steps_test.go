package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/node/local"
)

func TestHelpAndVersion(t *testing.T) {
	s := &site{Cluster: &local.Cluster{}, t: t, dir: t.TempDir()}
	s.wantText(s.shardline("--version"), s.shardline("version"))
	s.wantText(s.shardline("help"), "Usage: shardline <command>")
	s.wantText(s.shardline("help", "admin", "delete"), "Usage: shardline admin delete")
	s.wantText(s.shardline("import", "--dry-run", "--timezone", "-07:00", s.save("west.csv", "time,v\n2025-02-18 09:00,1\n")), "from 2025-02-18T16:00:00Z")
}

func TestANodesSettingsAndARefusedCorrection(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "300MiB")
	s := openSite(t, local.Options{Nodes: 1, Dir: t.TempDir(), Memory: 1 << 30, Args: []string{"--strings", "skip"}})
	resp, err := http.Get(s.URLs()[0] + "/metrics")
	s.check(err)
	defer resp.Body.Close()
	s.wantText(string(must(io.ReadAll(resp.Body))), "shardline_memory_limit_bytes 3.145728e+08")

	must(s.client.Write(t.Context(), []byte(`m state="on",v=1 1704067200000000000`), client.WriteOptions{}))
	_, err = s.client.Write(t.Context(), []byte("m v=2 1704067200000000000"), client.WriteOptions{})
	s.wantText(fmt.Sprint(err), "shardline admin delete")
	correction := s.save("m.csv", "time,v\n2024-01-01,2\n")
	_, err = s.run(binary, "import", correction)
	s.wantText(fmt.Sprint(err), "shardline admin delete")
	s.shardline("admin", "delete", "v", "--yes")
	s.shardline("import", correction)

	t.Setenv("GOMEMLIMIT", "100MiB")
	_, err = s.run(binary, "node", "--dir", t.TempDir())
	s.wantText(fmt.Sprint(err), "GOMEMLIMIT is 104857600 bytes")
}

func TestExamplesOnASecuredCluster(t *testing.T) {
	python := pythonWithArrow(t)
	s, port := &site{Cluster: &local.Cluster{}, t: t, dir: t.TempDir()}, must(child.FreePorts(2))
	s.shardline("secure", "--out", s.dir, "--host", "localhost")
	for line := range strings.Lines(string(must(os.ReadFile(filepath.Join(s.dir, "shardline.env"))))) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		t.Setenv(name, strings.Trim(value, `"`))
	}
	url, listen := fmt.Sprint("https://localhost:", port), fmt.Sprint("127.0.0.1:", port+1)
	node := s.command(binary, "node", "--dir", "data", "--http", fmt.Sprint("127.0.0.1:", port), "--listen", listen, "--seed", listen, "--memory", "256MiB")
	s.check(node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // the test's context ends it
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if _, err := s.run(binary, "create", "--nodes", "1", "--url", url); err == nil || time.Since(began) > time.Minute {
			s.check(err)
			break
		}
	}
	s.shardline("import", example("readings.csv"), "--url", url)
	out, err := s.run(python, example("read_chart.py"), url, "wind_speed", "2000-01-01T00:00:00Z", "now")
	s.check(err)
	s.wantText(out, "wind_speed {'_measurement': 'readings'")
}
