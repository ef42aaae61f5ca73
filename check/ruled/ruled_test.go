package ruled

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// line takes pairs of a time in tenths of a second and a value.
func line(measurement, name string, pairs ...float64) chart.Line {
	labels := map[string]string{"_measurement": measurement, "ruled": "x"}
	if measurement == "_alerts" {
		labels["_source_measurement"] = Measurement
	}
	l := chart.Line{Series: series.Series{Name: name, Device: series.NewDevice(labels)}}
	for pair := range slices.Chunk(pairs, 2) {
		l.T, l.V = append(l.T, int64(pair[0])*1e8), append(l.V, pair[1])
	}
	return l
}

func rightResults() []chart.Line {
	return []chart.Line{
		line(Measurement, Level, 61, 9, 65, 1, 70, 5, 80, 0), // the first is high too briefly
		line("_alerts", "high-x", 70, 1, 80, 0),
		line("ruled_short", "level_count", 60, 3, 80, 1), line("ruled_long", "level_count_max", 60, 3),
		line("ruled_short", "level_sum", 60, 15, 80, 0), line("ruled_long", "level_sum_max", 60, 15),
		line("ruled_short", "level_mean", 60, 5, 80, 0), line("ruled_long", "level_mean_max", 60, 5),
		line("ruled_short", "level_max", 60, 9, 80, 0), line("ruled_long", "level_max_max", 60, 9),
		line("ruled_short", "level_last", 60, 5, 80, 0), line("ruled_long", "level_last_max", 60, 5),
	}
}

func TestOnlyTheRightResultsPass(t *testing.T) {
	if _, err := Rules("x").Judge(rightResults()); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*chart.Line){
		"a value is wrong": func(l *chart.Line) { l.V[0]++ },
		"one is missing":   func(l *chart.Line) { l.T, l.V = l.T[1:], l.V[1:] },
		"one is left over": func(l *chart.Line) { l.T, l.V = append(l.T, 12e9), append(l.V, 0) },
	} {
		for i := range rightResults() {
			lines := rightResults()
			spoil(&lines[i])
			if _, err := Rules("x").Judge(lines); err == nil {
				t.Errorf("it passes though %s in %v", name, lines[i].Series)
			}
		}
	}
}
