package bench

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestRequestRowsNameTheirPhase(t *testing.T) {
	at := func(ms int64) time.Time { return time.UnixMilli(ms) }
	phases := []phase{{name: "healthy", start: at(1000), end: at(2000)}, {name: "fault", fault: true, start: at(2000), end: at(3000)}}
	var log eventLog
	log.addDashboard(opened{attempt: attempt{due: at(500), done: at(600)}}) // in the warm-up
	log.addDashboard(opened{attempt: attempt{due: at(1500), done: at(1520)}})
	log.addWrite(written{attempt: attempt{due: at(1900), done: at(2100), err: errors.New("late, and refused")}})

	var got strings.Builder
	report := Report{requests: log.requests(phases, []Class{{Range: Length(time.Hour)}})}
	if err := report.WriteRequests(&got); err != nil {
		t.Fatal(err)
	}
	want := `window,class,due,wait_ms,error
healthy,1h,1970-01-01T00:00:01.5Z,20.000,
fault,writes,1970-01-01T00:00:01.9Z,200.000,"late, and refused"
`
	if got.String() != want {
		t.Errorf("got\n%s\nwant\n%s", &got, want)
	}
}
