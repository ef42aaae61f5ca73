package e2e

import (
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
)

func TestTurbineFileChartsExactlyThroughEveryNode(t *testing.T) {
	path := sensorFile(t, "nrel_turbine_scada_10min_2010")
	rows := must(csv.NewReader(strings.NewReader(string(must(os.ReadFile(path))))).ReadAll())
	var times []int64
	values := map[string][]float64{}
	for _, row := range rows[1:] {
		times = append(times, must(time.Parse(time.DateTime, row[0])).UnixNano())
		for c, name := range rows[0][1:] {
			values[name] = append(values[name], must(strconv.ParseFloat(row[c+1], 64)))
		}
	}
	s := newSite(t, 6)
	s.wantText(s.shardline("import", path), "144,000 points in 3 series")

	type question struct {
		method     client.Method
		start, end int64
	}
	want := map[question]points{}
	for _, method := range []client.Method{client.LTTB, client.LTTBTime, client.M4} {
		for _, q := range []question{{method, times[0], times[len(times)-1] + 1}, {method, times[7001] + 1, times[23456]}} {
			want[q] = points{}
			for name, v := range values {
				p := client.Points{Series: client.Series{Name: name, Labels: map[string]string{"_measurement": "nrel_turbine_scada_10min_2010"}}}
				p.T, p.V = reference.Chart(chart.Method(method), times, v, q.start, q.end, 1500)
				want[q].add(p)
			}
		}
	}
	for range 2 { // as written, and then sealed
		for i, url := range s.URLs() {
			node := must(client.New(client.Config{URLs: []string{url}}))
			for q, lines := range want {
				answer, err := node.Chart(t.Context(), &client.ChartRequest{
					Scope:  client.Scope{Selectors: []string{`{_measurement=~"nrel.*"}`}, Start: client.Nanos(q.start), End: client.Nanos(q.end)},
					Method: q.method, JSON: i%2 == 1,
				})
				s.check(err)
				got := points{}
				for _, line := range answer.Lines {
					got.add(client.Points{Series: line.Series, T: line.T, V: line.V})
				}
				s.wantPoints(got, lines)
			}
		}
		s.check(s.client.Seal(t.Context()))
	}
	s.wantText(s.shardline("import", path), "already stored: 144,000 points")
}

func TestConflictsAreListedByFileLine(t *testing.T) {
	s := newSite(t, 3)
	table := s.save("t.csv", "Title\ntime,a,b\n2024-01-02,1.5,1.5\n2024-01-01,2.5,2.5\n\n2024-01-02,1.5,9.5\n2024-01-03,3.5,3.5\n")
	lines := s.save("l.txt", "# comment\nm f=1 1700000000\nm f=2,g=2 1700000000\n")
	for range 2 {
		_, err := s.run(binary, "import", table, lines)
		s.wantText(fmt.Sprint(err), `line 6: conflict: b{_measurement="t"}`, `line 3: conflict: f{_measurement="m"}`, "t.csv: 1 value refused")
		s.check(s.client.Seal(t.Context()))
	}
	var stored []float64
	for _, name := range []string{`b{_measurement="t"}`, `f{_measurement="m"}`, `g{_measurement="m"}`} {
		stored = append(stored, s.export(s.client, nil)[name].V...)
	}
	if !slices.Equal(stored, []float64{2.5, 1.5, 3.5, 1, 2}) {
		t.Errorf("stored %v", stored)
	}
}

func TestKilledImportFinishesWhenRunAgain(t *testing.T) {
	const rows, columns = 260_000, 10 // two requests
	s := newSite(t, 1)
	text, want := []byte("time,0c,1c,2c,3c,4c,5c,6c,7c,8c,9c\n"), make([]client.Points, columns)
	for i := range int64(rows) {
		text = strconv.AppendInt(text, 1700000000+i, 10)
		for c := range want {
			v := i * int64(c) % 1000
			text = strconv.AppendInt(append(text, ','), v, 10)
			want[c].T, want[c].V = append(want[c].T, (1700000000+i)*1e9), append(want[c].V, float64(v))
		}
		text = append(text, '\n')
	}
	path := s.save("big.csv", string(text))
	first := s.command(binary, "import", path)
	s.check(first.Start())
	for deadline := time.Now().Add(time.Minute); len(must(s.client.Series(t.Context(), client.Filter{})).Series) == 0; {
		time.Sleep(5 * time.Millisecond)
		if time.Now().After(deadline) {
			t.Fatal("the import stores nothing")
		}
	}
	_ = first.Process.Kill() // it may have just finished
	_ = first.Wait()

	s.wantText(s.shardline("import", path), "2,600,000 points", "already stored")
	all := points{}
	for c, p := range want {
		p.Series = client.Series{Name: fmt.Sprint(c, "c"), Labels: map[string]string{"_measurement": "big"}}
		all.add(p)
	}
	s.wantPoints(s.export(s.client, nil), all)
}
