package e2e

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestAFieldMeansTheSameWhateverStandsBesideIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantText(s.answerTo("/write", "m,id=later quality=\"good\",mode=\"EARLY\" 10\nm,id=later mode=1 90\nm,id=never quality=\"good\",mode=\"ONLY\" 10"), "204")
	for _, beside := range []string{"", `, {"name": "ok", "expr": "quality = 'good'", "devices": "{id!=\"\"}"}`} {
		scope := `{"series": ["mode"` + beside + `], "start": "1970-01-01T00:00:00Z", "end": "1970-01-01T00:00:00.00000005Z"`
		s.wantText(s.answerTo("/api/v1/states", scope+"}"), "ONLY", "EARLY")
		got := s.answerTo("/api/v1/aggregate", scope+`, "interpolate": "previous", "functions": ["last", "coverage"]}`)
		if !strings.Contains(got, "ONLY") || strings.Contains(got, "EARLY") {
			t.Errorf("beside %q, mode gave %s", beside, got)
		}
	}
}

func TestAWideTableHasAFieldsNumbersAndItsText(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantText(s.answerTo("/write?precision=s", "m p=1.5 1\nm p=2.5 2\nm p=\"off\" 3\nm p=\"gone\" 61\nn p=\"on\" 1"), "204")
	const day = "1970-01-01T00:"
	for functions, want := range map[string]string{
		`"count"`: "_measurement,time,p,p_text\nm,\"00:00Z\",2,1\nm,01:00Z,,1\nn,\"00:00Z\",,1\n",
		`"last"`: "_measurement,time,p_last,p_last_text,p_last_time,p_last_time_text\n" +
			"m,\"00:00Z\",2.5,off,00:02Z,00:03Z\nm,01:00Z,,gone,01:01Z,01:01Z\nn,\"00:00Z\",,on,00:01Z,00:01Z\n",
	} {
		got := s.answerTo("/api/v1/table/aggregate.csv?wide=true", `{"series": ["p"], "every": "1m", "type": "all", "functions": [`+functions+`]}`)
		s.wantText(strings.ReplaceAll(got, day, ""), want)
	}
}

func TestTextNeverPassesForNumbersInAReport(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantText(s.answerTo("/write?precision=s", "m,turbine=T1 p=5 0\nm,turbine=T2 p=\"Bad\" 0"), "204")
	const scope = `{"series": ["p"], "start": 0, "end": 1000000000, `
	const covered, counted = scope + `"interpolate": "previous", "functions": ["coverage"]}`, scope + `"functions": ["count"]}`
	table := func(params, request string) string {
		return strings.NewReplacer("1970-01-01T00:00:00Z", "", `"`, "", "1.0", "1").Replace(s.answerTo("/api/v1/table/aggregate.csv"+params, request))
	}
	for _, request := range []string{covered, counted} {
		s.wantText(table("", request), ",type\n", "p,m,T1,,1,number\n", "p,m,T2,,1,text\n")
		s.wantText(table("?wide=true", request), ",p,p_text\n", "m,T1,,1,\n", "m,T2,,,1\n")
	}
	for _, format := range []string{"table", "csv"} {
		for _, more := range [][]string{{"count"}, {"coverage", "--held"}} {
			got := s.shardline(append([]string{"aggregate", "p", "--start", "0", "--end", "1000000000", "-f", format, "--functions"}, more...)...)
			if rows := strings.Split(got, "\n"); len(rows) < 3 || strings.Contains(rows[1], "# text") || !strings.Contains(rows[2], "} # text") {
				t.Errorf("the %s of %v is\n%s", format, more, got)
			}
		}
	}
}

func TestAWideRowIsTheSameInAnyPage(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantText(s.answerTo("/write?precision=s", "m p=1.5 1\nm p=\"Bad\" 61"), "204")
	for _, start := range []string{"0", "60000000000"} {
		got := s.answerTo("/api/v1/table/aggregate.csv?wide=true", `{"series": ["p"], "every": "1m", "type": "all", "functions": ["count", "last"], "start": `+start+`}`)
		s.wantText(strings.NewReplacer("1970-01-01T00:", "", `"`, "").Replace(got), "m,01:00Z,,,Bad,01:01Z,1,01:01Z\n")
	}
}

func TestAWeekOfTextLeavesAFieldItsNumbers(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	const monday = 1796601600
	s.write(fmt.Sprintf("met temp=2,wind=5 %d000000000\nmet temp=-3,wind=\"Bad\",mode=\"ICE\" %d000000000", monday-86400, monday+600))
	for statement, want := range map[string]string{
		"SELECT mean(temp), mean(wind) FROM met":                            ",-3,null]",
		"SELECT temp, wind * 2 FROM met":                                    ",-3,null]",
		"SELECT max(t), max(w) FROM (SELECT temp AS t, wind AS w FROM met)": ",-3,null]",
		"SELECT last(temp), last(wind) FROM met":                            `,-3,"Bad"]`,
		"SELECT mode(wind) FROM met":                                        `,"Bad"]`,
		"SELECT mean(temp), mean(mode) FROM met":                            "text has only",
	} {
		q := fmt.Sprintf("%s WHERE time >= %ds AND time < %ds", statement, monday, monday+86400)
		if got := s.answerTo("/query?db=_none&q="+url.QueryEscape(q), ""); !strings.Contains(got, want) {
			t.Errorf("%s gave %s", statement, got)
		}
	}
}

func TestExpiryGivesADeadSensorNoCoverage(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	ago := func(days int) int64 { return now.AddDate(0, 0, -days).UnixNano() }
	s.write(fmt.Sprintf("m a=50,b=50 %d\nm a=\"Bad\" %d\nm a=\"Bad\",b=\"Bad\",power=1 %d", ago(100), ago(95), ago(2)))
	s.shardline("admin", "retention", "--keep", "30d", "--yes")
	s.await("the expiry", time.Minute, func() bool {
		return strings.Contains(s.answerTo("/api/v1/aggregate", `{"series": ["a", "b"], "functions": ["sum"]}`), `"series":[]`)
	})
	const request = `{"series": ["a", "b"], "start": "now-1d", "end": "now", "interpolate": "previous", "functions": ["coverage"]}`
	s.wantText(s.answerTo("/api/v1/aggregate", request), `"series":[]`)
}

// The pages of a report are joined into one stream, and only some of them may have text.
func TestArrowHasColumnsForTheTextThatIsAskedFor(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.write("m p=1.5 1")
	s.wantText(s.shardline("aggregate", "p", "--functions", "last", "--type", "all", "-f", "arrow"), "last_text")
}
