package server_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/knownbug"
)

// Whoever has a removed node's settings starts an empty node with them, under another name.
func TestARemovedNodesSecretIsRevoked(t *testing.T) {
	t.Parallel()
	env := []string{"SHARDLINE_SECRET=" + strings.Repeat("s", 32)}
	port := freePorts(t, 10)
	addr := func(i int) string { return fmt.Sprint("127.0.0.1:", port+i) }
	url := "http://" + addr(0)
	node := func(i int) {
		name := fmt.Sprint("node-", i)
		spawn(t, env, "node", "--dir", t.TempDir(), "--name", name, "--failure-domain", name, "--http", addr(i), "--listen", addr(5+i), "--seed", addr(5))
	}
	for i := range 4 {
		node(i)
	}
	eventually(t, func() error { _, err := run(t, nil, "create", "--url", url, "--nodes", "4"); return err })
	atRest(t, url, always)
	mustRun(t, "admin", "remove", "node-3", "--url", url)

	node(4)
	var broken error
	for began := time.Now(); broken == nil && time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if (&admin.Client{URL: "http://" + addr(4)}).Check(t.Context(), "/ready") == nil {
			broken = errors.New("a node with the removed one's secret has become a member")
		}
	}
	knownbug.Expect(t, "k14_removed_node_not_revoked", broken)
}
