package influxql

import (
	"regexp"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/query/plan"
)

func TestCSVHoldsNoFormulaHoweverItIsSplit(t *testing.T) {
	written := func(s string) string {
		var b strings.Builder
		writeCSV(&b, []result{{tables: []plan.Table{
			{Name: s, Tags: map[string]string{"k": s}, Columns: []string{"time", s}, T: []int64{1}, Cells: []plan.Cells{{Text: []string{s}}}},
			{Columns: []string{"key"}, Rows: [][]any{{s}, {true}}},
		}}}, 0)
		return b.String()
	}
	harm := regexp.MustCompile(`(?m)(^|[,;\t\r])"?([-=+@]|None)`)
	for _, s := range []string{"=1+1", "RUN;=40+2;", "a;+1+1", "a\t=1", "a\n=1", "a\r@x", "None"} {
		if text := written(s); harm.MatchString(text) {
			t.Errorf("%q gives %q", s, text)
		}
	}
	for _, s := range []string{"/var", "10.0.0.1", "-5", "2 - stopped", "a;b"} {
		if text := written(s); strings.Contains(text, `"`) {
			t.Errorf("%q gives %q, which InfluxDB does not", s, text)
		}
	}
}
