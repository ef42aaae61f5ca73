package render

import (
	"encoding/csv"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

func TestCSVHoldsNoFormulaAndLosesNoBits(t *testing.T) {
	for _, name := range []string{"=1+1", "+a", "-a", "@a", "\t=a", "a\n=b"} {
		var b strings.Builder
		out := NewCSV(&b, time.UTC)
		_ = out.Write(client.Points{
			Series: client.Series{Name: name, Labels: map[string]string{"k": `",=2`}},
			T:      []int64{-1, 0}, V: []float64{math.Copysign(0, -1), 1 << 60},
		})
		_ = out.Close()
		rows, err := csv.NewReader(strings.NewReader(b.String())).ReadAll()
		if err != nil || len(rows) != 3 || rows[1][0][0] != '{' || rows[2][2] != "1.152921504606847e+18" ||
			!slices.Equal(rows[1][1:], []string{"1969-12-31T23:59:59.999999999Z", "-0.0"}) {
			t.Errorf("%q gave %q, %v", name, rows, err)
		}
	}
}

func TestPlotBreaksAtGapsAndSurvivesExtremes(t *testing.T) {
	line := client.Line{T: []int64{math.MinInt64, math.MaxInt64 - 1}, V: []float64{-math.MaxFloat64, math.MaxFloat64}}
	inked := func() (rows int) {
		for _, cells := range draw(&line, math.MinInt64, math.MaxInt64, line.V[0], line.V[1], 30) {
			if strings.Trim(string(cells), "\u2800") != "" {
				rows++
			}
		}
		return rows
	}
	if got := inked(); got != plotRows {
		t.Errorf("a diagonal inked %d rows, want %d", got, plotRows)
	}
	line.Gaps = []client.Gap{{T: [2]int64(line.T)}}
	if got := inked(); got != 2 {
		t.Errorf("two points across a gap inked %d rows", got)
	}
}

func TestLabelsCannotDriveTheTerminal(t *testing.T) {
	const hostile = "\x1b[2J\u009b"
	var b strings.Builder
	_ = Table(&b, []client.Line{{Series: client.Series{Name: hostile, Labels: map[string]string{hostile: hostile}}}}, time.UTC)
	if text := b.String() + Plain(hostile); strings.ContainsAny(text, "\x1b\u009b") {
		t.Errorf("got %q", text)
	}
}

func TestNoCSVHasAFormulaAfterASemicolon(t *testing.T) {
	const text = "RUN;=40+2;"
	of := client.Series{Name: text, Labels: map[string]string{text: text}, Type: client.Text}
	var b strings.Builder
	query, export := NewCSV(&b, time.UTC), NewExportCSV(&b)
	export.AddColumns(false, true)
	report := Report{To: &b, CSV: true, Functions: []client.Function{client.Last}, Zone: time.UTC}
	err := errors.Join(query.Write(client.Points{Series: of, T: []int64{1}, V: []float64{1}}), query.Close(),
		export.Write(client.Points{Series: of, T: []int64{1}, Text: []string{text}}), export.Close(),
		report.Write(&client.Aggregates{Series: []client.Windows{{Series: of, T: []int64{0}, LastT: []int64{1}, LastText: []string{text}}}}))
	if got := b.String(); err != nil || strings.Contains(got, ";") || strings.Count(got, "=40+2") != 11 {
		t.Errorf("got %s and %v", got, err)
	}
}
