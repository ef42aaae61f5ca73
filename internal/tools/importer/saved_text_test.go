package importer

import (
	"encoding/csv"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/exporter"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
)

var awkward = []string{"None", "NaN", "true", "007", "17", "2.10", "2 - stopped", `"x"`, `say "x"`, "a\nb", "a\r\nb", " a ", "a  b", "a;=1", "Mar-2", ""}

func exportedText(t *testing.T, format exporter.Format, label string, all []string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		out := arrowio.NewWriter(w, arrowio.Header{Snapshot: "s", Types: true, Text: true})
		for i := range all {
			_ = out.WriteText(series.Series{Name: "mode", Device: series.NewDevice(map[string]string{label: "a=;=1"})}.Text(), []int64{17e17 + int64(i)*1e9}, all[i:i+1])
		}
		_ = out.Close()
	}))
	defer server.Close()
	var b strings.Builder
	must(exporter.Write(t.Context(), must(client.New(client.Config{URLs: []string{server.URL}})), client.Scope{}, format, &b, func(exporter.Totals) {}))
	return b.String()
}

// savedAgain returns some cells as CSV and as a workbook.
func savedAgain(t *testing.T, records [][]string) []string {
	var text strings.Builder
	must(0, csv.NewWriter(&text).WriteAll(records))
	rows := make([][]any, len(records))
	for i, record := range records {
		for _, cell := range record {
			rows[i] = append(rows[i], cell)
		}
	}
	return []string{text.String(), workbook(t, false, nil, rows)}
}

func TestExportedTextComesBack(t *testing.T) {
	whole := exportedText(t, exporter.CSV, "_db", awkward)
	fromCSV, fromParquet := must(csv.NewReader(strings.NewReader(whole)).ReadAll()), [][]string{{"name", "_db", "time", "value", "type", "text"}}
	for i, record := range fromCSV[1:] {
		if slices.Contains([]string{"None", "NaN"}, record[4]) { // as pandas does
			record[4] = ""
		}
		fromParquet = append(fromParquet, []string{"mode", "a=;=1", record[1], "", "text", awkward[i]})
	}
	mixedEnds := strings.ReplaceAll(whole, "\"\n", "\"\r\n")
	const name = `mode{_db="a=;=1"}=`
	for _, content := range slices.Concat([]string{whole, mixedEnds, exportedText(t, exporter.Parquet, "_db", awkward)}, savedAgain(t, fromCSV)) {
		expectBoth(t, content, Options{}, "", name+strings.Join(awkward, "; "+name))
	}
	for _, content := range savedAgain(t, fromParquet[:len(awkward)]) { // these cannot hold the empty string
		expectBoth(t, content, Options{}, "", name+strings.Join(awkward[:len(awkward)-1], "; "+name))
	}
}

func TestAnExportMayHaveALabelCalledTags(t *testing.T) {
	expectBoth(t, exportedText(t, exporter.Parquet, "tags", []string{"RUN"}), Options{}, "", `mode{tags="a=;=1"}=RUN`)
	expectDoubts(t, []doubt{{
		"saved again", "name,tags,time,value\nv,a=b,2024-01-01 00:00:00+00:00,1\n", "--name-column", Options{}, Options{NameColumn: "name"}, `v{tags="a=b"}` + day1 + "1",
	}})
}

func TestTextThatAProgramHasChangedIsListed(t *testing.T) {
	const top = "series,time,value,type,text\n" + `"mode{a=""b""}",2024-01-01T00:00:00Z,`
	for _, cell := range []string{"", "NA", "True", "17.0", "03/02/24", "2-Mar"} {
		expectListed(t, top+",text,"+cell+"\n", Options{}, "", 2)
	}
	for _, cell := range []string{"NA", "true", "None", ""} { // as release 0.6.0 and polars write them
		expectBoth(t, top+`,text,"`+cell+"\"\n", Options{}, "", `mode{a="b"}=`+cell)
	}
	expectListed(t, "name,_db,time,value,type,text\nmode,d,2024-01-01,,text,007\nmode,d,2024-01-02,,text,\n", Options{}, "", 3)
	expectListed(t, top+"1,float,RUN\n", Options{}, `mode{a="b"}`+day1+"1", 2)
}

func TestQuotesThatReadTwoWaysNeedAMapping(t *testing.T) {
	for _, content := range []string{
		workbook(t, false, nil, [][]any{{"name", "_measurement", "time", "value", "type", "text"}, {"mode", "m", "2024-01-01", "", "text", `"=1"`}}),
		"name,tags,time,mode\nm,,2024-01-01,\"\"\"=1\"\"\"\n",
	} {
		for quotes, want := range map[string]string{"added": "mode==1", "own": `mode="=1"`} {
			f := newFakeCluster(t)
			report, err := f.load(t, content, Options{SkipTagCheck: true})
			if err == nil || !strings.Contains(err.Error(), `"quotes"`) {
				t.Fatalf("%.40q stored %q, with the error %v", content, f.words(), err)
			}
			report.Mapping.Unsettled = ""
			f.file.Mapping = must(mapping.Read([]byte(strings.Replace(report.Mapping.String(), `"role": "text"`, `"role": "text", "quotes": "`+quotes+`"`, 1))))
			if _, err := f.load(t, content, Options{}); err != nil || f.words() != want {
				t.Errorf("%.40q with %s quotes stored %q, with the error %v", content, quotes, f.words(), err)
			}
		}
	}
}

func TestABooleanInAnExportsTextIsListed(t *testing.T) {
	rows := [][]any{{"series", "time", "value", "type", "text"}, {`mode{a="b"}`, "2024-01-01", "", "text", true}}
	expectListed(t, workbook(t, false, nil, rows), Options{}, "", 3)
}

func TestLabelsOfAnExportThatWasSavedAgainStayTheSame(t *testing.T) {
	for _, label := range [][2]string{{"a|tag", "x"}, {"a|ignored", "x"}, {"a|field", "7i"}, {" a ", "x"}, {"a", " x"}, {"a", "x "}, {"a", "  "}} {
		want := client.Series{Name: "v", Labels: map[string]string{label[0]: label[1]}}.String() + day1 + "1"
		records := [][]string{{"name", "_measurement", label[0], "time", "value"}, {"v", "m", label[1], "2024-01-01 00:00:00+00:00", "1"}}
		bare := rowsOf(2, func(i int) string { return strings.Join(records[i], ",") })
		for _, content := range append(savedAgain(t, records), bare) {
			expect(t, content, Options{}, want)
		}
	}
	expect(t, "name,_db,label_text,time,value,type\nv,d,x,2024-01-01,1,integer\n", Options{}, `!may be that label, or "text"`)
}
