package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
)

// The board's variables take their first values, as they do when Grafana opens it.
func TestTheExampleBoardHasAnswers(t *testing.T) {
	t.Parallel()
	var board struct {
		Templating struct {
			List []struct{ Name, Query string }
		}
		Panels []struct{ Targets []struct{ Query string } }
	}
	s := newSite(t, 1)
	s.check(json.Unmarshal(must(os.ReadFile("../../deploy/grafana/dashboards/shardline/sensors.json")), &board))
	s.postInflux(s.URLs()[0]+"/write?db=farm&precision=s", "scada,turbine=T1 power=1,wind=7 1\nscada,turbine=T1 power=4 2\nscada,turbine=T2 power=9 1")
	values := []string{"$timeFilter", "time >= 0ms and time <= 60000ms", "$__interval", "10s"}
	ask := func(query string) []influxTable {
		statement := strings.NewReplacer(values...).Replace(query)
		tables, refusal := s.askInflux(s.URLs()[0], statement)
		if len(tables) != 1 {
			t.Fatalf("%s gave %v %s", statement, tables, refusal)
		}
		return tables
	}
	for _, v := range board.Templating.List {
		row := ask(v.Query)[0].Values[0]
		if strings.HasPrefix(v.Query, "SHOW TAG VALUES") {
			row = row[1:]
		}
		values = append(values, "$"+v.Name, fmt.Sprint(row[0]))
	}
	var got []any
	for _, panel := range board.Panels {
		got = append(got, ask(panel.Targets[0].Query)[0].Values)
	}
	const want = "[[[1970-01-01T00:00:01Z 1] [1970-01-01T00:00:02Z 4]] [[1970-01-01T00:00:00Z 1 2.5 4]] [[1970-01-01T00:00:02Z 4]]]"
	if fmt.Sprint(got) != want {
		t.Errorf("the panels show %v, want %s", got, want)
	}
}
