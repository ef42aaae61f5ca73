package lineproto

import (
	"bytes"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

func TestAScopeRefusesEachPointOutsideIt(t *testing.T) {
	scope := func(device []byte) series.Names {
		if bytes.Contains(device, []byte("own")) {
			return nil
		}
		return func(name []byte) bool { return string(name) == "open" }
	}
	var body string
	for _, id := range []string{"own", "other", "own"} { // in runs that are long enough for the scanner
		body += strings.Repeat("m,id="+id+" open=1,closed=2i 1700000000000000000\n", 20)
	}
	var (
		b      batch.Builder
		report batch.Report
		p      Parser
	)
	p.Reset(&b, &report, Options{Scope: scope})
	p.Parse([]byte(body), true)
	if b.Points() != 100 || report.Refused != 20 || report.First[0].Reason != batch.Forbidden || report.First[0].Line != 21 ||
		report.First[0].Series != `closed{_measurement="m",id="other"}` {
		t.Errorf("%d points, and %+v", b.Points(), report)
	}
}
