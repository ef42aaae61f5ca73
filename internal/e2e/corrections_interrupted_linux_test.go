package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

// The rename is paused between its copy and its erasure, for so long that a delete takes the baton.
func TestARenameErasesNoPointWhoseCopyWasDeleted(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	stored := s.storeSomePoints(rand.New(rand.NewPCG(15, 16)), 10)
	deleteCopies := sync.OnceValues(func() (client.Deleted, error) {
		return s.client.Delete(t.Context(), client.Deletion{Selectors: []string{`{site="south"}`}})
	})
	s.check(s.moveT1(t.Context(), "north", "south", func(r *http.Request) {
		if r.URL.Query().Has("start") {
			_, _ = deleteCopies()
		}
	}))
	if gone := must(deleteCopies()).Points; gone != 40 {
		t.Fatalf("the delete took %d copies, want 40", gone)
	}
	stored.rename("north,turbine=T1", "south,turbine=T1")
	s.wantStored("", stored)
}

// wantUnawaitedKept has a post wait in a paused node's socket while points are corrected.
func (s *site) wantUnawaitedKept(at int64, correct func()) {
	const paused = 1
	s.check(s.Signal(paused, syscall.SIGSTOP))
	s.await("silence of the paused node", time.Minute, func() bool {
		answer, err := (&http.Client{Timeout: time.Second}).Get(s.URLs()[paused] + "/ping")
		return err != nil || answer.Body.Close() != nil
	})
	s.sendAndClose(paused, fmt.Sprint("m,site=north,turbine=T1 power=2 ", at))
	correct()
	s.check(s.Signal(paused, syscall.SIGCONT))
	s.await("point of the post", 30*time.Second, func() bool {
		return must(s.client.Delete(s.t.Context(), client.Deletion{Selectors: []string{"power"}, Start: client.Nanos(at), End: client.Nanos(at + 1), DryRun: true})).Points == 1
	})
}

func TestARenameLosesNoWriteWhoseSenderLeft(t *testing.T) {
	s := newSite(t, 3)
	lines := fmt.Appendf(nil, "m,site=north,turbine=T1 power=1 %d\nm,site=north,turbine=T1 power=3 %d", correctedFrom, correctedFrom+2)
	must(s.client.Write(t.Context(), lines, client.WriteOptions{}))
	s.wantUnawaitedKept(correctedFrom+1, func() { s.check(s.moveT1(t.Context(), "north", "south", func(*http.Request) {})) })
}

func TestAReplacementKeepsOutNoWriteBesideItsSpans(t *testing.T) {
	s := newSite(t, 3)
	labels := map[string]string{"_measurement": "m", "site": "north", "turbine": "T1"}
	s.wantUnawaitedKept(correctedFrom+1, func() {
		must(s.client.Replace(t.Context(), &client.Replacement{Points: []client.Points{
			{Series: client.Series{Name: "power", Labels: labels}, T: []int64{correctedFrom}, V: []float64{1}},
			{Series: client.Series{Name: "pitch", Labels: labels}, T: []int64{correctedFrom + 2}, V: []float64{3}},
		}}))
	})
}
