package main

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/model/series"
)

const allTime = `"start":-9223372036854775808,"end":9223372036854775807`

func (c *cluster) write(lines string) answer { return c.try(0, "POST /api/v2/write", lines) }

// chart asks another node than the one that takes the writes.
func (c *cluster) chart(fields string) answer {
	return c.try(len(c.Nodes)-1, "POST /api/v1/chart", "{"+fields+"}")
}

func (c *cluster) raw(selector string) answer {
	return c.chart(fmt.Sprintf(`"series":[%q],%s`, selector, allTime))
}

// TestAPI holds a cluster to the letter of docs/reference/http-api.md. The expected answers were worked out from the
// definitions, not by the reference.
func TestAPI(t *testing.T) {
	t.Parallel()
	c := up(t, 3, "1h")
	for _, part := range []struct {
		name string
		test func(*testing.T, *cluster)
	}{
		{"probes", testProbes}, {"methods", testMethods}, {"naming", testNaming}, {"refusals", testRefusals},
		{"remote write", testRemoteWrite}, {"questions", testQuestions}, {"budget", testBudget}, {"import", testImport},
		{"no majority", testNoMajority},
	} {
		t.Run(part.name, func(t *testing.T) { part.test(t, c) })
	}
}

func testProbes(t *testing.T, c *cluster) {
	for i := range c.Nodes {
		c.try(i, "GET /health", "").expect(t, 200)
		c.until("/ready", func() bool { return c.try(i, "GET /ready", "").status == 200 })
		c.try(i, "GET /metrics", "").expect(t, 200, "# TYPE shardline_")
		c.try(i, "POST /api/v1/admin/seal", "").expect(t, 204)
	}
}

func testMethods(t *testing.T, c *cluster) {
	var lines strings.Builder
	for i, v := range []string{"0", "5", "5", "-0", "0", "-3", "9", "1"} {
		fmt.Fprintf(&lines, "methods small=%s %d\n", v, i-3)
	}
	// Only exact areas tell the two middle points apart, and the times span more than 2^63 ns.
	lines.WriteString("methods wide=0 -9000000000000000000\nmethods wide=1 0\nmethods wide=1 1\nmethods wide=-5e-324 9000000000000000000\n")
	c.write(lines.String()).expect(t, 204)
	for range 2 {
		for fields, want := range map[string]string{
			`"start":-3,"end":5,"points":8`:                      `"raw_points":8,"t":[-3,-2,-1,0,1,2,3,4],"v":[0,5,5,-0.0,0,-3,9,1]`,
			`"start":-2,"end":0`:                                 `"raw_points":2,"t":[-2,-1]`,
			`"start":-3,"end":1,"points":3`:                      `"t":[-3,-2,0]`,
			`"start":-3,"end":5,"points":4`:                      `"raw_points":8,"t":[-3,-2,3,4]`,
			`"start":-3,"end":5,"points":5,"method":"lttb-time"`: `"t":[-3,-2,3,4]`,
			`"start":-3,"end":5,"points":7,"method":"lttb-time"`: `"t":[-3,-2,0,3,4]`,
			`"start":-3,"end":2,"points":1,"method":"m4"`:        `"t":[-3,-2,1]`,
			`"start":-3,"end":5,"points":2,"method":"m4"`:        `"t":[-3,-2,0,1,2,3,4]`,
		} {
			c.chart(`"series":["small"],`+fields).expect(t, 200, want)
		}
		c.chart(`"series":["wide"],"points":3,`+allTime).expect(t, 200, `"t":[-9000000000000000000,1,9000000000000000000]`)
		c.try(1, "POST /api/v1/admin/seal", "").expect(t, 204)
	}
}

func testNaming(t *testing.T, c *cluster) {
	c.try(0, "POST /write?db=one&precision=s", "naming,turbine=T7 load=1 7").expect(t, 204)
	c.try(1, "POST /api/v2/write?bucket=two&org=any&precision=ms", "naming,turbine=T7 load=2 7000").expect(t, 204)
	c.raw("load").expect(t, 200,
		`{"name":"load","labels":{"_db":"one","_measurement":"naming","turbine":"T7"},"raw_points":1,"t":[7000000000],"v":[1]}`,
		`{"name":"load","labels":{"_db":"two","_measurement":"naming","turbine":"T7"},"raw_points":1,"t":[7000000000],"v":[2]}`)

	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	fmt.Fprint(w, `naming,größe=x wind\ speed=t,off=false,count=3i 1`)
	must(t, w.Close())
	c.try(0, "POST /write", zipped.String(), "Content-Encoding", "gzip").expect(t, 204)
	c.raw(`{"wind speed","größe"=~"x|y"}`).expect(t, 200, `"name":"wind speed"`, `"v":[1]`)
	c.raw(`{"größe"="x"}`).expect(t, 200, `"count"`, `"v":[3]`, `"off"`, `"v":[0]`, `"wind speed"`)
}

func testRefusals(t *testing.T, c *cluster) {
	replays := func(a answer, want string) {
		t.Helper()
		if got := a.header.Get("X-Shardline-Replays"); got != want {
			t.Errorf("got %q replays, want %s", got, want)
		}
	}
	replays(c.write("r held=0 1\nr held=2 2").expect(t, 204), "0")
	replays(c.write("r held=0 1\nr held=2 2\nr held=3 3\nr held=3 3").expect(t, 204), "3")
	d := c.try(0, "POST /api/v2/write?strings=refuse", strings.Join([]string{
		"r held=-0 1", "", "nonsense", `r text="a",held=4 4`, "r held=1e999 5", "r held=9007199254740993i 6", "r held=7 7", "r held=8 7",
	}, "\n")).expect(t, 400, `"code":"refused_points"`, `"refused_count":6`,
		`{"line":1,"reason":"conflict","series":"held{_measurement=\"r\"}","t":1`, `"line":3,"reason":"syntax"`, `"line":4,"reason":"string"`,
		`"line":5,"reason":"non_finite"`, `"line":6,"reason":"inexact_integer"`, `"line":8,"reason":"conflict"`).decode(t)
	if d.Message == "" || d.Error != d.Message {
		t.Errorf("message %q, error %q", d.Message, d.Error)
	}
	c.raw("held").expect(t, 200, `"t":[1,2,3,4,7],"v":[0,2,3,4,7]`)

	// The first 100 refusals in line order, though they come from many groups and from the parser.
	var first, second strings.Builder
	for i := range 150 {
		fmt.Fprintf(&first, "r,n=%d many=1 1\n", i)
		fmt.Fprintf(&second, "r,n=%d many=%s 1\n", i, []string{"2", "2", `"text"`}[i%3])
	}
	c.write(first.String()).expect(t, 204)
	d = c.try(0, "POST /api/v2/write?strings=refuse", second.String()).expect(t, 400, `"refused_count":150`).decode(t)
	for i, r := range d.Refused {
		if len(d.Refused) != 100 || r.Line != i+1 {
			t.Fatalf("refused lines: %v", d.Refused)
		}
	}
}

func testRemoteWrite(t *testing.T, c *cluster) {
	field := func(number protowire.Number, parts ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
	}
	label := func(name, value string) []byte { return field(1, field(1, []byte(name)), field(2, []byte(value))) }
	sample := func(bits, millis uint64) []byte {
		value := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), bits)
		return field(2, protowire.AppendVarint(protowire.AppendTag(value, 2, protowire.VarintType), millis))
	}
	const staleMarker = 0x7ff0000000000002
	body := field(1, label("__name__", "scraped"), label("job", "a"), sample(math.Float64bits(1.5), 1), sample(staleMarker, 2))
	c.try(0, "POST /api/v1/write", string(snappy.Encode(nil, body)), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy").expect(t, 204)
	c.raw("scraped").expect(t, 200, `"labels":{"job":"a"},"raw_points":1,"t":[1000000],"v":[1.5]`)
}

func testQuestions(t *testing.T, c *cluster) {
	c.write("q,k=b z=1,a=1 10\nq,k=a z=1 10\nq,k=ab z=1 10\nq,k=a,l=1 z=1 10\nq,k=late z=1 99").expect(t, 204)
	asked := `"series":["z{k=\"b\"}","{_measurement=\"q\"}",{"name":"z","labels":{"_measurement":"q","k":"b"}},{"name":"none","labels":{}}],"start":10,"end":99`
	first := c.chart(asked).expect(t, 200, `"start":10,"end":99`, `"name":"a"`, `{"name":"none","labels":{},"raw_points":0,"t":[],"v":[]}`,
		`"k":"a"}`, `"k":"a","l":"1"}`, `"k":"ab"}`, `"k":"b"}`)
	if d := first.decode(t); len(d.Series) != 6 {
		t.Errorf("want each of 6 series once: %s", first.body)
	}
	c.write("q,k=b z=2 11\nq,k=new z=1 11").expect(t, 204)
	for i := range c.Nodes {
		c.try(i, "POST /api/v1/chart", fmt.Sprintf(`{%s,"snapshot":%q}`, asked, first.decode(t).Snapshot)).expect(t, 200, first.body)
	}
	c.raw("nothing").expect(t, 200, `"series":[]`)
	c.chart(`"series":["z"],"start":"1970-01-01T01:00:00.000000011+01:00","end":"1970-01-01T00:00:01Z"`).expect(t, 200, `"start":11,"end":1000000000`)
	if d := c.chart(`"series":["z"],"start":"now-1h","end":"now"`).decode(t); d.End-d.Start != int64(time.Hour) || time.Since(time.Unix(0, d.End)).Abs() > time.Minute {
		t.Errorf("the last hour is [%d, %d)", d.Start, d.End)
	}

	for _, bad := range [][2]string{
		{"points", `"points":2`}, {"points", `"points":3,"method":"lttb-time"`}, {"points", `"points":0,"method":"m4"`}, {"points", `"points":"many"`},
		{"method", `"method":"mean"`}, {"timeout", `"timeout":"soon"`}, {"snapshot", `"snapshot":"made up"`}, {"colour", `"colour":1`},
	} {
		c.chart(`"series":["z"],"start":0,"end":9,`+bad[1]).expect(t, 400, `"code":"bad_request"`, bad[0])
	}
	c.chart(`"series":["z{"],"start":0,"end":9`).expect(t, 400, `"code":"bad_request"`, "series")
	c.chart(`"series":["z"],"start":"yesterday","end":9`).expect(t, 400, `"code":"bad_request"`, "start")
	c.chart(`"series":["z"],"start":9,"end":0`).expect(t, 400, `"code":"bad_request"`, "end")
}

func testBudget(t *testing.T, c *cluster) {
	// The default is 1,500 points, and any number will do while the answer is small.
	var lines strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&lines, "b long=%d %d\n", i%7, i)
	}
	c.write(lines.String()).expect(t, 204)
	for fields, want := range map[string]int{"": 1500, `,"points":1000000000`: 2000, `,"points":1000000000,"method":"m4"`: 2000} {
		if d := c.chart(`"series":["long"],"start":0,"end":2000`+fields).expect(t, 200).decode(t); len(d.Series) != 1 || len(d.Series[0].T) != want {
			t.Errorf("%q: want %d points", fields, want)
		}
	}

	// These points alone are more than 64 MiB.
	times := make([]int64, 5_000_000)
	for i := range times {
		times[i] = int64(i)
	}
	must(t, c.bulk(0, series.Series{Name: "huge"}, times, make([]float64, len(times))))
	d := c.chart(`"series":["huge"],"points":5000000,`+allTime).expect(t, 422, `"code":"over_budget"`).decode(t)
	t.Log(d.Message)
	if d.Limit != 64<<20 || d.Needed <= d.Limit {
		t.Errorf("needs %d of %d bytes", d.Needed, d.Limit)
	}
	c.raw("huge").expect(t, 200, `"raw_points":5000000`)
}

func testImport(t *testing.T, c *cluster) {
	load := func(content string, flags ...string) error {
		path := filepath.Join(t.TempDir(), "site.2020.csv")
		must(t, os.WriteFile(path, []byte(content), 0o600))
		return exec.Command(binary, append([]string{"import", path, "--url", "http://" + c.Nodes[0].HTTP}, flags...)...).Run()
	}
	must(t, load("time,unit,Rotor speed\n1970-01-02 00:00:00,7,1.5\n", "--tag-column", "unit"))
	must(t, load("time,unit,Rotor speed\n03/01/1970 09:00:00,7,2.5\n", "--tag-column", "unit", "--timezone", "Asia/Tokyo", "--day-first"))
	if load("time,unit,Rotor speed\n1970-01-02 00:00:00,7,9\n", "--tag-column", "unit") == nil {
		t.Error("an import with a conflict exits with 0")
	}
	c.raw(`{"Rotor speed"}`).expect(t, 200, `"labels":{"_measurement":"site.2020","unit":"7"}`, `"t":[86400000000000,172800000000000],"v":[1.5,2.5]`)
}

func testNoMajority(t *testing.T, c *cluster) {
	c.write("m kept=1 1").expect(t, 204)
	c.kill(0, 1)
	c.chart(`"series":["kept",{"name":"x","labels":{"a":"b"}}],"start":0,"end":9,"timeout":"300ms"`).
		expect(t, 503, `"code":"unavailable"`, `"unreachable":[`, `{"series":"kept","start":0,"end":9}`, `{"series":"x{a=\"b\"}","start":0,"end":9}`)
	if a := c.try(2, "POST /write", "m kept=2 2\nnonsense").expect(t, 503); a.header.Get("Retry-After") == "" {
		t.Error("a write's 503 has no Retry-After")
	}
	c.until("/health to fail", func() bool { return c.try(2, "GET /health", "").status == 503 })
	c.restart(0, 1)
	c.write("m kept=2 2").expect(t, 204)
	c.raw("kept").expect(t, 200, `"t":[1,2]`)
}
