package server_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

// The secret changes on one node after another. Whoever has a removed node's settings then starts an empty node with them.
func TestARemovedNodesSecretIsRevoked(t *testing.T) {
	t.Parallel()
	const token = "a-token-for-all-of-the-nodes"
	first, port, master := "SHARDLINE_SECRET="+strings.Repeat("s", 32), freePorts(t, 12), t.TempDir()
	addr := func(i int) string { return fmt.Sprint("127.0.0.1:", port+i) }
	fileOf := func(i int) string { return filepath.Join(master, fmt.Sprint(i)) }
	copyTo := func(i int) {
		file, err := os.ReadFile(filepath.Join(master, "shardline.env"))
		check(t, err)
		check(t, os.WriteFile(fileOf(i), file, 0o600))
	}
	check(t, os.WriteFile(filepath.Join(master, "shardline.env"), []byte(first+"\nSHARDLINE_WRITE_TOKEN="+token+"\n"), 0o600))
	node := func(i int) {
		name := fmt.Sprint("node-", i)
		spawn(t, []string{first}, "node", "--dir", t.TempDir(), "--name", name, "--failure-domain", name,
			"--http", addr(i), "--listen", addr(6+i), "--seed", addr(6), "--token-file", fileOf(i))
	}
	var urls []string
	for i := range 5 {
		copyTo(i)
		if urls = append(urls, "http://:"+token+"@"+addr(i)); i < 4 {
			node(i)
		}
	}
	operator := []string{"--url", addr(0), "--token", token}
	eventually(t, func() error {
		_, err := run(t, nil, append([]string{"create", "--nodes", "4"}, operator...)...)
		return err
	})
	mustRun(t, append([]string{"admin", "remove", "node-3"}, operator...)...)

	load := startLoad(t, urls[:3])
	for step, flag := range []string{"--add-secret", "--drop-old-secrets"} {
		mustRun(t, "secure", "--out", master, flag)
		for i := range 3 {
			copyTo(i)
			eventually(t, func() error { return wantMetric(urls[i], fmt.Sprint("shardline_secrets ", 2-step)) })
			load.advance(t, 20)
		}
	}
	node(4)
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		status, err := (&admin.Client{URL: "http://" + addr(0), Token: token}).Status(t.Context())
		if check(t, err); strings.Contains(fmt.Sprint(status.Nodes), "node-4") {
			t.Fatal("a node with the removed one's secret has become a member")
		}
	}
	copyTo(4)
	copyTo(5)
	node(5) // its environment still has the dropped secret
	for _, i := range []int{4, 5} {
		eventually(t, func() error { return (&admin.Client{URL: "http://" + addr(i)}).Check(t.Context(), "/ready") })
	}
}

func wantMetric(url, line string) error {
	resp, err := http.Get(url + "/metrics")
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	all, err := io.ReadAll(resp.Body)
	if !strings.Contains(string(all), "\n"+line+"\n") {
		return fmt.Errorf("the metrics lack %q (%w)", line, err)
	}
	return nil
}
