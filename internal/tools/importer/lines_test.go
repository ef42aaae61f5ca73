package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestATimeThatIsCutShortIsRefused(t *testing.T) {
	for _, rows := range []int{2, 20} {
		for top, row := range map[string]string{"# scada\n": "scada power=1.5 %d", "power,time\n": "1.5,%d"} {
			whole := top + rowsOf(rows, func(i int) string { return fmt.Sprintf(row, 1700000400+i) })
			for lost := range 11 {
				var want []int
				if lost > 1 {
					want = []int{rows + 1}
				}
				for _, replace := range []bool{false, want != nil} {
					f := newFakeCluster(t)
					f.file.Replace, f.file.Confirmed = replace, replace
					report, err := f.load(t, whole[:len(whole)-lost], Options{Epoch: "s"})
					if err != nil || !slices.Equal(problemLines(report), want) || report.Rows != rows-len(want) || report.Sent == replace {
						t.Fatalf("%d rows of %q less %d bytes: %+v and %v", rows, row, lost, report, err)
					}
				}
			}
		}
	}
}

func TestStatementsUnderDDLAreNoPoints(t *testing.T) {
	const ddl = "# DDL\nCREATE DATABASE plant\nCREATE RETENTION POLICY week ON plant DURATION 7d REPLICATION 1\n" +
		"alter retention policy \"week\" on plant default\nGRANT ALL TO ann\n"
	for content, refused := range map[string]int{
		ddl + "# DML\nm v=1 1700000400\n":       0,
		ddl + "# DML\nm v=1 1700000400\n" + ddl: 0,
		ddl + "# DML\nm v\nm v=1 1700000400\n":  1,
		ddl + "m v=1 1700000400\nm v\n":         1,
	} {
		f := newFakeCluster(t)
		report, err := f.load(t, content, Options{})
		if err != nil || report.Refused != refused || len(f.lines) != 1 || !strings.Contains(fmt.Sprint(report.Notes), "not run") {
			t.Errorf("%q stored %q: %+v and %v", content, f.lines, report, err)
		}
	}
}

func TestAYearThatIsCutShortIsRefused(t *testing.T) {
	const top, want = "v,date\n1,1/9/2024\n2,1/19/2024\n", "v 2024-01-09T00:00:00=1 2024-01-19T00:00:00=2"
	expectListed(t, top+"3,1/20/20", Options{}, want, 4)
	expectListed(t, "v,date\n1,1/9/2024 0:00\n2,1/19/2024 0:00\n3,1/20/20", Options{}, want, 4)
	expect(t, top+"3,2/1/2024", Options{}, want+" 2024-02-01T00:00:00=3")
}

func TestABadPointUnderDDLIsNoStatement(t *testing.T) {
	expectListed(t, "# DDL\nCREATE DATABASE x\nm,site=North Sea v=1\nm v=1 1700000400\n", Options{}, "", 3)
}

func TestABlankDoesNotEndACutTimestamp(t *testing.T) {
	expectListed(t, "m v=1 1700000400\nm v=2 17000004 ", Options{Epoch: "s"}, "", 2)
}

func TestStringsOfLineProtocolAreStoredByNodesThatSkipThem(t *testing.T) {
	f := newFakeCluster(t)
	f.skipsStrings = true
	if report, err := f.load(t, "m mode=\"RUN\" 1700000000\n", Options{}); err != nil || report.Refused > 0 || len(f.lines) != 1 {
		t.Errorf("stored %q; error %v; problems %v", f.lines, err, report.Problems)
	}
}
