package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
)

// mappingOf returns the mapping that is printed for a file, with some text replaced.
func mappingOf(t *testing.T, content string, oldNew ...string) (*mapping.Mapping, error) {
	report, _ := newFakeCluster(t).load(t, content, Options{})
	return mapping.Read([]byte(strings.NewReplacer(oldNew...).Replace(report.Mapping.String())))
}

func TestAnEditedMappingIsObeyed(t *testing.T) {
	const content = "when,k,P\n2024-01-01 01:00,7,1\n2024-01-01 01:00,8,2\n2024-01-02 01:00,7,2.5\n2024-01-02 01:00,8,3\n"
	if _, err := mappingOf(t, content); !strings.Contains(fmt.Sprint(err), `is a draft: settle this, and remove "unsettled": the column "k"`) {
		t.Fatalf("a draft gave %v", err)
	}
	f := newFakeCluster(t)
	f.file.Mapping = must(mappingOf(t, content, `"format"`, `"unsettled": "", "format"`, `"time": {`, `"time": {"timezone": "+01:00",`,
		`"k", "role": "value"`, `"k", "role": "label", "name": "id"`, `"P", "role": "value"`, `"P", "role": "value", "name": "kw", "integer": true`))
	report := must(f.load(t, content, Options{}))
	if f.String() != `kw{id="7"}`+day1+`1; kw{id="8"}`+day1+"2"+day2+"3" || !f.integers[`kw{id="7"}`] || !slices.Equal(problemLines(report), []int{4}) {
		t.Errorf("stored %s; problems %v", f, report.Problems)
	}
}

func TestAFileThatDoesNotFitItsMappingStoresNothing(t *testing.T) {
	const top = "time,a,b,note\nUTC,kW,kW,\n"
	f := newFakeCluster(t)
	f.file.Mapping = must(mappingOf(t, top+"13/01/2024,1,2,ok\n"))
	const row = "01/02/2024,1,2,ok\n"
	for message, content := range map[string]string{
		`column 2 is headed "b"`:      "time,b,a,note\nUTC,kW,kW,\n" + row,
		`column 5 is headed "c"`:      "time,a,b,note,c\nUTC,kW,kW,\n" + row,
		"should hold the headings":    "\nUTC,kW,kW,\n" + row,
		`stands above the mapping's`:  "time,a,b,note\n" + row + row,
		`but the role "text"`:         top + row + "02/02/2024,1,2,3\n",
		"does not have the day first": top + row + "02/13/2024,1,2,ok\n",
		"this file is parquet":        parquetFile(t),
	} {
		if _, err := f.load(t, content, Options{}); !strings.Contains(fmt.Sprint(err), message) || len(f.points) > 0 {
			t.Errorf("want an error with %q; got %v, and stored %s", message, err, f)
		}
	}
	if must(f.load(t, top+row, Options{})); f.String() != "a 2024-02-01T00:00:00=1; b 2024-02-01T00:00:00=2" {
		t.Errorf("a file that is ambiguous by itself stored %s", f)
	}
	if report := must(f.load(t, top+"02/02/2024,1.234,1.5,ok\n", Options{})); report.Refused != 1 || report.Points != 2 {
		t.Errorf("with no mark stated, the problems are %v", report.Problems)
	}
}

func TestAMappingHasOneMeaning(t *testing.T) {
	for message, edit := range map[string][]string{
		`unknown field "rol"`:  {`"role": "value"`, `"rol": "value"`},
		`"role" is "values"`:   {`"value"`, `"values"`},
		"by line 3":            {`"delimiter"`, "delimiter"},
		"one character":        {`","`, `""`},
		"list each column":     {`"column": 1`, `"column": 0`},
		`"as" is "week"`:       {`"text"`, `"week"`},
		"already the name":     {`"b", "role"`, `"b", "name": "a", "role"`},
		"neither a zone":       {`"time": {`, `"time": {"timezone": "CST",`},
		"must come before its": {`"data_line": 2`, `"data_line": 1`},
		`has the role "value"`: {`"value"`, `"skip"`},
	} {
		if _, err := mappingOf(t, "time,a,b\n2024-01-01,1,2\n", edit...); !strings.Contains(fmt.Sprint(err), message) {
			t.Errorf("want an error with %q; got %v", message, err)
		}
	}
}

func FuzzMapping(f *testing.F) {
	f.Add(`{"format": "csv", "delimiter": ",", "heading_line": 1, "data_line": 2, "time": {"parts": [{"column": 1, "as": "date"}, {"column": 2, "as": "hour"}]},
		"columns": [{"heading": "d", "role": "time"}, {"heading": "h", "role": "time"}, {"heading": "k", "role": "labels"}, {"heading": "v", "role": "value"}]}`,
		"d,h,k,v\n2024-01-01,7,a=b,1.5\n")
	f.Add(`{"format": "csv", "delimiter": ";", "time": {"parts": [{"column": 2, "as": "text"}], "epoch": "s", "origin": "2000-01-01T00:00:00Z"},
		"columns": [{"role": "label", "empty": "above"}, {"role": "time"}, {"role": "series"}, {"role": "value", "decimal": "comma"}]}`, "A;5;v;1,5\n;6\n")
	f.Fuzz(func(t *testing.T, text, content string) {
		m, err := mapping.Read([]byte(text))
		if err != nil {
			return
		}
		if again, err := mapping.Read([]byte(m.String())); err != nil || again.String() != m.String() {
			t.Errorf("%s is read back as %s, with the error %v", m, again, err)
		}
		file := File{Path: "-", Stdin: strings.NewReader(content), Mapping: m, Options: Options{Labels: map[string]string{"_measurement": "m"}}}
		if report, err := Run(t.Context(), nil, file); err == nil && len(report.Problems) > report.Refused {
			t.Errorf("report %+v", report)
		}
	})
}
