package e2e

import (
	"strings"
	"testing"
	"time"
)

func TestAReadWhoseTokenCannotBeCheckedNamesItsRanges(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 3)
	ann := s.asRoot("token", "create", "ann", "--read", "v")
	s.KillNode(1)
	s.KillNode(2)
	s.await("end of the node's lease", time.Minute, func() bool { return strings.HasPrefix(s.ask(0, ann, "GET /api/v1/gateways"), "503") })
	const asked, named = ` {"series": ["v"], "start": 5, "end": 9`, `"unreachable":[{"series":"v","start":5,"end":9}]`
	for request, want := range map[string]string{
		"POST /api/v1/chart" + asked + `, "points": 7}`:              named,
		"POST /api/v1/aggregate" + asked + `, "functions": ["sum"]}`: named,
		"POST /api/v1/states" + asked + "}":                          named,
		"POST /api/v1/export" + asked + "}":                          named,
		"GET /api/v1/series?match=v&start=5&end=9":                   named,
		"GET /query?q=SHOW+MEASUREMENTS":                             `"start":-9223372036854775808,"end":9223372036854775807}]`,
	} {
		t.Run(request, func(t *testing.T) {
			t.Parallel() // each waits for seconds
			(&site{Cluster: s.Cluster, t: t}).wantAnswer(0, ann, request, "503", "could not be checked", want)
		})
	}
}
