package bench

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

func TestOnlyTriesThatOverlapTheirNodesPauseAreHeld(t *testing.T) {
	s := Script{Start: time.Unix(100, 0), Periods: []Period{
		{Length: 10 * time.Second},
		{Length: 10 * time.Second, Down: []int{2}, DownAfter: time.Second, DownFor: 5 * time.Second},
		{Length: 10 * time.Second},
	}}
	for _, c := range []struct {
		node         int
		began, ended int64
		want         bool
	}{{2, 90, 110, false}, {2, 109, 112, true}, {2, 115, 135, true}, {2, 105, 125, true}, {2, 117, 118, false}, {1, 112, 113, false}} {
		if got := s.stoodStill(c.node, time.Unix(c.began, 0), time.Unix(c.ended, 0)); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

func TestTalliesAddUpAndNeverUnderstateAWait(t *testing.T) {
	var tally Tally
	for millis := range 1000 {
		a := attempt{due: tally.start.Add(time.Duration(millis%2) * time.Second)}
		if a.done = a.due.Add(time.Duration(millis) * 1234 * time.Microsecond); millis == 7 {
			a.err = errors.New("refused")
		}
		tally.add("1h", a, 1)
	}
	var sum Histogram
	for _, second := range tally.Seconds {
		sum.Add(second["1h"])
	}
	got := [...]int{sum.Count(), sum.Failed, int(sum.Points), sum.Percentile(5), sum.Percentile(50), sum.Percentile(99)}
	if want := [...]int{1000, 1, 999, 61, 620, 1300}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAPostOnAConnectionThatWasClosedWhileIdleStaysWithItsNode(t *testing.T) {
	var bytes atomic.Int64
	node := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		bytes.Add(n)
		w.WriteHeader(http.StatusNoContent)
	}))
	defer node.Close()
	target, err := Connect(client.Config{URLs: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	target.wire.next, _ = node.Client().Transport.(*http.Transport)
	link, tries := target.newUplink(0), 0
	defer link.close()
	link.tried = func(int, time.Time) { tries++ }
	for range 2 {
		if _, err := link.write(t.Context(), []byte("m f=1 1")); err != nil {
			t.Fatal(err)
		}
		node.CloseClientConnections()
	}
	if tries != 2 || bytes.Load() != 14 {
		t.Errorf("%d tries brought %d bytes", tries, bytes.Load())
	}
}
