package api

import (
	"slices"
	"strings"
	"testing"
)

func TestAChangeWithAnUnknownParameterIsRefused(t *testing.T) {
	h := startAsNode(t, Config{}, nil)
	changes := []string{"PUT /api/v1/boards/a", "DELETE /api/v1/boards/a"}
	for _, route := range Routes() {
		if route.Needs == admin.String() || route.Needs == writer.String() {
			changes = append(changes, "POST "+route.Path)
		}
	}
	for _, change := range changes {
		for _, query := range []string{"?dryrun=true", "?dryrun", "?a;b"} {
			if slices.Contains(collectorPaths, strings.TrimPrefix(change, "POST ")) {
				query = strings.Replace(query, "dryrun", "dry_run", 1)
			}
			h.want(h.do(change+query, "m v=1 1"), 400, "query string")
		}
	}
	for _, change := range []string{
		"/api/v1/admin/delete?dry_run=true", "/write?baton=1", "/write?accept_partial=false", "/api/v1/bulk?precision=s",
	} {
		h.want(h.do("POST "+change, `{"series":["v"]}`), 400, "query string")
	}
	h.want(h.do("POST /write?precision=s&precision=ms", "m v=1 1"), 400, "one value")
	h.want(h.do("POST /api/v3/write_lp?accept_partial=no", "m v=1 1"), 400, "true or false")
	h.want(h.do("POST /write?db=a&db=a&rp=&u=&p=&consistency=one&org=o&orgID=1&no_sync=true&own=1&own=2", "m v=1 1"), 204)
}

func TestAChangeThatTakesNoFieldsRefusesAny(t *testing.T) {
	h := startAsNode(t, Config{}, nil)
	for _, change := range []string{"POST /api/v1/admin/seal", "POST /api/v1/admin/baton?take=1"} {
		h.want(h.do(change, `{"dry_run":true}`), 400, "unknown field")
	}
	h.want(h.do("POST /api/v1/admin/seal", "{}"), 204)
}
