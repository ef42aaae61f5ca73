package importer

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
)

// expectNamed is expect for a file that gives its series their _measurement.
func expectNamed(t *testing.T, content string, opts Options, want, measurement string) *fakeCluster {
	t.Helper()
	expect(t, content, opts, want)
	f := newFakeCluster(t)
	must(f.load(t, content, opts))
	for name, got := range f.measurements {
		if got != measurement {
			t.Errorf("%.60q: %s has the measurement %q", content, name, got)
		}
	}
	return f
}

func TestAnExportThatWasSavedAgainKeepsItsSeries(t *testing.T) {
	const want = `kw{id="7"}` + day1 + `1.5; rpm{site="a b"}` + day2 + "2"
	const kw, rpm = `"kw{_measurement=""m"",id=""7""}"`, `"rpm{_measurement=""m"",site=""a b""}"`
	for _, content := range []string{
		",series,time,value\n0," + kw + ",2024-01-01 00:00:00+00:00,1.5\n1," + rpm + ",2024-01-02 00:00:00+00:00,2.0\n",
		"series,time,value\n" + kw + ",2024-01-01 00:00:00+00,1.5\n" + rpm + ",2024-01-02 00:00:00+00,2.0\n",
		"time;series;value\n01.01.2024 00:00;" + kw + ";1,5\n2024-01-02;" + rpm + ";2",
		"name,_measurement,id,site,time,value\nkw,m,7,,2024-01-01T00:00:00.000000000+0000,1.5\nrpm,m,,a b,2024-01-02T00:00:00.000000000+0000,2.0\n",
		"time,name,_measurement,id,site,value\n2024-01-01,kw,m,7,,1.5\n2024-01-02,rpm,m,,a b,2\n",
	} {
		expectNamed(t, content, Options{}, want, "m")
	}
	type flat struct {
		Name        string    `parquet:"name"`
		Measurement string    `parquet:"_measurement"`
		ID          *int64    `parquet:"id,optional"`
		Site        *string   `parquet:"site,optional"`
		Time        time.Time `parquet:"time,timestamp(microsecond)"`
		Value       float64   `parquet:"value"`
		Row         int64     `parquet:"__index_level_0__"`
	}
	day := time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
	expectNamed(t, parquetOf(t, 2, func(i int) flat {
		return []flat{{"kw", "m", new(int64(7)), nil, day, 1.5, 4}, {"rpm", "m", nil, new("a b"), day.AddDate(0, 0, 1), 2, 9}}[i]
	}), Options{}, want, "m")

	const row = ",2024-01-01,1\n"
	expectDoubts(t, []doubt{
		{"no mark", "name,job,time,value\nup,node" + row, `--name-column "name"`, Options{}, Options{NameColumn: "name"}, `up{job="node"}` + day1 + "1"},
		{"an added column", "name,_db,time,value,twice\nv,d,2024-01-01,1,2\n", `--skip-column "twice"`, Options{}, Options{SkipColumns: []string{"twice"}}, `v{_db="d"}` + day1 + "1"},
		{name: "renamed values", content: "name,_db,time,kw\nv,d" + row, message: `headed "time" and "value"`},
		{name: "two values", content: "series,time,value,twice\n" + kw + ",2024-01-01,1,2\n", message: "only one of values"},
		{name: "a label that was renamed", content: "name,_db,label_name,time,value\nv,d,x" + row, message: "--print-mapping"},
		{name: "a label made a float", content: "name,_db,id,time,value\nv,d,7.0" + row + "v,d," + row, message: "like 7.0"},
	})
}

func TestInfluxCSVKeepsItsTags(t *testing.T) {
	const grouped = "name,tags,time,kw\n" + `scada,"site=a\,b\ c,turbine=T1",1704067200000000000,1` + "\nname,tags,time,kw\n" +
		`scada,"site=x,y,turbine=",1704153600000000000,2` + "\n"
	const want = `kw{site="a,b c",turbine="T1"}` + day1 + `1; kw{site="x,y"}` + day2 + "2"
	expectNamed(t, grouped, Options{}, want, "scada")
	expectNamed(t, grouped, Options{TagColumns: []string{"tags"}}, want, "scada")
	const plain = "name,tags,time,host,kw\nscada,,1704067200000000000,a,1\n"
	expect(t, plain, Options{}, `!--tag-column "host"`)
	expectNamed(t, plain, Options{TagColumns: []string{"host"}}, `kw{host="a"}`+day1+"1", "scada")

	table := func(datatype, row string) string {
		return "#group,false,false,true,true,false,false,true,true,true\n" +
			"#datatype,string,long,dateTime:RFC3339,dateTime:RFC3339,dateTime:RFC3339," + datatype + ",string,string,string\n#default,_result,,,,,,,,\n" +
			",result,table,_start,_stop,_time,_value,_field,_measurement,id\n,,0,2020-01-01T00:00:00Z,2025-01-01T00:00:00Z," + row + ",scada,7\n\n"
	}
	flux := table("double", "2024-01-01T00:00:00Z,1,kw") + table("long", "2024-01-02T00:00:00Z,2,starts")
	f := expectNamed(t, flux, Options{}, `kw{id="7"}`+day1+`1; starts{id="7"}`+day2+"2", "scada")
	if f.integers[`kw{id="7"}`] || !f.integers[`starts{id="7"}`] {
		t.Errorf("the integers are %v", f.integers)
	}
}

func TestOnlyAStatedTypeMakesIntegers(t *testing.T) {
	type record struct {
		Time string  `parquet:"time"`
		N    int32   `parquet:"n"`
		V    float64 `parquet:"v"`
	}
	var stream strings.Builder
	out := arrowio.NewWriter(&stream, arrowio.Header{Types: true})
	must(0, errors.Join(out.WriteTyped(series.Series{Name: "n"}, series.Integer, []int64{1}, []float64{7}),
		out.WritePoints(series.Series{Name: "v"}, []int64{1}, []float64{7}), out.Close()))
	for content, typed := range map[string]bool{
		parquetOf(t, 1, func(int) record { return record{"2024-01-01", 7, 7} }): true, stream.String(): true, "time,n,v\n2024-01-01,7,7\n": false,
	} {
		f := newFakeCluster(t)
		if must(f.load(t, content, Options{})); !maps.Equal(f.integers, map[string]bool{"n": typed, "v": false}) {
			t.Errorf("%.20q: the integers are %v", content, f.integers)
		}
	}
}

func TestFluxTablesStayApart(t *testing.T) {
	const head = ",result,table,_time,_value,_field,_measurement,host\n"
	result := func(name, host, row string) string {
		return "#group,false,false,false,false,true,true,true\n#default," + name + ",,,,,," + host + "\n" + head + ",,0," + row + ",v,m,\n"
	}
	expectNamed(t, result("_result", "a", "2024-01-01,1")+result("_result", "b", "2024-01-02,2"), Options{}, `v{host="a"}`+day1+`1; v{host="b"}`+day2+"2", "m")
	const byResult = `v{result="max"}` + day2 + `2; v{result="min"}` + day1 + "1"
	apart := Options{TagColumns: []string{"result"}}
	expectDoubts(t, []doubt{
		{"two results", head + ",min,0,2024-01-01,1,v,m,\n,max,0,2024-01-02,2,v,m,\n", `--tag-column "result"`, Options{}, apart, byResult},
		{"two results by default", result("min", "", "2024-01-01,1") + result("max", "", "2024-01-02,2"), `--tag-column "result"`, Options{}, apart, byResult},
		{
			"a numbered tag", ",result,table,_time,unit,v\n,_result,0,2024-01-01,7,1\n,_result,1,2024-01-02,8,2\n", `"table" has several`,
			Options{}, Options{TagColumns: []string{"unit"}}, `v{unit="7"}` + day1 + `1; v{unit="8"}` + day2 + "2",
		},
		{
			"one host", ",result,table,_time,_measurement,host,v\n,_result,0,2024-01-01,m,a,1\n", `--tag-column "host"`,
			Options{}, Options{TagColumns: []string{"host"}}, `v{host="a"}` + day1 + "1",
		},
	})
}

func TestAnotherProgramAddsNoSeriesAndNoLabel(t *testing.T) {
	expectNamed(t, ",name,tags,time,v\n0,m,id=7,2024-01-01,1\n1,m,id=7,2024-01-02,2\n", Options{}, `v{id="7"}`+day1+"1"+day2+"2", "m")
	for _, none := range []string{"NA", "NULL", "nan", `\N`} {
		content := "name,_measurement,site,time,value\nv,m,north,2024-01-01,1\nv,m," + none + ",2024-01-02,2\n"
		expect(t, content, Options{}, `!the label "site" has`)
	}
	// Beside an empty cell, it is a name.
	expect(t, "name,_measurement,site,time,value\nv,m,,2024-01-01,1\nv,m,NA,2024-01-02,2\n", Options{}, "v"+day1+`1; v{site="NA"}`+day2+"2")
}

func TestQuotesThatMayBeForASpreadsheetAreAskedAbout(t *testing.T) {
	for _, content := range []string{"name,_db,id,time,value\nv,d,\"\"\"007\"\"\"", "name,_db,id,time,value\n\"\"\"=v\"\"\",d,a", "name,_db,\"\"\"+id\"\"\",time,value\nv,d,a"} {
		expect(t, content+",2024-01-01,1\n", Options{}, "!the quotes in")
	}
}

func TestAStatedLabelIsNeverIgnored(t *testing.T) {
	north := Options{Labels: map[string]string{"site": "north"}}
	const want = `v{site="north"}` + day1 + "1"
	expectListed(t, "name,tags,time,v\nm,site=north,2024-01-01,1\nm,site=south,2024-01-02,2\n", north, want, 3)
	expectListed(t, ",series,time,value\n0,v,2024-01-01,1\n1,\"v{site=\"\"south\"\"}\",2024-01-02,2\n", north, want, 3)
}

func TestALabelThatPartitionsAnExportIsAskedFor(t *testing.T) {
	type flat struct {
		Name        string    `parquet:"name"`
		Measurement string    `parquet:"_measurement"`
		Time        time.Time `parquet:"time,timestamp(microsecond)"`
		Value       float64   `parquet:"value"`
	}
	// pyarrow keeps an export's metadata in each part.
	for _, options := range [][]parquet.WriterOption{nil, {parquet.KeyValueMetadata("snapshot", "1")}} {
		path := filepath.Join(t.TempDir(), "turbine=T1", "_measurement=m", "data_0.parquet")
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		must(0, parquet.WriteFile(path, []flat{{"v", "m", time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC), 1}}, options...))
		f := newFakeCluster(t)
		if _, err := run(t.Context(), f.client, path, nil, Options{}); err == nil || !strings.Contains(err.Error(), `--label "turbine=T1"`) {
			t.Errorf("got %v, and stored %s", err, f)
		}
		if _, err := run(t.Context(), f.client, path, nil, Options{Labels: map[string]string{"turbine": "T1"}}); f.String() != `v{turbine="T1"}`+day1+"1" {
			t.Errorf("got %v, and stored %s", err, f)
		}
	}
}

func TestALabelThatPartitionsAnyTableIsAskedFor(t *testing.T) {
	turbine := func(name string) Options { return Options{Labels: map[string]string{"turbine": name}} }
	for _, c := range []struct {
		folder  string
		opts    Options
		refusal string
	}{
		{"turbine=T1/year=2024", Options{}, `--label "turbine=T1"`},
		{"turbine=T1/2024/03", Options{}, `--label "turbine=T1"`},
		{"turbine=T1/2024_03", Options{}, `--label "turbine=T1"`},
		{"turbine=T1/raw/March", Options{}, `--label "turbine=T1"`},
		{"ns:turbine=T1", Options{}, `--label "ns:turbine=T1"`},
		{"farm,turbine=T1", Options{}, `--label "farm,turbine=T1"`},
		{"ns:turbine=T1", Options{Labels: map[string]string{"ns:turbine": "T1"}}, ""},
		{"smb-share:server=nas,turbine=T1", Options{}, "--label"},
		{"smb-share:server=nas,share=scada/logs", Options{}, ""},
		{"turbine=T2", turbine("T1"), "its own --label"},
		{"turbine=T%201", turbine("T 1"), ""},
		{"unit%20id=T%201", Options{}, `--label "unit id=T 1"`},
		{"unit%20id=T%201", Options{Labels: map[string]string{"unit id": "T 1"}}, ""},
		{"run=7", Options{SkipTagCheck: true}, ""},
		{"year=2024/month=1", Options{}, ""},
	} {
		path, f := filepath.Join(t.TempDir(), c.folder, "data_0.csv"), newFakeCluster(t)
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		must(0, os.WriteFile(path, []byte("time,v\n2024-01-01,1\n"), 0o600))
		_, err := run(t.Context(), f.client, path, nil, c.opts)
		if len(f.points) != oneIf(c.refusal == "") || (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, and stored %s", c.folder, err, f)
		}
	}
}

func TestAnExportWithItsColumnsInAnotherOrderKeepsItsSeries(t *testing.T) {
	expect(t, "_measurement,name,text,time,type,value\nm,v,,2024-01-01,float,1\nm,mode,RUN,2024-01-01,text,\n", Options{}, `!"type" may be a label`)
	expect(t, "name,_measurement,text,time,value,type\nv,m,,2024-01-01,1,float\nmode,m,RUN,2024-01-01,,text\n", Options{}, `!"text" may be a label`)
	// Nothing but their columns shows that these are exports.
	expect(t, "name,job,time,value,type\nup,node,2024-01-01,1,integer\n", Options{}, `!--name-column "name"`)
	type indexed struct {
		Name  string    `parquet:"name"`
		Job   string    `parquet:"job"`
		Value float64   `parquet:"value"`
		Time  time.Time `parquet:"time,timestamp(microsecond)"`
	}
	content := parquetOf(t, 1, func(int) indexed { return indexed{"up", "node", 1, time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)} })
	expect(t, content, Options{}, `!--name-column "name"`)
	expect(t, content, Options{NameColumn: "name"}, `up{job="node"}`+day1+"1")
}

func TestAMappingCanSayThatAFolderIsNoLabel(t *testing.T) {
	m := must(newFakeCluster(t).load(t, "time,v\n2024-01-01,1\n", Options{})).Mapping
	f := File{Path: "ds=2024-01-01/data.csv", Mapping: m}
	if err := f.checkFolders(m, nil); err == nil || !strings.Contains(err.Error(), `"skip_tag_check": true`) {
		t.Errorf("got %v", err)
	}
	m.SkipTagCheck = true
	must(0, f.checkFolders(m, nil))
}
