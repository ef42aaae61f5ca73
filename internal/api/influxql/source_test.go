package influxql

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

func TestRetentionPolicies(t *testing.T) {
	store := newFakeStore()
	store.series = nil
	for _, labels := range [][3]string{{"d", "", "plain"}, {"d", "week", "weekly"}, {"d/week", "", "stored"}, {"e", "year", "other"}} {
		device := map[string]string{"_db": labels[0], "_measurement": "m", "k": labels[2]}
		if labels[1] != "" {
			device["_rp"] = labels[1]
		}
		store.series = append(store.series, series.Series{Name: "v", Device: series.NewDevice(device)})
	}
	const plain, weekly = "mmap[k:plain] [[1 0]]", "mmap[k:weekly] [[1 0]]"
	for _, c := range [][3]string{
		{"db=d", "SELECT v FROM m", plain},
		{"db=d/", "SELECT v FROM m", plain},
		{"db=d/autogen", "SELECT v FROM m", plain},
		{"db=d", "SELECT v FROM week.m", weekly},
		{"db=d&rp=week", "SELECT v FROM m", weekly},
		{"db=d&rp=week", "SELECT v FROM autogen.m", plain},
		{"db=e", "SELECT v FROM d.week./m/", weekly},
		{"db=d/week", "SELECT v FROM m", "mmap[_db:d _rp:week k:weekly] [[1 0]] mmap[_db:d/week _rp: k:stored] [[1 0]]"},
		{"db=d", "SELECT v FROM year.m", ""},
		{"db=d", "SHOW RETENTION POLICIES", "[[autogen true] [week false]]"},
		{"db=d", "SHOW TAG KEYS", "m [[k]]"},
		{"db=d", "SHOW SERIES", "[[m,k=plain] [m,k=weekly]]"},
		{"db=d", "SHOW TAG VALUES FROM week.m WITH KEY = k", "m [[k weekly]]"},
	} {
		if strings.HasPrefix(c[1], "SELECT") {
			c[1] += " GROUP BY * LIMIT 1"
		}
		if _, body := ask(store, c[0]+"&epoch=s", c[1]); brief(t, body) != c[2] {
			t.Errorf("%s with %s\n got %s\nwant %s", c[1], c[0], brief(t, body), c[2])
		}
	}
}

func TestALabelMayNameTheDefaultPolicy(t *testing.T) {
	store := newFakeStore()
	store.series = []series.Series{{Name: "v", Device: series.NewDevice(map[string]string{"_db": "d", "_measurement": "m", "_rp": "autogen"})}}
	for statement, want := range map[string]string{
		"SELECT v FROM m LIMIT 1":         "m [[1 0]]",
		"SELECT v FROM autogen.m LIMIT 1": "m [[1 0]]",
		"SELECT v FROM week.m LIMIT 1":    "",
		"SHOW RETENTION POLICIES":         "[[autogen true]]",
	} {
		if _, body := ask(store, "db=d&epoch=s", statement); brief(t, body) != want {
			t.Errorf("%s\n got %s\nwant %s", statement, brief(t, body), want)
		}
	}
}

func TestGroupingByAllTagsPartsADeviceWithAndWithoutThatLabel(t *testing.T) {
	for label, name := range map[string]string{"_rp": "autogen", "_db": "_none", "_measurement": "_none"} {
		store := newFakeStore()
		store.series = []series.Series{{Name: "v"}, {Name: "v", Device: series.NewDevice(map[string]string{label: name})}}
		for _, column := range []string{"lttb(v, 5)", "count(v)", "integral(v)", "v", "*"} {
			for _, all := range [][]series.Series{store.series, store.series[:1]} {
				one := *store
				one.series = all
				_, body := ask(&one, "db=_none&epoch=s", "SELECT "+column+" FROM _none WHERE time >= 0 AND time < 100s GROUP BY *")
				if strings.Count(body, `"columns"`) != len(all) || strings.Count(body, label) != 2*(len(all)-1) {
					t.Errorf("%s of %v gave %s", column, all, body)
				}
			}
		}
	}
}
