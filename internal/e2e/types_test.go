package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
)

// wantTypes checks that of 8 and 9, both halve to 4 in the integer fields, and only one in the others.
func (s *site) wantTypes(integers, floats string) {
	s.t.Helper()
	for want, names := range map[string]string{"[[0 2]]": integers, "[[0 1]]": floats} {
		for name := range strings.FieldsSeq(names) {
			s.wantRows("_none", map[string]string{"SELECT count(" + name + ") FROM m WHERE " + name + " / 2 = 4": want})
		}
	}
}

func TestAFieldOfIntegersStaysOneUntilItGetsAFloat(t *testing.T) {
	t.Parallel()
	opts := local.Options{Nodes: 1, Groups: 2, Dir: t.TempDir()}
	s := openSite(t, opts)
	s.write("m lines=8i,whole=8,later=8i,mixed=8i,apart=8i 1\nm lines=9i,whole=9,later=9i,mixed=9 2\nm,id=b apart=9 2")
	long := func(name string, from int64, integer bool) client.Points { // which goes straight into a file
		p := client.Points{Series: client.Series{Name: name, Labels: map[string]string{"_measurement": "m"}}, Integer: integer}
		for i := range int64(200_000) {
			p.T, p.V = append(p.T, from+i), append(p.V, float64(8+from+i))
		}
		return p
	}
	must(s.client.WriteBulk(t.Context(), []client.Points{long("arrow", 0, true), long("arrowFloats", 0, false), long("arrowLater", 0, true)}))
	s.wantTypes("lines later arrow arrowLater", "whole mixed apart arrowFloats")

	s.check(s.client.Seal(t.Context()))
	s.write("m lines=8 1\nm later=20,whole=20i,unsealed=8i 3\nm unsealed=9i 4") // the first is a replay
	must(s.client.WriteBulk(t.Context(), []client.Points{long("arrowLater", 1e6, false)}))
	const integers, floats = "lines arrow unsealed", "whole mixed apart later arrowFloats arrowLater"
	s.wantTypes(integers, floats)
	s.wantRows("_none", map[string]string{"SHOW FIELD KEYS LIMIT 3": "[[apart float] [arrow integer] [arrowFloats float]]"})

	s.Stop()
	s = openSite(t, opts)
	s.wantTypes(integers, floats)

	to := "file://" + t.TempDir()
	s.shardline("backup", "--to", to)
	for _, groups := range []int{2, 3} { // one adopts the files, and the other writes their points
		fresh := openSite(t, local.Options{Nodes: 1, Groups: groups, Dir: t.TempDir()})
		fresh.shardline("restore", "--from", to)
		fresh.wantTypes(integers, floats)
		fresh.Stop()
	}

	export := filepath.Join(t.TempDir(), "points.arrows.zst")
	s.shardline("export", "-o", export)
	moved := openSite(t, local.Options{Nodes: 1, Groups: 3, Dir: t.TempDir()})
	moved.shardline("import", export)
	moved.wantTypes(integers, floats)
	moved.Stop()

	s.shardline("admin", "delete", "whole", "--yes")
	s.write("m whole=8i 1\nm whole=9i 2")
	s.wantTypes("whole", "")
}

func TestAConditionOnTextThatIsNotStoredIsRefused(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.postInflux(s.URLs()[0]+"/write?precision=s&db=plant&strings=skip",
		"plc,node=N1 heat=60,quality=\"good\" 1\nplc,node=N1 heat=-999,quality=\"bad\" 2\nplc,node=N1 mode=\"RUN\" 2\n"+
			"plc,node=N2,line=L1 flow=1 1\nlab,grade=good heat=20 1")
	cases := map[string]string{
		`SELECT count(heat) FROM plc WHERE node != 'N2'`:                                 "[[0 2]]",
		`SELECT count(heat) FROM plc WHERE line != 'L1'`:                                 "[[0 2]]",
		`SELECT count(heat) FROM plc WHERE line = 'L1' OR node = 'N1'`:                   "[[0 2]]",
		`SELECT count(heat) FROM plc WHERE nosuch::tag != 'x' AND other =~ /^.*$/`:       "[[0 2]]",
		`SELECT count(heat) FROM plc, lab WHERE node = 'N1'`:                             "[[0 2]]",
		`SELECT count(heat) FROM lab WHERE grade != 'bad'`:                               "[[0 1]]",
		`SELECT count(heat) FROM (SELECT heat, node::tag AS n FROM plc) WHERE n != 'N2'`: "[[0 2]]",
		`SELECT count(heat) FROM plc, lab WHERE grade != 'bad'`:                          "[[0 1]][[0 2]]", // a tag of the database
		`SELECT count(heat) FROM plc, lab WHERE quality != 'bad'`:                        `"quality" with text`,
		`SELECT mean(heat) FROM (SELECT heat FROM plc WHERE quality != 'bad')`:           `"quality" with text`,
		`SELECT mean(heat) FROM (SELECT * FROM plc) WHERE quality != 'bad'`:              `"quality" with text`,
		`SELECT mean(h) FROM (SELECT heat AS h, quality AS q FROM plc) WHERE q = 'good'`: `"q" with text`,
	}
	for _, condition := range []string{
		`quality != 'bad'`, `'bad' != quality`, `quality = 'good'`, `quality = ''`, `quality !~ /bad/`, `quality =~ /good/`,
		`quality = 'good' OR heat < 0`, `node = 'N1' AND (quality = 'good' OR node = 'N1')`, `mode != 'STOP'`,
	} {
		for _, list := range []string{"mean(heat)", "*", "lttb(heat)"} {
			if !strings.Contains(condition, "heat") || list != "lttb(heat)" {
				cases["SELECT "+list+" FROM plc WHERE "+condition] = "string fields are not stored"
			}
		}
	}
	s.wantRows("plant", cases)
	for _, statement := range []string{`SELECT heat FROM plc WHERE node = 'N3'`, `SELECT heat FROM nothing WHERE quality != 'bad'`} {
		if got := s.rowsOf("plant", statement); got != "" {
			t.Errorf("%s gave %s", statement, got)
		}
	}
}
