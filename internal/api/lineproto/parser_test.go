package lineproto

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// parse feeds the body in chunks, and returns "line series t v" for each point and then "line reason" for each refusal.
func parse(body string, opts Options, chunkBytes int) []string {
	return parseBy(new(Parser), body, opts, chunkBytes)
}

func parseBy(p *Parser, body string, opts Options, chunkBytes int) (out []string) {
	var (
		b      batch.Builder
		report batch.Report
		held   []byte
	)
	p.Reset(&b, &report, opts)
	for last := false; !last; {
		n := min(chunkBytes, len(body))
		held, body, last = append(held, body[:n]...), body[n:], n == 0
		held = held[p.Parse(held, last):]
	}
	out = slices.Repeat([]string{""}, b.Points())
	var r batch.Reader
	for _, part := range b.Split(1) {
		indexes := b.Indexes(part)
		for r.Reset(part.Data); r.Next(); {
			for i, v := range r.V {
				index := indexes[int(r.Ordinal)+i]
				o := b.Origin(index)
				out[index] = fmt.Sprint(o.Line, " ", o.Series, " ", o.T, " ", v)
				if r.Type == series.Integer {
					out[index] += "i"
				}
			}
		}
	}
	for _, refusal := range report.First {
		out = append(out, fmt.Sprint(refusal.Line, " ", refusal.Reason))
	}
	return out
}

var cases = []struct{ name, body, want string }{
	{"tags in any order", "m,b=2,a=1 v=1 5\nm,a=1,b=2 v=2 6\nm,A=1 v=3", `1 v{@,a="1",b="2"} 5 1|2 v{@,a="1",b="2"} 6 2|3 v{A="1",@} 99 3`},
	{"blank lines, comments, CRLF", "\ufeff# c\r\n\r\n  m v=1  -5 \r\n\t#\nm v=2\r\n", `3 v{@} -5 1|5 v{@} 99 2`},
	{"escapes", `m\ \,=,k\==\ \x\, a\ \=\\b=1 1`, `1 {"a =\\\\b",_measurement="m ,=","k="=" \\x,"} 1 1`},
	{"numbers", "m v=-0,v=-0i,v=.5,v=1.,v=1E3,v=7u,v=0.1234567890123456789 1", `1 v{@} 1 -0|1 v{@} 1 0|1 v{@} 1 0.5|1 v{@} 1 1|1 v{@} 1 1000|1 v{@} 1 7|1 v{@} 1 0.12345678901234568`},
	{"types", "m a=1i,b=2u,c=3,d=4i,e=5 1\nm d=4,e=5i 2\nn c=3i 1",
		`1 a{@} 1 1i|1 b{@} 1 2i|1 c{@} 1 3|1 d{@} 1 4|1 e{@} 1 5|2 d{@} 2 4|2 e{@} 2 5|3 c{_measurement="n"} 1 3i`},
	{"booleans", "m a=t,b=FALSE,c=tRUE 1", `1 a{@} 1 1|1 b{@} 1 0|1 syntax`},
	{"large integers", "m a=9007199254740993i,b=-9223372036854775808i,c=18446744073709551615u,d=9007199254740994u 1",
		`1 b{@} 1 -9.223372036854776e+18i|1 d{@} 1 9.007199254740994e+15i|1 inexact_integer|1 inexact_integer`},
	{"not finite", "m a=NaN,b=+Inf,c=-inf,d=1e999,e=1 1", `1 e{@} 1 1|1 non_finite|1 non_finite|1 non_finite|1 non_finite`},
	{"bad values", "m a=,b=0x1p0,c=1_0,d=-1u,e=1.5i,f=-,g=1 1", `1 g{@} 1 1` + strings.Repeat("|1 syntax", 6)},
	{"strings", `m a="x, y=1 \"\\",b=2 1`, `1 b{@} 1 2|1 string`},
	{"line break in a string", "m a=\"x\nm c=3 3\n\",b=2 1\nm b=4 4", `1 b{@} 1 2|4 b{@} 4 4|1 string`},
	{"line break in a string of a bad line", "m,k a=\"x\nm c=3 3\n\" 1", `1 syntax`},
	{"a bad number after wrapped base64", "m a=1,s=\"QUJD\nQQ==\",b=1x 5", `1 a{@} 5 1|1 string|1 syntax`},
	{"stray quote", "m a=\"x 1\nm b=2 2\nm c=\"y\",d=3 3\nm e=\"", `2 b{@} 2 2|3 d{@} 3 3|1 syntax|3 string|4 syntax`},
	{"stray quote before a padded string", "m a=\"C:\\\" 1\nm b=2 2\nm c=\" OK\",d=3 3", `2 b{@} 2 2|3 d{@} 3 3|1 syntax|3 string`},
	{"stray quote before a string with a comma", "m z=1,a=\"x 1\nm b=2 2\nm c=\",e=1\" 3\nm f=\"x\nm g=5 5\nm h=\",\" 6", `2 b{@} 2 2|5 g{@} 5 5|1 syntax|3 string|4 syntax|6 string`},
	{"stray quote before a string that begins with a line break", "m a=1,z=\"C:\\\" 1\nm b=2 2\nm c=\"\nx\ny\",d=3 3", `2 b{@} 2 2|3 d{@} 3 3|1 syntax|3 string`},
	{"string of several lines that ends in =", "m a=1,z=\"x\nm b=2 2\nAA==\"\nm c=\"\\\" \",d=3 3\nm e=4,z=\"\n=\" 4", `1 a{@} 99 1|4 d{@} 3 3|5 e{@} 4 4|1 string|4 string|5 string`},
	{"line break in a string of a line that is too late", "m a=\"x\nm c=3 3\n\" 9223372036854775808", `1 syntax`},
	{"escaped line break in a tag", "m,k=a\\\nb\\\nc,d=1 v=1 1\nm v=2 2", `4 v{@} 2 2|1 syntax|2 syntax|3 syntax`},
	{"bad value after a string of several lines", "m a=\"x\nm c=3\ny\",b=None,d=4 1", `1 d{@} 1 4|1 string|1 syntax`},
	{"bad time after a string of several lines", "m a=\"x\nm c=3\ny\" 1.5\nm d=4 4", `4 d{@} 4 4|1 syntax`},
	{"bad lines", "m\nm 1\n,k=v v=1\nm,k= v=1\nm,k=a=b v=1\nm v=1,\nm v=1,w 1\nm v=1 1.5\nm v=1 1 2\nm =1",
		`1 syntax|2 syntax|3 syntax|4 syntax|5 syntax|6 syntax|7 syntax|8 syntax|9 syntax|10 syntax`},
	{"bad series", "m,k=1,k=2 v=1\nm,_measurement=x v=1\nm,__name__=x v=1\nm,k=\xff v=1\nm \xfe=1,v=1 1",
		`5 v{@} 1 1|1 bad_series|2 bad_series|3 bad_series|4 bad_series|5 bad_series`},
	{"ends of time", "m v=1 -9223372036854775808\nm v=1 9223372036854775806\nm v=1 9223372036854775807\nm v=1 9223372036854775808",
		`1 v{@} -9223372036854775808 1|2 v{@} 9223372036854775806 1|3 syntax|4 syntax`},
}

func TestCases(t *testing.T) {
	for _, c := range cases {
		for _, chunkBytes := range []int{1, 7, 1000} {
			got := strings.Join(parse(c.body, Options{Now: 99}, chunkBytes), "|")
			got = strings.ReplaceAll(got, `_measurement="m"`, "@")
			if got != c.want {
				t.Errorf("%s in chunks of %d:\ngot  %s\nwant %s", c.name, chunkBytes, got, c.want)
			}
		}
	}
}

func TestOptionsAndLimits(t *testing.T) {
	var tags string
	for i := range 127 {
		tags += fmt.Sprintf(",t%03d=1", i)
	}
	body := "m v=1 2\nm v=1 9999999\nm,_db=y v=1\nm" + tags + " v=1\n" + strings.Repeat("m", 3*MaxLineBytes) + " v=1\nm v=2"
	want := []string{
		`1 v{_db="x",_measurement="m"} 7200000000000 1`, `6 v{_db="x",_measurement="m"} 5 2`,
		"2 syntax", "3 bad_series", "4 bad_series", "5 syntax",
	}
	for _, chunkBytes := range []int{100_000, len(body)} {
		if got := parse(body, Options{Database: series.Database{Name: "x"}, Precision: time.Hour, Now: 5}, chunkBytes); !slices.Equal(got, want) {
			t.Errorf("got %q", got)
		}
	}
}

func FuzzChunksDoNotMatter(f *testing.F) {
	for _, c := range cases {
		f.Add(c.body, uint8(3))
	}
	f.Fuzz(func(t *testing.T, body string, chunkBytes uint8) {
		whole, cut := parse(body, Options{}, len(body)), parse(body, Options{}, 1+int(chunkBytes))
		if !slices.Equal(whole, cut) {
			t.Fatalf("whole %q, in chunks %q", whole, cut)
		}
	})
}

// BenchmarkRequest takes a request of 12,000 points from text to parts.
func BenchmarkRequest(b *testing.B) {
	const points = 12_000
	for _, shape := range []struct{ devices, fields, perLine int }{{200, 60, 60}, {200, 60, 1}, {12_000, 1, 1}, {20, 60, 60}} {
		rng := rand.New(rand.NewPCG(1, 1))
		var body []byte
		for i := range points {
			if i%shape.perLine == 0 {
				body = fmt.Appendf(body, "scada,site=north,turbine=T%d ", i/shape.fields%shape.devices)
			}
			body = fmt.Appendf(body, "sensor_%d=%.2f,", i%shape.fields, 20+30*rng.NormFloat64())
			if (i+1)%shape.perLine == 0 {
				body = fmt.Appendf(body[:len(body)-1], " %d\n", int64(1.7e18)+int64(i/shape.fields/shape.devices)*1e9)
			}
		}
		b.Run(fmt.Sprintf("devices=%d/fields=%d/perLine=%d", shape.devices, shape.fields, shape.perLine), func(b *testing.B) {
			var builder batch.Builder
			var p Parser
			b.ReportAllocs()
			for b.Loop() {
				builder.Reset()
				p.Reset(&builder, &batch.Report{}, Options{})
				p.Parse(body, true)
				if builder.Points() != points {
					b.Fatal(builder.Points())
				}
				builder.Split(16)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*points), "ns/point")
		})
	}
}
