package importer

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// expectDrafts imports a file that must store nothing, and get a draft for each of its doubts.
func expectDrafts(t *testing.T, content, want string) {
	t.Helper()
	f := newFakeCluster(t)
	_, err := f.load(t, content, Options{})
	all, asked := errors.AsType[*ask.Questions](err)
	if !asked || len(all.Doubts) != len(all.Drafts) || ask.ShellLine(all.Args()) != want || len(f.points)+len(f.texts)+len(f.lines) > 0 {
		t.Errorf("%.100q: want %s; got %+v and the error %v, and stored %s", content, want, all, err, f)
	}
}

func TestEveryDoubtIsAskedAtOnce(t *testing.T) {
	const rows = "time,v\n2024-07-01 12:00,1\n"
	for content, want := range map[string]string{
		"Zeiten in MEZ\nZeit;WEA;p\n01/02/2024;A;1.234\n01/02/2024;B;1.235\n": "--timezone Europe/Berlin --tag-column WEA --decimal point --day-first",
		"Offset from UTC: -05:00\n" + rows:                                    "--timezone=-05:00",
		"ignoredst=1\nTime (Europe/Berlin),v\n2024-07-01 12:00,1\n":           "--timezone +01:00",
		"Report (Athens time)\n" + rows:                                       "--timezone Europe/Athens",
		"Time (CET),v\n2024-10-27 02:30,1\n2024-10-27 02:30,2\n":              "--timezone Europe/Berlin --value-column v --repeated-hour in-order",
		"time,Ann's id,\xb0C\n2024-01-01,a,1\n2024-01-02,b,2\n":               `--tag-column 'Ann'\''s id' --encoding windows-1252`,
		rows + "# Anlage Süd\n2024-07-02 12:00,2\n":                           "--skip-tag-check",
	} {
		expectDrafts(t, content, want)
	}
}

func TestADraftThatDoesNotHelpIsNotOffered(t *testing.T) {
	type row struct {
		Time string  `parquet:"time"`
		Note string  `parquet:"note"`
		V    float64 `parquet:"v"`
	}
	_, err := newFakeCluster(t).load(t, parquetOf(t, 1, func(int) row { return row{"2024-01-01", "\xb0", 1} }), Options{TagColumns: []string{"note"}})
	if _, asked := errors.AsType[*ask.Questions](err); asked {
		t.Errorf("got %v", err)
	}
}

func TestBackslashesBeforeQuotesAreAskedAbout(t *testing.T) {
	for cell, want := range map[string]string{
		`"set to \"auto\", by hand"`: `set to "auto", by hand`, `"a \"b\" c"`: `a "b" c`, `"5\""`: `5"`, `"\"C:\\\" \n"`: `"C:\" \n`,
	} {
		content := "time,v,note\n2024-01-01,1," + cell + "\n"
		expectDrafts(t, content, "--escape backslash")
		f := newFakeCluster(t)
		if _, err := f.load(t, content, Options{Escape: reader.Backslash}); err != nil || !slices.Equal(f.texts, []string{"note 2024-01-01T00:00:00Z=" + want}) {
			t.Errorf("%s: stored %q, with the error %v", cell, f.texts, err)
		}
	}
	f := newFakeCluster(t)
	if _, err := f.load(t, "time,note,v\n2024-01-01,\"C:\\logs\\\",1\n", Options{}); err != nil || len(f.texts) != 1 || !strings.HasSuffix(f.texts[0], `=C:\logs\`) {
		t.Errorf("valid CSV stored %q, with the error %v", f.texts, err)
	}
}

func TestTheDefaultPolicyOfADumpGetsNoLabel(t *testing.T) {
	dump := func(buckets string) (text string) {
		for bucket := range strings.FieldsSeq(buckets) {
			database, policy, _ := strings.Cut(bucket, "/")
			text += "# CONTEXT-DATABASE:" + database + "\n# CONTEXT-RETENTION-POLICY:" + policy + "\nm a=1 1700000000000000000\n"
		}
		return text
	}
	expectDrafts(t, dump("farm/year mill/autogen pump/autogen pump/week"), "--default-policy farm/year --default-policy pump/autogen")
	for _, c := range []struct{ file, flags, want string }{
		{"farm/autogen", "", "farm"},
		{"farm/year farm/coarse", "year", "farm farm/coarse"},
		{"farm/year", "autogen", "farm/year"},
		{"farm/autogen farm/year", "year", "farm/former_autogen farm"},
		{"farm/autogen", "farm/year", "farm/former_autogen"},
		{"farm/year mill/autogen", "year", "farm mill"},
		{"farm/year farm/week mill/year mill/week", "farm/year mill/week", "farm farm/week mill/year mill"},
		{"farm/year farm/week mill/week", "year week", ""},
		{"farm/year farm/autogen mill/autogen", "year autogen", ""},
		{"farm/year mill/autogen", "year autogen", "farm mill"},
		{"farm/year farm/autogen", "year autogen", "farm farm"},
		{"farm/year", "yaer", ""},
		{"farm/year", "fram/year", ""},
		{"farm/year mill/week", "year", ""},
	} {
		f := newFakeCluster(t)
		f.file.DefaultPolicies = strings.Fields(c.flags)
		_, err := f.load(t, dump(c.file), Options{})
		var got []string
		for _, line := range f.lines {
			query, _, _ := strings.Cut(line, " ")
			got = append(got, must(url.ParseQuery(query)).Get("bucket"))
		}
		if strings.Join(got, " ") != c.want || (err != nil) != (c.want == "") {
			t.Errorf("%+v: wrote to %q, with the error %v", c, got, err)
		}
	}
}

func TestParquetTypesWithoutAMeaningAreRefusedByName(t *testing.T) {
	for name, drafts := range map[string]string{
		"periods": "--skip-column month", "interval": "--skip-column span",
	} {
		content := string(must(os.ReadFile("testdata/" + name + ".parquet")))
		expectDrafts(t, content, drafts)
		skipped := strings.Fields(strings.ReplaceAll(drafts, "--skip-column", ""))
		expect(t, content, Options{SkipColumns: skipped}, twoPoints)
	}
}

func TestParquetDurationsAreStoredInSeconds(t *testing.T) {
	content := string(must(os.ReadFile("testdata/durations.parquet")))
	points := func(name string, unit float64) string {
		return fmt.Sprintf("%s 2024-03-20T09:05:00=%v 2024-03-21T14:30:00=%v", name, 30/unit, 90/unit)
	}
	want := []string{points("stop_ms", 1e3), points("stop_ns", 1e9), points("stop_s", 1), points("stop_us", 1e6), points(`{"trip.length"}`, 1e3)}
	expect(t, content, Options{}, strings.Join(want, "; "))

	f := newFakeCluster(t)
	f.file.Mapping = must(newFakeCluster(t).load(t, content, Options{})).Mapping
	f.file.Mapping.Columns[1].Integer = true
	if _, err := f.load(t, content, Options{}); !strings.Contains(fmt.Sprint(err), `"stop_s" holds durations`) || len(f.points) > 0 {
		t.Errorf("a mapping for the file's own unit stored %s, with the error %v", f, err)
	}
}

func TestOnlyPlainStatementsShowThatAutogenIsTheDefault(t *testing.T) {
	const points = "# DML\n# CONTEXT-DATABASE:farm\n# CONTEXT-RETENTION-POLICY:week\nm a=1 1700000000000000000\n"
	const week = "CREATE DATABASE farm\nCREATE RETENTION POLICY week ON farm DURATION 7d REPLICATION 1"
	f := newFakeCluster(t)
	if _, err := f.load(t, "# DDL\n"+week+"\n"+points, Options{}); err != nil || len(f.lines) != 1 || !strings.Contains(f.lines[0], "farm%2Fweek") {
		t.Errorf("sent %q, with the error %v", f.lines, err)
	}
	for _, statements := range []string{week + " DEFAULT", "CREATE DATABASE farm WITH NAME week", "CREATE DATABASE mill"} {
		expectDrafts(t, "# DDL\n"+statements+"\n"+points, "--default-policy farm/week")
	}
}

func TestAnAmericanClockDraftsTheMonthFirst(t *testing.T) {
	expectDrafts(t, "Time,p\n7/8/2024 1:00 PM,1\n", "--month-first")
	expectDrafts(t, "Time,p\n7/8/2024 13:00,1\n", "--day-first")
}

func TestNoDraftMergesTablesThatEachHaveTheirOwnCaption(t *testing.T) {
	f := newFakeCluster(t)
	_, err := f.load(t, "Turbine: T1\ntime,v\n2024-07-01 12:00,1\n\nTurbine: T2\ntime,v\n2024-07-01 13:00,2\n", Options{})
	if _, drafted := errors.AsType[*ask.Questions](err); drafted || err == nil || len(f.points) > 0 {
		t.Errorf("got %v, and stored %s", err, f)
	}
}
