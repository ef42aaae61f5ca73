package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/check/history"
)

func TestAFailedRequestComesWithTheNodesLogs(t *testing.T) {
	dir := t.TempDir()
	for name, log := range map[string]string{
		"node-0.log": `time=2027-01-10T21:22:01.000Z level=INFO msg=early
time=2027-01-10T21:22:21.500Z level=INFO msg="handing over the lead" group=15
time=2027-01-10T21:22:22.000Z level=WARN msg="slow request" took=2s
time=2027-01-10T21:22:40.000Z level=INFO msg=late
`,
		"node-2.log": `goroutine 1 [running]:
time=2027-01-10T21:22:19.250Z level=INFO msg=stopped
time=2027-01-10T21:22:21.000Z level=INFO msg="administrative change" what=delete
`,
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(log), 0o600))
	}
	call := time.Date(2027, 1, 10, 21, 22, 20, 0, time.UTC).UnixNano()
	failed := []*history.Op{{ID: 7, Call: call, Return: call + 5e9}, {ID: 8, Call: call + 1e9, Return: call + 6e9}}
	want := `
The nodes' logs around op 7:
  node-0 logged 1 slow requests
  21:22:19.250 node-2 level=INFO msg=stopped
  21:22:21.500 node-0 level=INFO msg="handing over the lead" group=15
`
	if got := logsAround(dir, failed); got != want {
		t.Errorf("got %s\nwant %s", got, want)
	}

	flood := strings.Repeat("time=2027-01-10T21:22:21.000Z msg="+strings.Repeat("x", 100_000)+"\n", 2*mostLogRows)
	must(t, os.WriteFile(filepath.Join(dir, "node-1.log"), []byte(flood), 0o600))
	if got := logsAround(dir, failed); len(got) > mostLogRows*2*logRowBytes || !strings.HasSuffix(got, "and 82 more lines\n") {
		t.Errorf("a long log gives %d bytes, which end in %q", len(got), got[max(len(got)-40, 0):])
	}
}
