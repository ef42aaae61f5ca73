package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
)

// textLines has text with holes in two measurements.
func textLines(rng *rand.Rand) (lines []string) {
	for i := range 180 {
		line := fmt.Sprintf("%s,turbine=T%d power=%d.5", []string{"scada", "scada", "scada", "aux", "aux"}[i%5], i%3, i)
		if mode := pick(rng, "RUN", "RUN", "IDLE", "SERVICE BY HAND", "-", "-"); mode != "-" {
			line += fmt.Sprintf(",mode=%q", mode)
		}
		if i%4 == 0 {
			line += fmt.Sprintf(",note=%q", pick(rng, "", "a", "b", "a longer note ")+fmt.Sprint(rng.Int32()%1000, "-", i))
		}
		lines = append(lines, fmt.Sprint(line, " ", i+1))
	}
	return lines
}

func textCondition(rng *rand.Rand) string {
	one := func() string {
		return pick(rng, `mode = 'RUN'`, `mode != 'IDLE'`, `'IDLE' = mode`, `mode =~ /.*/`, `mode =~ /^.*$/`, `mode =~ /N$/`, `mode !~ /HAND/`, `mode != ''`,
			`mode::field = 'RUN'`, `note =~ /^a/`, `note =~ /.*/`, `turbine =~ /.*/`, `turbine = 'T1'`, `turbine != 'T2'`, `power > 90`)
	}
	return pick(rng, "", "", one()+" AND ", one()+" AND ", one()+" AND "+one()+" AND ", "("+one()+" OR "+one()+") AND ") + "time >= 0 AND time < 200s"
}

func textStatement(rng *rand.Rand) string {
	from, tail := pick(rng, "scada", "scada", "scada", "scada, aux", "/a/"), pick(rng, "", " GROUP BY *")
	if rng.IntN(2) == 0 {
		inner, groups := pick(rng, "power, mode", "mode", "*", "power", "mode, note, power", "power, note AS mode"), pick(rng, "", " GROUP BY turbine")
		if rng.IntN(3) == 0 { // InfluxDB goes wrong where it interleaves such groups
			inner, groups, tail = "last(mode) AS mode, max(power) AS power", " GROUP BY time(10s), turbine", " GROUP BY turbine"
		}
		from = "(SELECT " + inner + " FROM scada WHERE " + textCondition(rng) + groups + ")"
	}
	columns := pick(rng, "mode", "(mode)", "mode, power", "*", "note, mode", "power", "mode::string", "/o/", "mode, turbine")
	if rng.IntN(2) == 0 {
		columns = pick(rng, "count(mode)", "count(mode), sum(power)", "count(*)", "count(distinct(mode))", "mean(power)", "count(mode) * 2", "last(mode)", "mode(note)", "first(mode), count(note)")
		tail = pick(rng, " GROUP BY turbine", " GROUP BY time(20s), turbine"+pick(rng, "", " fill(none)"))
	}
	return "SELECT " + columns + " FROM " + from + " WHERE " + textCondition(rng) + tail + pick(rng, "", "", " LIMIT 4 OFFSET 2")
}

func TestStatementsOnTextAgreeWithInfluxdOrNameTheCause(t *testing.T) {
	rng := rand.New(rand.NewPCG(*statementSeed, 3))
	s, theirs := besideInfluxd(t, textLines(rng))
	answered := 0
	for range *statementCount {
		statement := textStatement(rng)
		got, refusal := s.askInflux(s.URLs()[0], statement)
		want, _ := s.askInflux(theirs, statement)
		if refusal != "" {
			if !strings.Contains(statement, "FROM (") || !strings.Contains(refusal, "move the condition into the subquery") {
				t.Errorf("%s\n\tgave %s", statement, refusal)
			}
		} else if difference := differs(got, want); difference != "" {
			t.Errorf("%s\n\tgave %s", statement, difference)
		}
		answered += min(len(got), 1)
	}
	if answered < *statementCount/2 {
		t.Errorf("only %d statements have rows", answered)
	}
}

func TestABareNameMeansWhatItsWeeksHaveAsInInfluxDB(t *testing.T) {
	s, theirs := besideInfluxd(t, []string{`m mode=1,power=1 1`, `m mode="RUN",power=2 3000000`, `notes note="oil" 3000000`})
	for _, columns := range []string{"mode", "mode, power", "*", "last(mode)", "count(mode), sum(power)"} {
		s.wantAsInfluxd(theirs, "SELECT "+columns+" FROM m WHERE time > 30d", "SELECT "+columns+" FROM m WHERE time < 1d",
			"SELECT * FROM (SELECT "+columns+" FROM m) WHERE time > 30d")
	}
	if rows, refusal := s.askInflux(s.URLs()[0], "SELECT mean(mode) FROM m WHERE time > 30d"); len(rows) > 0 || refusal != "" {
		t.Errorf("the mean of a field's numbers, in weeks that have none, is %v %s", rows, refusal)
	}
	s.wantRows("farm", map[string]string{
		`SELECT mean(note) FROM notes WHERE time > 30d`: "text has only", `SELECT top(power, mode, 1) FROM m WHERE time > 30d`: "is a field",
	})
}

func TestOddValuesAndKeysAgreeWithInfluxd(t *testing.T) {
	s, theirs := besideInfluxd(t, []string{
		`m k=-3i,f=-3,big=9223372036854771712i 1`, `m f=4 12`, `m f=7 15`, `m f=-8 23`, `m f=1 27`,
		`e,a=x\ y v=1 1`, `e,a=x v=1 1`, `e,a=x\,y v=1 1`, `e,a=xA v=1 1`, `e,a=x!,b=1 v=1 1`, `e,a=x,b=1 v=1 1`, `e,a\ b=1 v=1 1`, `e,aA=1 v=1 1`,
		`e,a-=1 v=1 1`, `e\ f v=1 1`, `eA v=1 1`, `e! v=1 1`, `e v=1 1`, `e,a\ b=1,aA=2 v=1 1`,
	})
	s.wantAsInfluxd(theirs, `SHOW SERIES`, `SHOW SERIES LIMIT 4`, `SELECT k % 0, k % (k - k), k % 2 FROM m`, `SELECT k % 0 FROM (SELECT k FROM m)`)
	for _, stage := range []string{"difference", "non_negative_difference", "non_negative_derivative", "cumulative_sum"} {
		s.wantAsInfluxd(theirs, "SELECT "+stage+"(stddev(f)) FROM m WHERE time >= 0 AND time < 30s GROUP BY time(10s)")
	}
	s.wantText(string(s.postInflux(s.URLs()[0]+"/query?db=farm", "q=SELECT+big+FROM+m")), "9223372036854771712")
	_, table := s.askForCSV(s.URLs()[0], url.Values{"q": {"SELECT big FROM m"}})
	s.wantText(table, "9223372036854771712")
}
