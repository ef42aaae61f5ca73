package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/client"
)

func (s *site) getTable(path string) (status int, body string) {
	resp, err := http.DefaultClient.Do(must(http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.URLs()[0]+"/api/v1/table/"+path, nil)))
	s.check(err)
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
}

// arrowLines spells each row of a stream, after its headings.
func arrowLines(stream string) []string {
	in := must(ipc.NewReader(strings.NewReader(stream)))
	defer in.Release()
	var cells []string
	for _, field := range in.Schema().Fields() {
		cells = append(cells, field.Name)
	}
	lines := []string{strings.Join(cells, ",")}
	for in.Next() {
		for row := range int(in.RecordBatch().NumRows()) {
			for c, column := range in.RecordBatch().Columns() {
				cells[c] = column.ValueStr(row)
			}
			lines = append(lines, strings.Join(cells, ","))
		}
	}
	return must(lines, in.Err())
}

func TestAnswersComeAsPlainTables(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantAnswer(0, "", "POST /write?precision=s m,id=7 power=1,n=3i,mode=\"=1+1\" 0\nm,id=7 power=2.5,mode=\"a;=b\" 60\nm,id=007,Max=x power=-0.0 60", "204")
	const t0, t1, all = "1970-01-01T00:00:00Z", "1970-01-01T00:01:00Z", "start=0&end=120000000000&"
	for path, want := range map[string]string{
		"chart.csv?" + all + "series=power": "name,Max,_measurement,id,time,value\n" +
			`power,x,m,"""007""","` + t1 + "\",-0.0\npower,,m,7," + t0 + ",1.0\npower,,m,7,\"" + t1 + "\",2.5\n",
		"aggregate.csv?series=power&functions=count,max&by=Max": "name,label_Max,time,count,max,max_time\npower,,,2,2.5," + t1 + "\npower,x,,1,-0.0," + t1 + "\n",
		"aggregate.csv?series=n&series=power&functions=mean&every=1m&by=&wide=true&zone=%2B01:00": "time,n,power\n" +
			"\"1970-01-01T01:00:00+01:00\",3.0,1.0\n\"1970-01-01T01:01:00+01:00\",,1.25\n",
		"aggregate.csv?series=mode&functions=first": "name,_measurement,id,time,first,first_text,first_time\n" + `mode,m,7,,,"""=1+1""",` + t0 + "\n",
		"states.csv?start=60000000000&end=61000000000&every=1m&series=mode": "name,_measurement,id,time,duration_ns,value,text\nmode,m,7," +
			t1 + `,1000000000,,"""a\x3b=b"""` + "\n",
		"export.csv?end=1&series=n&series=mode": "name,_measurement,id,time,value,type,text\n" +
			`mode,m,7,"1970-01-01T00:00:00.000000000Z",,text,"""=1+1"""` + "\nn,m,7,\"1970-01-01T00:00:00.000000000Z\",3.0,integer,\n",
		"export.csv?" + all + "series=" + url.QueryEscape(`{"name":"d","expr":"2*n","devices":"{id=\"7\"}"}`): "name,_measurement,id,time,value\n" +
			"d,m,7,1970-01-01T00:00:00.000000000Z,6.0\n",
		"aggregate.csv?series=%7Bid%3D%227%22%7D&where=n%3E2&fields=power,n&functions=sum": "name,_measurement,id,time,sum\nn,m,7,,3.0\npower,m,7,,1.0\n",
		"export.csv?series=none": "name,time,value\n",
	} {
		if status, got := s.getTable(path); status != http.StatusOK || got != want {
			t.Errorf("%s gives %d\n%s\nwant\n%s", path, status, got, want)
		}
		_, stream := s.getTable(strings.Replace(path, ".csv", ".arrows", 1))
		if lines := arrowLines(stream); len(lines) != strings.Count(want, "\n") || !strings.HasPrefix(want, lines[0]+"\n") {
			t.Errorf("%s as Arrow is %q", path, lines)
		}
	}
	_, stream := s.getTable("export.arrows?series=mode&series=power")
	s.wantText(strings.Join(arrowLines(stream), "\n"), "mode,(null),m,7,", ",(null),text,=1+1\n", "power,x,m,007,", ",2.5,float,(null)")
	for path, want := range map[string]string{
		"export.csv?series=n&snapshots=x": "unknown field", "export.csv?series=n&wide=true": "wide", "export.xlsx?series=n": "followed by .csv",
		"export.csv?series=n&end=1&end=2": "twice", "chart.csv?" + all + "series=n&neighbours=true": "no place", "export.csv?series=n&within=%7B": "within",
	} {
		if status, got := s.getTable(path); status/100 != 4 || !strings.Contains(got, want) {
			t.Errorf("%s gives %d %s", path, status, got)
		}
	}
}

// smallBudget is a transport that refuses the answers with over so many rows, and calls meanwhile before each page.
type smallBudget struct {
	rows      int
	meanwhile func()
}

func (b smallBudget) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost && bytes.Contains(must(io.ReadAll(must(r.GetBody()))), []byte(`"within"`)) {
		b.meanwhile()
	}
	r = r.Clone(r.Context())
	if strings.HasSuffix(r.URL.Path, "/values") {
		r.URL.RawQuery = strings.Replace(r.URL.RawQuery, "limit=100000", "limit=2", 1)
	}
	resp, err := http.DefaultTransport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if rows, _ := strconv.Atoi(cmp.Or(resp.Header.Get("X-Shardline-Rows"), resp.Header.Get("X-Shardline-Points"))); rows > b.rows {
		_ = resp.Body.Close()
		resp.StatusCode, resp.Body = http.StatusUnprocessableEntity, io.NopCloser(strings.NewReader(`{"code":"over_budget","message":"too many rows"}`))
	}
	return resp, nil
}

// newPagedSite has series with awkward labels. Its second client pages, while points are written that it must not see.
func newPagedSite(t *testing.T) (_ *site, _ *client.Client, pages *atomic.Int64) {
	s := newSite(t, 1)
	var lines strings.Builder
	for i, labels := range []string{"", ",site=n", ",site=n,id=1", ",site=n,id=10", `,site=s,id=a|b`, `,site=s,id=(\"ü`, ",id=.*", ",größe=2,id=1"} {
		for second := range 12 {
			fmt.Fprintf(&lines, "m%s power=%d,wind\\ speed=%d,mode=\"M%d\" %d\n", labels, i*second, second%5, second/2, second)
		}
	}
	s.wantAnswer(0, "", "POST /write?precision=s "+lines.String(), "204")
	pages = new(atomic.Int64)
	return s, must(client.New(client.Config{URLs: s.URLs(), Transport: smallBudget{10, func() {
		must(s.client.Write(t.Context(), fmt.Appendf(nil, "m,site=s,id=a|b power=1e9 %d", 5e9+pages.Add(1)), client.WriteOptions{}))
	}}})), pages
}

func TestPagesAddUpToTheWholeAnswerAtOneSnapshot(t *testing.T) {
	t.Parallel()
	s, paging, pages := newPagedSite(t)
	scope := client.Scope{
		Selectors: []string{`{_measurement="m"}`}, Start: "1000000000", End: "12000000000",
		Derived: []client.Derived{{Name: "excess", Expr: "power - mast", Devices: `{id!=""}`, With: map[string]string{"mast": `power{id="",site="n"}`}}},
	}
	text, named, devices := scope, scope, client.Scope{Selectors: scope.Selectors, Start: scope.Start, End: scope.End}
	text.Type, text.Derived, named.Series = client.All, nil, []client.Series{{Name: "none", Labels: map[string]string{"other": "x"}}}
	sums := []client.Function{client.Count, client.Sum, client.Max}
	for name, c := range map[string]struct {
		query  client.Query
		format client.Format
		wide   bool
	}{
		"windows":     {query: &client.AggregateRequest{Scope: named, Every: 5 * time.Second, Functions: append(sums, client.TimeWeightedMean)}, format: client.Arrow},
		"long series": {query: &client.AggregateRequest{Scope: scope, Every: time.Second, Functions: sums[:2]}, format: client.FlatCSV},
		"groups":      {query: &client.AggregateRequest{Scope: scope, Every: 2 * time.Second, Functions: sums, By: []string{"site"}}},
		"bins":        {query: &client.AggregateRequest{Scope: scope, Functions: sums[:1], Bins: client.Bins{Of: "wind speed", Width: 2}}, format: client.FlatCSV},
		"text":        {query: &client.AggregateRequest{Scope: text, Functions: []client.Function{client.Count, client.Last}}, format: client.FlatArrow},
		"wide":        {query: &client.AggregateRequest{Scope: scope, Every: 3 * time.Second, Functions: sums}, format: client.FlatArrow, wide: true},
		"where":       {query: &client.AggregateRequest{Scope: devices, Where: "power > 2", Fields: []string{"wind speed"}, Every: 2 * time.Second, Functions: sums}, format: client.FlatCSV},
		"count where": {query: &client.AggregateRequest{Scope: devices, Where: "power > 2", Fields: []string{"power"}, Every: 2 * time.Second, Functions: sums[:1]}, format: client.FlatCSV},
		"coverage": {query: &client.AggregateRequest{
			Scope: client.Scope{Selectors: []string{"power", `mode{id="10"}`}, Start: scope.Start, End: scope.End}, Every: 3 * time.Second, Previous: true, Functions: []client.Function{client.Coverage},
		}, format: client.FlatCSV, wide: true},
		"chart":  {query: &client.ChartRequest{Scope: named, Points: 4, Neighbours: true}},
		"states": {query: &client.StatesRequest{Scope: client.Scope{Selectors: []string{"mode"}, Start: "20000000000", End: "2020-01-01", Type: client.Text}, Period: "10y", Timezone: "UTC"}, format: client.FlatCSV},
	} {
		rows := func(by *client.Client) []string {
			var out strings.Builder
			if err := by.Copy(t.Context(), &out, c.query, client.CopyOptions{Format: c.format, Wide: c.wide}); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			return slices.Sorted(slices.Values(rowsOf(out.String(), c.format)))
		}
		pagesBefore := pages.Load()
		if want, got := rows(s.client), rows(paging); pages.Load() < pagesBefore+2 || !slices.Equal(got, want) {
			t.Errorf("%s in pages:\n%s\nwant\n%s", name, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	}
}

var markedTime = regexp.MustCompile(`"(\d{4}-[-:.\dT]+Z)"`)

func rowsOf(answer string, format client.Format) (rows []string) {
	switch format {
	case client.Arrow, client.FlatArrow:
		return arrowLines(answer)
	case client.FlatCSV:
		// Pages may come in another order, so the marks of the ends count by their places.
		for i, row := range strings.Split(answer, "\n") {
			if markedTime.MatchString(row) {
				rows = append(rows, fmt.Sprint("a mark in line ", i))
			}
			rows = append(rows, markedTime.ReplaceAllString(row, "$1"))
		}
		return rows
	default:
		var whole struct{ Series []json.RawMessage }
		for _, one := range must(&whole, json.Unmarshal([]byte(answer), &whole)).Series {
			rows = append(rows, string(one))
		}
		return rows
	}
}

func countPages[Page any](all iter.Seq2[*Page, error]) (pages int, _ error) {
	for _, err := range all {
		if err != nil {
			return pages, err
		}
		pages++
	}
	return pages, nil
}

func TestAReportThatCannotBeDividedFailsVisibly(t *testing.T) {
	t.Parallel()
	_, paging, _ := newPagedSite(t)
	scope := client.Scope{Selectors: []string{"power"}, Start: "0", End: "12000000000"}
	if pages, err := countPages(paging.ChartPages(t.Context(), &client.ChartRequest{Scope: scope, Points: 10})); pages != 8 || err != nil {
		t.Errorf("a chart that fits a series at a time has %d pages, and %v", pages, err)
	}
	// Its lines cross the windows' edges, so a shorter range would give other means.
	req := &client.AggregateRequest{Scope: scope, Every: time.Second, Functions: []client.Function{client.TimeWeightedMean}}
	if pages, err := countPages(paging.AggregatePages(t.Context(), req)); pages != 0 || !errors.Is(err, client.OverBudget) {
		t.Errorf("got %d pages, and %v", pages, err)
	}
	var out strings.Builder
	if err := paging.Copy(t.Context(), &out, req, client.CopyOptions{Format: client.FlatCSV}); !errors.Is(err, client.OverBudget) || strings.Count(out.String(), `"`)%2 == 0 {
		t.Errorf("got %v, after %q", err, &out)
	}
}

func TestASelectWithNoFunctionReadsALongSeries(t *testing.T) {
	t.Parallel()
	s, long := newSite(t, 1), client.Points{Series: client.Series{Name: "v", Labels: map[string]string{"_measurement": "m", "_db": "d"}}}
	for i := range 30_000 {
		long.T, long.V = append(long.T, int64(i)), append(long.V, float64(i%7))
	}
	must(s.client.WriteBulk(t.Context(), []client.Points{long}))
	for rest, span := range map[string][2]int{"": {0, 30_000}, " LIMIT 12000 OFFSET 9000": {9000, 21_000}} {
		var rows []string
		for i := span[0]; i < span[1]; i++ {
			rows = append(rows, fmt.Sprintf("[%d,%d]", i, i%7))
		}
		if got := s.ask(0, "", "GET /query?db=d&epoch=ns&q="+url.QueryEscape("SELECT v FROM m"+rest)); !strings.Contains(got, `"values":[`+strings.Join(rows, ",")+"]") {
			t.Errorf("%q gives %.300s", rest, got)
		}
	}
}

func TestChunksInMessagePackAreTheAnswerInJSON(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantAnswer(0, "", "POST /write?db=d m,id=7 v=1.5,mode=\"RUN\" 1\nm,id=7 v=2 2\nm v=1e300 3", "204")
	for _, epoch := range []string{"", "ns"} {
		path := "/query?db=d&chunked=true&epoch=" + epoch + "&q=" + url.QueryEscape("SELECT * FROM m; SELECT count(v) FROM m GROUP BY id; SHOW RETENTION POLICIES")
		req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, s.URLs()[0]+path, nil))
		req.Header.Set("Accept", "application/x-msgpack")
		resp, err := http.DefaultClient.Do(req)
		s.check(err)
		var (
			unpacked  bytes.Buffer
			got, want any
		)
		must(msgp.CopyToJSON(&unpacked, resp.Body))
		s.check(errors.Join(resp.Body.Close(), json.Unmarshal(unpacked.Bytes(), &got), json.Unmarshal([]byte(strings.TrimPrefix(s.ask(0, "", "GET "+path), "200")), &want)))
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got\n%v\nwant\n%v", got, want)
		}
	}
}
