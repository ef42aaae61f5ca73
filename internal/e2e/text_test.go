package e2e

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
)

// texts is strings by their series and times.
type texts map[string]map[int64]string

func (all texts) add(p client.Points) {
	for i, s := range p.Text {
		if all[p.String()] == nil {
			all[p.String()] = map[int64]string{}
		}
		all[p.String()][p.T[i]] = s
	}
}

func (s *site) wantTexts(want texts, snapshot string) {
	s.t.Helper()
	got, in := texts{}, must(s.client.Export(s.t.Context(), client.Scope{Selectors: []string{`{__name__!=""}`}, Type: client.All, Snapshot: snapshot}))
	defer in.Close()
	for p, err := in.Next(); !errors.Is(err, io.EOF); p, err = in.Next() {
		s.check(err)
		got.add(p)
	}
	for name := range want {
		if !maps.Equal(got[name], want[name]) {
			s.t.Fatalf("%s has %d strings, want %d: %.300s", name, len(got[name]), len(want[name]), fmt.Sprintf("%q", slices.Collect(maps.Values(got[name]))))
		}
	}
	if len(got) != len(want) {
		s.t.Fatalf("got %d series of text, want %d", len(got), len(want))
	}
}

// answerTo returns the status and the body of an answer.
func (s *site) answerTo(path, body string) string {
	reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.URLs()[0]+path, strings.NewReader(body))))
	s.check(err)
	defer reply.Body.Close()
	return fmt.Sprint(reply.StatusCode, " ", reply.Header.Get("X-Shardline-Replays"), string(must(io.ReadAll(reply.Body))))
}

func TestTextSurvivesEveryWayOfKeepingAndMovingPoints(t *testing.T) {
	t.Parallel()
	opts := local.Options{Nodes: 1, Groups: 2, Dir: t.TempDir()}
	s, want := openSite(t, opts), texts{}
	awkward := []string{
		"", "a", "7 bytes", "8 bytes.", "\x00", "\x00\x00", " lead", "trail ", "=1+1", "12", "NA", `"quoted"`, "a,b", "two\r\nlines", `back\slash`, "Störung", "\ufffd",
		strings.Repeat("x", 4096),
	}
	store := func(name string, from, step, n int64, at func(i int64) string) {
		p := client.Points{Series: client.Series{Name: name, Labels: map[string]string{"_measurement": "m", "type": name}}}
		for i := range n {
			p.T, p.Text = append(p.T, from+i*step), append(p.Text, at(i))
		}
		must(s.client.WriteBulk(t.Context(), []client.Points{p}))
		want.add(p)
	}
	store("quality", 0, 1, 140_000, func(i int64) string { return []string{"good", "uncertain: sensor drift"}[i/9000%2] }) // straight into a file
	for layer := range int64(11) {                                                                                         // enough for a merge
		s.check(s.client.Seal(t.Context()))
		store("twins", layer, 100, 3, func(int64) string { return []string{"4b047ba61b0cca8a", "1efeae6b4edbcd18"}[layer%2] }) // of one code
		store("note", layer, 100, int64(len(awkward)), func(i int64) string { return awkward[i] })
		store("alarm", layer, 100, 900, func(i int64) string { return fmt.Sprint("alarm number ", layer, "/", i) })
	}
	s.write("m count=8i,note=8 1\nm count=9i,note=9 2")
	s.wantTexts(want, "")

	before := must(s.client.Series(t.Context(), client.Filter{})).Snapshot
	s.wantText(s.answerTo("/api/v1/admin/delete", `{"series":["alarm"],"start":"1970-01-01T00:00:00.00005Z"}`), `"points":4400`)
	s.wantTexts(want, before)
	maps.DeleteFunc(want[`alarm{_measurement="m",type="alarm"}`], func(t int64, _ string) bool { return t >= 50_000 })
	s.Stop()
	s = openSite(t, opts)
	s.wantTexts(want, "")

	to := "file://" + t.TempDir()
	s.shardline("backup", "--to", to)
	moves := [][]string{{"restore", "--from", to}, {"restore", "--from", to}} // one adopts the files, and the other writes their points
	for _, name := range []string{"points.arrows.zst", "points.csv", "points.parquet"} {
		moves = append(moves, []string{"import", filepath.Join(t.TempDir(), name)})
		s.shardline("export", "-o", moves[len(moves)-1][1])
	}
	for i, move := range moves {
		fresh := openSite(t, local.Options{Nodes: 1, Groups: 2 + i%2, Dir: t.TempDir()})
		t.Log(move)
		fresh.shardline(move...)
		fresh.wantTexts(want, "")
		fresh.wantTypes("count", "note")
		fresh.Stop()
	}
}

func TestTextHasANumbersPromisesAndWorksInEveryQuery(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	const lines = `wt,id=A mode="RUN",power=1 10
wt,id=A mode="STOPPED BY \"GRID\"",power=2 20
wt,id=A power=4 25
wt,id=A mode="RUN",power=8,both="some words" 30
wt,id=A both=5 30
wt,id=B mode="MAINTENANCE",power=16 10
lab,mode=RUN power=32 10
lab,mode=OFF power=64 10`
	s.wantText(s.answerTo("/write?db=d", lines), "204 0")
	for range 2 { // from the heads, and from slices
		s.wantText(s.answerTo("/write?db=d", lines), "204 13")
		for line, want := range map[string]string{
			`wt,id=A mode="STOPPED BY HAND" 20`: `"reason":"conflict"`, `wt,id=A mode="OFF" 10`: `"reason":"conflict"`,
			`wt,id=A mode="` + strings.Repeat("x", 4097) + `" 40`: "bad_string", "wt,id=A mode=\"\xff\" 40": "bad_string",
		} {
			s.wantText(s.answerTo("/write?db=d", line), "400 ", want)
		}
		s.wantText(s.answerTo("/write?db=d&strings=refuse", `wt,id=A mode="X" 40`), `"reason":"string"`)
		s.wantText(s.answerTo("/write?db=d&strings=skip", `wt,id=A mode="X" 40`), "204")
		const a, stopped = `"labels":{"_db":"d","_measurement":"wt","id":"A"}`, `"STOPPED BY \"GRID\""`
		for _, c := range [][3]string{
			{"aggregate", `"series":["mode{id='A'}"],"functions":["count","first","last"],"end":30`, `"type":"text","t":[-9223372036854775808],"count":[2],"first":["RUN"],"first_t":[10],"last":[` + stopped},
			{"aggregate", `"series":["mode"],"functions":["last"],"by":[],"end":30`, `"last":[` + stopped},
			{"aggregate", `"series":[{"name":"mode",` + a + `}],"functions":["count"],"start":0`, `"series":[{"name":"mode",` + a + `,"type":"text","t":[0],"count":[3]}]`},
			{"aggregate", `"series":["both"],"functions":["last"]`, `"last":[5],"last_t":[30]},{"name":"both",` + a + `,"type":"text"`},
			{"aggregate", `"series":["both"],"functions":["last"],"type":"number"`, `"last":[5],"last_t":[30]}]`},
			{"aggregate", `"series":["both"],"functions":["last"],"type":"text"`, `"last":["some words"]`},
			{"aggregate", `"series":["mode"],"functions":["mean"]`, `"series":[]`},
			{"aggregate", `"series":["mode"],"functions":["mean"],"type":"text"`, `only count, first and last`},
			{"chart", `"series":["mode"],"start":0,"end":99`, `"series":[]`},
			{"chart", `"series":["mode"],"start":0,"end":99,"type":"text"`, `only numbers`},
			{"states", `"series":["mode{id='A'}"],"start":22,"end":99`, `"start":[22,30],"end":[30,99],"v":[` + stopped + `,"RUN"]`},
			{"states", `"series":[{"name":"mode",` + a + `}],"start":30,"end":99`, `"series":[{"name":"mode",` + a + `,"type":"text","start":[30],"end":[99],"v":["RUN"]}]`},
			{"states", `"series":[{"name":"both",` + a + `},{"name":"both","type":"text",` + a + `}],"start":30,"end":99`, `"v":[5]},{"name":"both"`},
			{"aggregate", `"series":["mode{id='B'}"],"functions":["last"],"interpolate":"previous","start":0,"end":40,"every":20`, `"last":["MAINTENANCE",null]`},
			{"states", `"series":["mode{id='B'}"],"start":100,"end":200,"every":100`, `"duration":[100],"v":["MAINTENANCE"]`},
			{"states", `"series":[{"name":"x","expr":"mode =~ /GRID/","devices":"{id='A'}"}],"start":22,"end":99`, `"start":[22,30],"end":[30,99],"v":[1,0]`},
			{"chart", `"series":[{"name":"x","expr":"power","where":"mode = 'RUN'","devices":"{id='A'}"}],"start":0,"end":99`, `"t":[10,30],"v":[1,8]`},
			{"chart", `"series":[{"name":"x","expr":"power","where":"m =~ /^MAIN/","with":{"m":"mode{id='B'}"},"devices":"{id='A'}"}],"start":22,"end":99`, `"v":[4,8]`},
		} {
			s.wantText(s.answerTo("/api/v1/"+c[0], "{"+c[1]+"}"), c[2])
		}
		s.wantRows("d", map[string]string{
			`SELECT mode FROM wt WHERE id = 'A'`:                                                             `[[0 RUN] [0 STOPPED BY "GRID"] [0 RUN]]`,
			`SELECT * FROM wt WHERE id = 'B'`:                                                                `[[0 <nil> B MAINTENANCE 16]]`,
			`SELECT count(mode), last(mode), mode(mode), sum(power) FROM wt`:                                 `[[0 4 RUN RUN 31]]`,
			`SELECT count(distinct(mode)) FROM wt`:                                                           `[[0 3]]`,
			`SELECT distinct(mode) FROM wt WHERE id = 'B'`:                                                   `[[0 MAINTENANCE]]`,
			`SELECT last(both), last(both::string) FROM wt`:                                                  `[[0 5 some words]]`,
			`SELECT last(m) FROM (SELECT mode AS m FROM wt WHERE power = 16)`:                                `[[0 MAINTENANCE]]`,
			`SELECT sum(power) FROM wt WHERE mode = 'RUN'`:                                                   `[[0 9]]`,
			`SELECT sum(power) FROM wt WHERE mode::field != 'RUN'`:                                           `[[0 18]]`,
			`SELECT sum(power) FROM wt WHERE mode =~ /GRID|^R/ AND id = 'A'`:                                 `[[0 11]]`,
			`SELECT sum(power) FROM wt WHERE previous(mode) !~ /RUN/`:                                        `[[0 22]]`,
			`SELECT sum(p) FROM (SELECT power AS p FROM wt WHERE mode != 'RUN')`:                             `[[0 18]]`,
			`SELECT last(mode) + 1 FROM wt`:                                                                  "text has no arithmetic",
			`SELECT mean(mode::string) FROM wt`:                                                              "text has only",
			`SHOW FIELD KEYS FROM wt`:                                                                        `[[both float] [both string] [mode string] [power float]]`,
			`SELECT last(mode) FROM wt WHERE id = 'B' AND time >= 0 AND time < 2s GROUP BY time(1s) fill(2)`: `[[0 MAINTENANCE] [1 <nil>]]`,
		})
		for condition, want := range map[string][2]int{"mode = 'RUN'": {32, 9}, "mode != 'RUN'": {64, 18}} { // a tag in one, and text in the other
			got := s.answerTo("/query?db=d&epoch=s&q="+url.QueryEscape("SELECT sum(power) FROM wt, lab WHERE "+condition), "")
			s.wantText(got, fmt.Sprintf(`[[0,%d]]},{"name":"wt"`, want[0]), fmt.Sprintf("[[0,%d]]}]", want[1]))
		}
		s.wantText(s.shardline("series", "both"), "id=\"A\"}\n", "id=\"A\"} # text\n")
		s.wantText(s.shardline("aggregate", "mode", "--type", "text", "--functions", "last"), "MAINTENANCE")
		s.check(s.client.Seal(t.Context()))
	}
}

func TestTextInADevicesRowsExpiresByTheRuleOfItsField(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	const mode, note = `mode{_measurement="m"}`, `note{_measurement="m"}`
	want := texts{mode: {}, note: {}}
	for age := range 6 {
		at := now.Add(-time.Duration(age) * time.Hour).UnixNano()
		want[mode][at], want[note][at] = fmt.Sprint("mode number ", age), fmt.Sprint(age)
		s.wantText(s.answerTo("/write", fmt.Sprintf("m a=1,b=2,c=3,d=4,mode=%q,e=5,f=6,g=7,note=%q %d", want[mode][at], want[note][at], at)), "204")
	}
	s.wantTexts(want, "")
	s.shardline("admin", "retention", "--match", "mode", "--keep", "150m", "--yes")
	for !strings.Contains(s.answerTo("/api/v1/aggregate", `{"series":["mode"],"functions":["count"]}`), `"count":[3]`) && time.Since(now) < 2*time.Minute {
		time.Sleep(100 * time.Millisecond)
	}
	maps.DeleteFunc(want[mode], func(at int64, _ string) bool { return at < now.Add(-150*time.Minute).UnixNano() })
	s.check(s.client.Seal(t.Context()))
	s.wantTexts(want, "")
}

func TestTwoStringsOfOneCodeDifferInEveryWriteAndQuery(t *testing.T) {
	t.Parallel()
	s, twins := newSite(t, 3), strings.NewReplacer("@a", "4b047ba61b0cca8a", "@b", "1efeae6b4edbcd18")
	ask := func(path, body string, want string) {
		t.Helper()
		s.wantText(s.answerTo(path, twins.Replace(body)), twins.Replace(want))
	}
	const lines = `wt,id=A mode="@a",power=1 10
wt,id=A mode="@b",power=2 20
wt,id=A mode="@b",power=4 30
wt,id=A mode="@a",power=8 40
wt,id=B mode="@b",power=16 10`
	ask("/write?db=d", lines, "204 0")
	for range 2 { // from the heads, and from slices
		ask("/write?db=d", lines, "204 10")
		ask("/write?db=d", `wt,id=A mode="@b" 20`, "204 1")
		for _, line := range []string{`wt,id=A mode="@b" 10`, `wt,id=A mode="@a" 20`, `wt,id=B mode="@a" 10`} {
			ask("/write?db=d", line, `"reason":"conflict"`)
		}
		ask("/api/v1/aggregate", `{"series":["mode"],"functions":["last"]}`, `"last":["@b"],"last_t":[10]`)
		ask("/api/v1/aggregate", `{"series":["mode"],"functions":["first","last"],"end":35}`, `"first":["@a"],"first_t":[10],"last":["@b"]`)
		ask("/api/v1/states", `{"series":["mode"],"start":15,"end":99}`, `"start":[15,20,40],"end":[20,40,99],"v":["@a","@b","@a"]`)
		ask("/api/v1/states", `{"series":["mode{id='A'}"],"start":35,"end":50,"every":100}`, `"duration":[10,5],"v":["@a","@b"]`)
		for _, test := range []string{"mode = '@a'", "mode =~ /^4b/", "mode != '@b'"} {
			ask("/api/v1/states", `{"series":[{"name":"x","expr":"`+test+`","devices":"{id='A'}"}],"start":35,"end":99}`, `"start":[35,40],"end":[40,99],"v":[0,1]`)
			formula := client.Derived{Name: "a", Expr: "power", Where: twins.Replace(test), Devices: "{id='A'}"}
			in := must(s.client.Export(t.Context(), client.Scope{Derived: []client.Derived{formula}, Selectors: []string{"mode"}, Type: client.All}))
			s.wantText(fmt.Sprint(must(in.Next()).V), "[1 8]")
			var modes []string
			for len(modes) < 4 {
				modes = append(modes, must(in.Next()).Text...)
			}
			s.wantText(fmt.Sprint(modes), twins.Replace("[@a @b @b @a]"))
			in.Close()
		}
		for statement, want := range map[string]string{
			`SELECT mode FROM wt WHERE id = 'A'`:                                                               `[[10,"@a"],[20,"@b"],[30,"@b"],[40,"@a"]]`,
			`SELECT count(distinct(mode)) FROM wt`:                                                             `[[0,2]]`,
			`SELECT mode(mode), last(mode) FROM wt`:                                                            `[[0,"@b","@a"]]`,
			`SELECT sum(power) FROM wt WHERE mode = '@a'`:                                                      `[[0,9]]`,
			`SELECT sum(power) FROM wt WHERE mode =~ /^1e/`:                                                    `[[0,22]]`,
			`SELECT sum(power) FROM wt WHERE mode != '@a' AND id = 'B'`:                                        `[[0,16]]`,
			`SELECT count(distinct(m)) FROM (SELECT last(mode) AS m FROM wt GROUP BY id)`:                      `[[0,2]]`,
			`SELECT last(mode) FROM wt WHERE id = 'A' AND time = 40; SELECT last(mode) FROM wt WHERE id = 'B'`: `[[10,"@b"]]`,
		} {
			ask("/query?db=d&epoch=ns&q="+url.QueryEscape(twins.Replace(statement)), "", want)
		}
		s.check(s.client.Seal(t.Context()))
	}

	const name = `note{_measurement="m"}`
	s.shardline("admin", "delete", "mode", "--yes")
	snapshots := map[string]texts{}
	for i, one := range []string{"@a", "@b", "@a", "@b", "@a"} { // each takes the place of the other, in a head or in a slice
		ask("/api/v1/admin/delete", fmt.Sprintf(`{"series":["note"],"id":"turn%d"}`, i), "200 ")
		ask(fmt.Sprint("/write?org=turn", i), `m note="`+one+`" 1700000000000000000`, "204 0")
		snapshots[must(s.client.Series(t.Context(), client.Filter{})).Snapshot] = texts{name: {17e17: twins.Replace(one)}}
		if i >= 2 {
			s.check(s.client.Seal(t.Context()))
		}
		for snapshot, want := range snapshots {
			s.wantTexts(want, snapshot)
		}
	}
}
