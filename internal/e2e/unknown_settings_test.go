package e2e

import (
	"fmt"
	"testing"
)

func TestNoAdministrativeChangeIgnoresASetting(t *testing.T) {
	s, store := newSite(t, 1), fmt.Sprintf(`{"store":{"url":"file://%s"},`, t.TempDir())
	for _, c := range []struct{ path, body, want string }{
		{"retention?dry_run=true", `{"keep_ns":1}`, "query string"},
		{"retention", `{"keep_ns":1} {"selector":"a"}`, "more text follows"},
		{"delete", `{"series":["power"],"dry_run":null}`, "dry_run is null"},
		{"backup", store + `"action":"prune","keep":1,"dry_run":null}`, "dry_run is null"},
		{"backup?dry_run=true", store + `"action":"prune","keep":1}`, "query string"},
		{"backup", store + `"action":"prune","keep":1},"dry_run":true}`, "more text follows"},
		{"backup", store + `"action":"restore","dry_run":true}`, "dry_run does not go"},
		{"backup", store + `"action":"prune","keep":1,"end":"2020-01-01"}`, "end does not go"},
	} {
		s.wantText(s.answerTo("/api/v1/admin/"+c.path, c.body), "400 ", c.want)
	}
}
