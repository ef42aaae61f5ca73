package e2e

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
)

// storeNotes gives a field of each of some devices so many distinct strings of 4 KB.
func (s *site) storeNotes(field string, devices, each int) {
	for d := range devices {
		p := client.Points{Series: client.Series{Name: field, Labels: map[string]string{"site": "north", "id": fmt.Sprint(d)}}}
		for i := range each {
			p.T, p.Text = append(p.T, int64(i)), append(p.Text, fmt.Sprint("note ", d, "/", i, " ", strings.Repeat("a", 4000)))
		}
		must(s.client.WriteBulk(s.t.Context(), []client.Points{p}))
	}
}

// allocatedMiB returns all that the first node has allocated.
func (s *site) allocatedMiB() float64 {
	reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.URLs()[0]+"/metrics", nil)))
	s.check(err)
	defer reply.Body.Close()
	figure := regexp.MustCompile(`(?m)^go_memstats_alloc_bytes_total (.*)`).FindSubmatch(must(io.ReadAll(reply.Body)))[1]
	return must(strconv.ParseFloat(string(figure), 64)) / (1 << 20)
}

func TestTheStringsOfAllGroupsShareOneLimit(t *testing.T) {
	t.Parallel()
	s := openSite(t, local.Options{Nodes: 1, Groups: 32, Dir: t.TempDir()})
	s.storeNotes("note", 100, 400)
	states := func(selector string, end int) string {
		return s.answerTo("/api/v1/states", fmt.Sprintf(`{"series":[%q],"start":0,"end":%d,"timeout":"30s"}`, selector, end))
	}
	for range 2 { // unsealed, and sealed
		before := s.allocatedMiB()
		s.wantText(states("note", 400), "422", "16 MiB")
		if took := s.allocatedMiB() - before; took > 900 { // with garbage; a limit for each group takes 1,200 and 1,900
			t.Errorf("to refuse 160 MB of strings took %.0f MiB", took)
		}
		for selector, end := range map[string]int{"note": 36, `note{id=~"[1-9]"}`: 400} { // these just fit
			if got := states(selector, end); strings.Count(got, `"note `) != 3600 {
				t.Errorf("%s: got %d strings: %.200s", selector, strings.Count(got, `"note `), got)
			}
		}
		s.check(s.client.Seal(t.Context()))
	}
}

func TestAPatternThatOutlastsItsTimeoutOnTextIsStopped(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.storeNotes("note", 1, 2000)
	for range 2 { // unsealed, and sealed
		got := s.answerTo("/api/v1/states", `{"series":[{"name":"hit","devices":"{site=\"north\"}","expr":"note =~ /[a-f]{900}z/"}],"start":0,"end":2000,"timeout":"3s"}`)
		if !strings.Contains(got, "a pattern takes longer than the timeout") && !strings.HasPrefix(got, "503") { // as on a busy host
			t.Errorf("got %.300s", got)
		}
		for deadline := time.Now().Add(10 * time.Second); strings.Contains(s.answerTo("/debug/pprof/goroutine?debug=1", ""), "regexp."); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the node goes on matching")
			}
		}
		s.check(s.client.Seal(t.Context()))
	}
}
