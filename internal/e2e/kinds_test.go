package e2e

import (
	"strings"
	"testing"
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
		`"count"`: "_measurement,time,p,p_text\nm,\"00:00Z\",2,1\nm,01:00Z,,1\nn,\"00:00Z\",1,1\n",
		`"last"`: "_measurement,time,p_last,p_last_text,p_last_time,p_last_time_text\n" +
			"m,\"00:00Z\",2.5,off,00:02Z,00:03Z\nm,01:00Z,,gone,,01:01Z\nn,\"00:00Z\",,on,00:01Z,00:01Z\n",
	} {
		got := s.answerTo("/api/v1/table/aggregate.csv?wide=true", `{"series": ["p"], "every": "1m", "type": "all", "functions": [`+functions+`]}`)
		s.wantText(strings.ReplaceAll(got, day, ""), want)
	}
}
