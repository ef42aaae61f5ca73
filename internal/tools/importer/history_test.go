package importer

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/tools/importer/ask"
)

// withHistory returns a cluster that has a point under each name.
func withHistory(t *testing.T, names ...string) *fakeCluster {
	f := newFakeCluster(t)
	ones := strings.Repeat(",1", len(names))
	must(f.load(t, "time,"+strings.Join(names, ",")+"\n2023-01-01"+ones+"\n", Options{}))
	return f
}

func TestJoinedHeadingsSplitNoHistory(t *testing.T) {
	for _, c := range []struct{ top, history, draft string }{
		{",T1,,,T2,,\ntime,p,w,r,p,w,r", "p,w,r,p (column 5),w (column 6),r (column 7)", "--heading-line 2"},
		{"time,T1,,,T2,,\n,p,w,r,p,w,r", "p,w,r,p (column 5),w (column 6),r (column 7)", "--heading-line 2"},
		{",T1,T2\ntime,p,p", "p (column 3)", "--heading-line 2"},
		{"time,p,w,Spare,Spare\n,kW,m/s,V,mA", "p,w", "--heading-line 1"},
		{",T1,T2,\ntime,p,p,air", "T1 p,T2 p,T2 air", ""},
		{",T1,,T2,\ntime,p,w,p,state", "T1 p,T1 w,T2 p,state", ""},
	} {
		history := strings.Split(c.history, ",")
		f := withHistory(t, history...)
		before := f.String()
		content := c.top + "\n2024-01-01" + strings.Repeat(",2", strings.Count(c.top, ",")/2) + "\n"
		_, err := f.load(t, content, Options{})
		draft := ""
		if all, asked := errors.AsType[*ask.Questions](err); asked {
			draft = ask.ShellLine(all.Args())
		}
		if err == nil || draft != c.draft || f.String() != before {
			t.Errorf("%q: got the draft %q and the error %v, and stored %s", c.top, draft, err, f)
			continue
		}
		if draft != "" {
			var file File
			must(0, file.SetHeadingLines(strings.Fields(draft)[1]))
			must(withHistory(t, history...).load(t, content, file.Options))
		}
		must(f.load(t, content, Options{HeadingLine: 1, JoinedLine: 2}))
		if _, err := f.load(t, content, Options{}); err != nil {
			t.Errorf("%q is asked about though its names are in use: %v", c.top, err)
		}
	}
}

func TestOnlyAColumnsOwnHistoryIsAskedAbout(t *testing.T) {
	const content = ",T1,T2,\ntime,p,p,air\n2024-01-01,1,2,3\n"
	must(withHistory(t, "air", "w", "T3 p").load(t, content, Options{}))
	must(withHistory(t, "p").load(t, ",,T1,T2\ntime,p,p,p\n2024-01-01,1,2,3\n", Options{}))

	f := withHistory(t, "p")
	f.lookUpStatus = http.StatusForbidden // as for a token that only writes
	if _, err := f.load(t, content, Options{}); err == nil || !strings.Contains(err.Error(), "--heading-line 1,2") || len(f.points) > 1 {
		t.Errorf("with no right to look, stored %s, with the error %v", f, err)
	}
	must(f.load(t, content, Options{HeadingLine: 1, JoinedLine: 2}))
	must(f.load(t, "Report\ntime,q,w\n,kW,m/s\n2024-01-01,1,2\n", Options{}))
	f.lookUpStatus = http.StatusBadRequest
	if _, err := f.load(t, content, Options{}); err == nil {
		t.Error("a look-up that failed passed for no history")
	}
}

func TestATitleBesideAGapInTheHeadingsNamesNoColumn(t *testing.T) {
	for _, title := range []string{",Export July,,", ",Export July"} {
		got, err := namesUnder(t, title+"\ntime,,p,w", []string{"1", "2", "3"}, Options{})
		if !slices.Equal(got, []string{"column_2", "p", "w"}) {
			t.Errorf("under %q the names are %q, with the error %v", title, got, err)
		}
	}
}
