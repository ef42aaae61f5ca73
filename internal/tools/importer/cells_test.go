package importer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
)

// words lists the stored text as "series=string; ...", by series and time.
func (f *fakeCluster) words() string {
	all := slices.Sorted(slices.Values(f.texts))
	for i, text := range all {
		name, rest, _ := strings.Cut(text, " 20")
		all[i] = name + rest[strings.Index(rest, "="):]
	}
	return strings.Join(all, "; ")
}

// expectBoth is expect for numbers and text.
func expectBoth(t *testing.T, content string, opts Options, numbers, words string) {
	t.Helper()
	var printed *mapping.Mapping
	for range 2 {
		f := newFakeCluster(t)
		f.file.Mapping = printed
		report, err := f.load(t, content, opts)
		if err != nil || report.Refused > 0 || f.String() != numbers || f.words() != words {
			t.Errorf("%.200q: stored %s and %q; error %v; problems %v", content, f, f.words(), err, report.Problems)
			return
		}
		printed, opts = must(mapping.Read([]byte(report.Mapping.String()))), Options{}
	}
}

func TestStoredSkippedAndRefusedCellsAddUp(t *testing.T) {
	type record struct {
		Time    string `parquet:"time"`
		Power   string `parquet:"power"`
		Alarm   string `parquet:"alarm"`
		Message string `parquet:"message"`
		Spare   string `parquet:"spare"`
	}
	formats := []func([]record) string{
		func(all []record) string {
			return "time,power,alarm,message,spare\n" + rowsOf(len(all), func(i int) string {
				return strings.Join([]string{all[i].Time, all[i].Power, all[i].Alarm, all[i].Message, all[i].Spare}, ",")
			})
		},
		func(all []record) string { return parquetOf(t, len(all), func(i int) record { return all[i] }) },
		func(all []record) string {
			rows := [][]any{{"time", "power", "alarm", "message", "spare"}}
			for _, r := range all {
				rows = append(rows, []any{r.Time, r.Power, r.Alarm, r.Message, r.Spare})
			}
			return workbook(t, false, nil, rows)
		},
	}
	opts, quiet := Options{SkipColumns: []string{"spare"}, SkipTagCheck: true}, []record{{when(0), "1.5", "", "Start", "x"}, {when(1), "2.5", "", "", ""}}
	for seed := range uint64(60) {
		random, written := rand.New(rand.NewPCG(seed, 0)), formats[seed%3]
		all, cells, skipped := slices.Clone(quiet), 4, 1
		pick := func(from ...string) string {
			if random.IntN(3) == 0 {
				return []string{"", "NA"}[random.IntN(2)]
			}
			cells++
			return from[random.IntN(len(from))]
		}
		for i := 2; i < 30; i++ {
			r := record{Time: when(i), Power: pick("1", "2.5", "-3", "4", "fault", "12.5x", "inf"), Alarm: pick("Trip", "None", "Grid loss 2"), Message: pick("Reset", "-", "a b")}
			if random.IntN(5) == 0 {
				r.Time = []string{"20-Mrz-2024 10:00:00", "2025-05-14 25:00:00", ""}[random.IntN(2+oneIf(r.Alarm == ""))] // two words and no time may be headings
			}
			before := cells
			r.Spare = pick("7", "x")
			all, skipped = append(all, r), skipped+cells-before
		}
		f := newFakeCluster(t)
		if seed%2 == 0 {
			f.file.Mapping = must(newFakeCluster(t).load(t, written(quiet), opts)).Mapping
		}
		report, err := f.load(t, written(all), opts)
		if stored := len(f.texts) + len(f.points["power"]); err != nil || stored+skipped+report.Refused != cells {
			t.Errorf("seed %d: of %d cells, %d are stored, %d skipped and %d refused; error %v\n%q\n%v", seed, cells, stored, skipped, report.Refused, err, all, problemLines(report))
		}
	}
}

func TestWordsAmongValuesAreText(t *testing.T) {
	expectBoth(t, "time,v\n2024-01-01,1\n2024-01-02,2\n2024-01-03,fault\n2024-01-04,***\n2024-01-05,none\nExported by,Ann\n", Options{}, twoDays, "v=fault")
	expectBoth(t, "time,tag,state\n2024-01-01,v,1\n2024-01-02,v,2\n2024-01-01,mode,2 - stopped\n2024-01-02,mode,None\n", Options{NameColumn: "tag"},
		twoDays, "mode=2 - stopped; mode=None")
	expectBoth(t, "time,tag,value\n1704067200,mode,RUN\n", Options{NameColumn: "tag"}, "", "mode=RUN")
	expectBoth(t, "time,v,status,status,\n2024-01-01,1,ok,bad,on\n2024-01-02,2,,,\n", Options{}, twoDays, `column_5=on; status=ok; {"status (column 4)"}=bad`)
}

func TestRowsOfTextWithoutATimeAreListed(t *testing.T) {
	expectListed(t, "time,message\n20-Feb-2024,Start\n20-Mrz-2024,Trip\n20-Apr-2024,Reset\nunknown,Trip\n# a comment, too\nThe end\n", Options{}, "", 3, 5)
	expectListed(t, "time,message\nMrz 20 2024,Trip\nApr 20 2024,Reset\n", Options{}, "", 2)
}

func TestALogWithTypeAndTextIsNoExport(t *testing.T) {
	expectBoth(t, "time,v,type,text\n2024-01-01, 1, \"warn\", \"door open\"\n", Options{}, "v"+day1+"1", "text=door open; type=warn")
}

func TestASeriesOfOnlyMarksIsNotDropped(t *testing.T) {
	const tall, wide = "time,signal,reading\n2024-01-01,v,1\n2024-01-02,v,2\n2024-01-03,alarm,", "time,v,alarm\n2024-01-01,1,\n2024-01-02,2,NA\n2024-01-03,,"
	for _, c := range []struct{ top, name, mark string }{{tall, "signal", "None"}, {tall, "signal", "-"}, {tall, "signal", "n/a"}, {wide, "", "None"}, {wide, "", "nil"}} {
		content, opts := c.top+c.mark+"\n", Options{NameColumn: c.name, SkipTagCheck: true}
		expectListed(t, content, opts, twoDays, 4)
		opts.Marks = mapping.TextMarks
		expectBoth(t, content, opts, twoDays, "alarm="+c.mark)
		opts.Marks = mapping.EmptyMarks
		expectBoth(t, content, opts, twoDays, "")
	}
	for _, mark := range []string{"NAN", "NULL", "#DIV/0!"} {
		expectBoth(t, tall+mark+"\n", Options{NameColumn: "signal"}, twoDays, "")
	}
	expectBoth(t, wide+"---\n", Options{}, twoDays, "")
}

func TestParquetStringsKeepTheirSpelling(t *testing.T) {
	type record struct {
		Time string `parquet:"time"`
		Code string `parquet:"code"`
	}
	file := func(code string) string {
		return parquetOf(t, 1, func(int) record { return record{"2024-01-01 10:30", code} })
	}
	for code, number := range map[string]string{"2.10": "2.1", "007": "7", "1e3": "1000"} {
		expect(t, file(code), Options{ValueColumns: []string{"code"}}, "code 2024-01-01T10:30:00="+number)
		f := newFakeCluster(t)
		report, err := f.load(t, file(code), Options{})
		if err == nil || !strings.Contains(err.Error(), "--value-column") {
			t.Fatalf("%s stored %s, with the error %v", code, f, err)
		}
		f.file.Mapping, report.Mapping.Unsettled, report.Mapping.Columns[1].Role = report.Mapping, "", mapping.Text
		if _, err := f.load(t, file(code), Options{}); err != nil || f.words() != "code="+code {
			t.Errorf("as text, %s stored %q, with the error %v", code, f.words(), err)
		}
	}
	expect(t, file("2.0"), Options{}, "code 2024-01-01T10:30:00=2")
}
