package importer

import (
	"strings"
	"testing"
)

func TestColumnsOfWordsAreStoredAsText(t *testing.T) {
	const a, b = "2024-01-01T00:00:00Z", "2024-01-01T00:01:00Z"
	for _, c := range []struct {
		file, want string
		opts       Options
	}{
		{file: "time,power,mode\n" + a + ",1,RUN\n" + b + ",2,NA\n", want: "mode " + a + "=RUN"},
		{file: "time,alarm\n" + a + ",None\n" + b + ",Gear oil hot\n", want: "alarm " + a + "=None; alarm " + b + "=Gear oil hot"},
		{"time,tag,value,quality\n" + a + ",p,1,Good\n" + a + ",q,2,Bad\n", "p_quality " + a + "=Good; q_quality " + a + "=Bad", Options{NameColumn: "tag"}},
		{file: "time,power,unit name\n" + a + ",1,north\n" + b + ",2,south\n", want: "--tag-column"},
		{file: "time,power,load\n" + a + ",1,5 kW\n" + b + ",2,6 kW\n", want: "--skip-column"},
		{file: "time,power,status\n" + a + ",1,St\xf6rung\n", want: "--encoding"},
	} {
		f := newFakeCluster(t)
		_, err := f.load(t, c.file, c.opts)
		if got := strings.Join(f.texts, "; "); err == nil && got != c.want || err != nil && (got != "" || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%q: got %q and %v, want %q", c.file, got, err, c.want)
		}
	}
}
