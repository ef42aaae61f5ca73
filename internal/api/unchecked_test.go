package api

import (
	"fmt"
	"strings"
	"testing"
)

func TestAWriteWhoseTokenCannotBeCheckedIsCounted(t *testing.T) {
	const own = "a-token-of-the-node"
	h := startAsNode(t, Config{Guard: NewGuard(Tokens{Write: []string{own}}, nil)}, nil)
	for i, path := range []string{"/api/v1/bulk", "/write"} {
		h.want(h.sendAndClose("POST "+path, "Authorization: Bearer slt_a\r\n", linesOf(1)), 503)
		eventually(t, path+" is counted", func() bool {
			return strings.Contains(h.do("GET /metrics?p="+own, "").body, fmt.Sprint(`shardline_outbox_writes_total{outcome="dropped"} `, i+1))
		})
	}
}
