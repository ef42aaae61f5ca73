package series

import (
	"strings"
	"testing"
)

func TestParseDatabase(t *testing.T) {
	for given, want := range map[[2]string]string{
		{"", ""}: `v`, {"", "autogen"}: `v`, {"", "week"}: `v{_rp="week"}`,
		{"d", ""}: `v{_db="d"}`, {"d/", ""}: `v{_db="d"}`, {"d/autogen", ""}: `v{_db="d"}`, {"d", "autogen"}: `v{_db="d"}`,
		{"d/week", ""}: `v{_db="d",_rp="week"}`, {"d/", "week"}: `v{_db="d",_rp="week"}`, {"d/week", "week"}: `v{_db="d",_rp="week"}`,
		{"d/a/b", ""}: `v{_db="d",_rp="a/b"}`,
		{"/week", ""}: "refused", {"d/autogen", "week"}: "refused", {"d/week", "autogen"}: "refused",
		{"\xff", ""}: "refused", {"d", strings.Repeat("x", MaxNameBytes+1)}: "refused",
	} {
		got := "refused"
		if d, err := ParseDatabase(given[0], given[1]); err == nil {
			device, _ := d.Label("")
			got = Series{"v", device}.String()
		}
		if got != want {
			t.Errorf("%.20q: got %s, want %s", given, got, want)
		}
	}
}

func FuzzDatabaseHasOneSpelling(f *testing.F) {
	f.Add("wind/autogen", "")
	f.Add("wind/year/s", "year/s")
	f.Add("", "year")
	f.Fuzz(func(t *testing.T, bucket, policy string) {
		d, err := ParseDatabase(bucket, policy)
		if err != nil {
			return
		}
		if _, err := d.Label(NewDevice(map[string]string{"k": "v"})); err != nil {
			t.Fatalf("%+v makes no labels: %v", d, err)
		}
		if apart, err := ParseDatabase(d.Name, d.Policy); err != nil || apart != d {
			t.Fatalf("%+v is read back as %+v, %v", d, apart, err)
		}
		if joined, err := ParseDatabase(d.Name+"/"+d.Policy, ""); d.Name != "" && (err != nil || joined != d) {
			t.Fatalf("%+v is read back with a slash as %+v, %v", d, joined, err)
		}
	})
}
