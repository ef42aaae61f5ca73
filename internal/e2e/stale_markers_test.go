package e2e

import (
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/shardline/shardline/client"
)

var staleMarker = math.Float64frombits(value.StaleNaN)

// markedFrom is the first second of these tests' series.
const markedFrom = 1_700_000_000

func markedSecond(i int) int64 { return int64(markedFrom+i) * int64(time.Second) }

func sampleAt(second int, v float64) prompb.Sample {
	return prompb.Sample{Timestamp: markedSecond(second) / 1e6, Value: v}
}

// scrape sends samples of a series of the site north, and returns the status, the counts of replays and skipped ones, and the body.
func (s *site) scrape(token, name string, samples ...prompb.Sample) string {
	s.t.Helper()
	labels := []prompb.Label{{Name: "__name__", Value: name}, {Name: "site", Value: "north"}}
	message := must((&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{Labels: labels, Samples: samples}}}).Marshal())
	req := must(http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.URLs()[0]+"/api/v1/write", strings.NewReader(string(snappy.Encode(nil, message)))))
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	s.check(err)
	defer resp.Body.Close()
	return fmt.Sprintf("%d, %s replays, %s skipped%s", resp.StatusCode,
		resp.Header.Get("X-Shardline-Replays"), resp.Header.Get("X-Shardline-Skipped"), must(io.ReadAll(resp.Body)))
}

// markedSeries is the model: a point's value holds until the next point, or the next marker after it.
type markedSeries struct {
	points  map[int]float64
	markers map[int]bool
}

const markedSeconds = 60

// held returns the value in each second, or a dash.
func (m markedSeries) held() string {
	var all []string
	now := "-"
	for i := range markedSeconds {
		if v, has := m.points[i]; has {
			now = fmt.Sprint(v)
		} else if m.markers[i] {
			now = "-"
		}
		all = append(all, now)
	}
	return strings.Join(all, "")
}

// wantMarked checks the held values from some second on, and that nothing else shows the markers.
func (s *site) wantMarked(name string, want markedSeries, from int) {
	s.t.Helper()
	ctx, c := s.t.Context(), must(client.New(client.Config{URLs: s.URLs(), Token: rootToken}))
	defer c.Close()
	scope := client.Scope{Selectors: []string{name}, Start: client.Nanos(markedSecond(from)), End: client.Nanos(markedSecond(markedSeconds))}
	got := slices.Repeat([]string{"-"}, markedSeconds)
	for _, line := range must(c.States(ctx, &client.StatesRequest{Scope: scope})).Series {
		for k, v := range line.V {
			for t := line.Start[k]; t < line.End[k]; t += int64(time.Second) {
				got[t/int64(time.Second)-markedFrom] = fmt.Sprint(v)
			}
		}
	}
	if got := strings.Join(got, ""); got[from:] != want.held()[from:] {
		s.t.Fatalf("%s holds\n%s, from second %d, and should hold\n%s", name, got, from, want.held())
	}
	points, lines := len(want.points), min(1, len(want.points))
	listed := must(c.Series(ctx, client.Filter{Selectors: []string{`{__name__=~"` + name + `.*"}`}, Type: client.All}))
	exported := s.ask(0, rootToken, "GET /api/v1/table/export.csv?type=all&series="+url.QueryEscape(`{__name__=~"`+name+`.*"}`))
	if len(listed.Series) != lines || strings.Count(exported, "\n") != 1+points {
		s.t.Fatalf("%s has %d points, but is listed as %v and exported as %s", name, points, listed.Series, exported)
	}
}

func TestStaleMarkersEndValuesAndShowNowhere(t *testing.T) {
	t.Parallel()
	s, rng := newGuardedSite(t, 3), rand.New(rand.NewPCG(1, 2))
	c := must(client.New(client.Config{URLs: s.URLs(), Token: rootToken}))
	name, model := "first", markedSeries{map[int]float64{}, map[int]bool{}}
	for step := range 150 {
		first := rng.IntN(markedSeconds)
		last := min(markedSeconds-1, first+rng.IntN(8))
		within := func(i int) bool { return first <= i && i <= last }
		switch rng.IntN(15) {
		case 0:
			s.check(c.Seal(t.Context()))
		case 1:
			points := len(model.points)
			maps.DeleteFunc(model.points, func(i int, _ float64) bool { return within(i) })
			maps.DeleteFunc(model.markers, func(i int, _ bool) bool { return within(i) })
			d := client.Deletion{Selectors: []string{name}, Start: client.Nanos(markedSecond(first)), End: client.Nanos(markedSecond(last + 1))}
			if step%2 == 0 {
				d.Selectors, d.Series = nil, []client.Series{{Name: name, Labels: map[string]string{"site": "north"}}}
			}
			gone := must(c.Delete(t.Context(), d))
			if points -= len(model.points); gone.Points != int64(points) || gone.Series != int64(min(points, 1)) {
				t.Fatalf("a delete of %d points counts %+v", points, gone)
			}
		case 2: // a replacement leaves markers, as it leaves text
			maps.DeleteFunc(model.points, func(i int, _ float64) bool { return within(i) })
			model.points[first] = 7
			must(c.Replace(t.Context(), &client.Replacement{
				Points: []client.Points{{Series: client.Series{Name: name, Labels: map[string]string{"site": "north"}}, T: []int64{markedSecond(first)}, V: []float64{7}}},
				Start:  client.Nanos(markedSecond(first)), End: client.Nanos(markedSecond(last + 1)),
			}))
		case 3:
			old := name
			name = fmt.Sprintf("alert%03d", step)
			if out := s.asRoot("admin", "rename", old, "--name", name, "--yes"); len(model.points) > 0 {
				s.wantText(out, fmt.Sprint("Moved ", len(model.points), " point"), "1 series")
			}
			s.wantText(s.scrape(rootToken, old, sampleAt(0, 1)), "204, 0 replays")
			s.wantMarked(old, markedSeries{points: map[int]float64{0: 1}}, 0)
		default:
			var samples []prompb.Sample
			replays, skipped := 0, 0
			for i := first; i <= last; i += 1 + rng.IntN(6) {
				v, stored := model.points[i]
				switch roll := rng.IntN(5); {
				case roll < 2:
					v, model.markers[i], skipped = staleMarker, true, skipped+1
				case roll == 2:
					v, skipped = math.NaN(), skipped+1
				case stored:
					replays++
				default:
					v = float64(rng.IntN(3))
					model.points[i] = v
				}
				samples = append(samples, sampleAt(i, v))
			}
			s.wantText(s.scrape(rootToken, name, samples...), fmt.Sprintf("204, %d replays, %d skipped", replays, skipped))
		}
		s.wantMarked(name, model, rng.IntN(markedSeconds)*rng.IntN(2))
		counted := must(c.Delete(t.Context(), client.Deletion{Selectors: []string{name}, DryRun: true}))
		if points := int64(len(model.points)); counted.Points != points || counted.Series != min(points, 1) {
			t.Fatalf("a dry run counts %+v, of %d points", counted, points)
		}
	}
}

func TestStaleMarkersGoWhereTheirPointsGo(t *testing.T) {
	t.Parallel()
	s, store := newGuardedSite(t, 1), "file://"+t.TempDir()
	model := markedSeries{map[int]float64{0: 1, 30: 1}, map[int]bool{10: true, 40: true}}
	s.wantText(s.scrape(rootToken, "alert", sampleAt(0, 1), sampleAt(10, staleMarker), sampleAt(30, 1), sampleAt(40, staleMarker)), "204")
	s.asRoot("backup", "--to", store)

	whole, some, standby := newGuardedSite(t, 1), newGuardedSite(t, 1), newGuardedSite(t, 1)
	whole.asRoot("restore", "--from", store)
	whole.wantMarked("alert", model, 0)
	some.wantText(some.asRoot("restore", "--from", store, "--match", "alert"), "2 points")
	some.wantMarked("alert", model, 0)
	standby.asRoot("standby", "follow", "--from", store, "--wait")
	standby.wantMarked("alert", model, 0)

	s.wantAnswer(0, rootToken, fmt.Sprintf(`POST /api/v1/admin/delete {"series": ["alert"], "start": %d}`, markedSecond(35)), "200", `"points":0`)
	s.wantText(s.scrape(rootToken, "alert", sampleAt(5, staleMarker)), "204")
	model.markers = map[int]bool{5: true, 10: true}
	s.asRoot("backup", "--to", store)
	standby.asRoot("standby", "follow", "--from", store, "--wait")
	standby.wantMarked("alert", model, 0)

	s.asRoot("admin", "offload", "--to", "file://"+t.TempDir(), "--after", "1d", "--wait")
	s.wantMarked("alert", model, 20)
	s.wantText(s.scrape(rootToken, "alert", sampleAt(10, staleMarker), sampleAt(50, staleMarker)), "204, 0 replays")
	model.markers[50] = true
	s.wantMarked("alert", model, 0)
}

func TestNoLineCrossesAStaleMarker(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantText(s.scrape(rootToken, "flow", sampleAt(0, 1), sampleAt(10, 1), sampleAt(10, staleMarker), sampleAt(20, 1),
		sampleAt(25, staleMarker), sampleAt(40, 4), sampleAt(50, 4)), "204")
	mean := fmt.Sprintf(`POST /api/v1/aggregate {"series": ["flow"], "start": %d, "end": %d, "functions": `, markedSecond(0), markedSecond(50)+1)
	for range 2 {
		s.wantAnswer(0, rootToken, mean+`["count", "time_weighted_mean"]}`, "200", `"count":[5]`, `"time_weighted_mean":[2]`)
		s.wantAnswer(0, rootToken, mean+`["time_weighted_mean"], "by": []}`, "200", `"time_weighted_mean":[2]`)
		s.wantAnswer(0, rootToken, "POST /api/v1/admin/seal", "204")
	}
}

func TestAStaleMarkerIsNeverForbiddenOrTooOld(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	writer := s.asRoot("token", "create", "scraper", "--write", "alert")
	reader := s.asRoot("token", "create", "viewer", "--read", "alert")
	for _, name := range []string{"alert", "other"} {
		s.wantText(s.scrape(rootToken, name, sampleAt(0, 1)), "204")
		s.wantText(s.scrape(writer, name, sampleAt(10, staleMarker)), "204, 0 replays, 1 skipped")
	}
	s.wantMarked("other", markedSeries{points: map[int]float64{0: 1}}, 0)
	states := fmt.Sprintf(`POST /api/v1/states {"series": ["alert"], "start": %d, "end": %d}`, markedSecond(0), markedSecond(markedSeconds))
	s.wantAnswer(0, reader, states, "200", fmt.Sprintf(`"end":[%d]`, markedSecond(10)))
	s.wantAnswer(0, reader, `POST /api/v1/aggregate {"series": [{"name": "alert", "type": "stale"}], "functions": ["count"]}`, "400", "only an export")

	s.wantText(s.asRoot("admin", "retention", "--keep", "1d", "--yes"), "2 points", "2 series")
	s.wantText(s.scrape(writer, "alert", sampleAt(20, staleMarker)), "204")
	s.wantText(s.scrape(writer, "alert", sampleAt(21, 1), sampleAt(22, staleMarker)), "400", `"refused_count":1`)
}

// A value that a marker has ended stays so when both have expired, also under another name and in a restored cluster.
func TestAnExpiredStaleMarkerStillEndsItsValue(t *testing.T) {
	t.Parallel()
	s, restored, store := newGuardedSite(t, 1), newGuardedSite(t, 1), "file://"+t.TempDir()
	s.wantText(s.scrape(rootToken, "ended", sampleAt(0, 1), sampleAt(10, staleMarker)), "204")
	s.wantText(s.scrape(rootToken, "resumed", sampleAt(0, staleMarker), sampleAt(10, 2)), "204")
	s.wantText(s.scrape(rootToken, "alive", prompb.Sample{Timestamp: time.Now().UnixMilli(), Value: 3}), "204")
	s.asRoot("admin", "retention", "--keep", "1d", "--yes")
	check := func(of *site) {
		t.Helper()
		const states = `POST /api/v1/states {"series": [%q], "start": "now-2h", "end": "now-1h"}`
		of.wantAnswer(0, rootToken, fmt.Sprintf(states, "ended"), "200", `"series":[]`)
		of.wantAnswer(0, rootToken, fmt.Sprintf(states, "resumed"), "200", `"v":[2]`)
	}
	check(s)
	s.wantText(s.asRoot("admin", "rename", "ended", "--name", "over", "--yes"), "Moved 1 value ")
	s.asRoot("admin", "rename", "over", "--name", "ended", "--yes")
	s.asRoot("admin", "rename", `{site="north"}`, "--label", "site=south", "--yes")
	check(s)
	s.asRoot("backup", "--to", store)
	restored.asRoot("restore", "--from", store)
	check(restored)
}
