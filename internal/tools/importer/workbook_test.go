package importer

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// workbook has a sheet for each table. formats gives the first columns their number formats.
func workbook(t testing.TB, from1904 bool, formats []string, tables ...[][]any) string {
	t.Helper()
	book := excelize.NewFile()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(book.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &from1904}))
	for n, table := range tables {
		sheet := fmt.Sprint("Sheet", n+1)
		must(book.NewSheet(sheet))
		for i, cells := range table {
			check(book.SetSheetRow(sheet, fmt.Sprint("A", i+2), &cells))
			for c, cell := range cells {
				if v, ok := cell.(float64); ok { // the library would round it to 15 digits
					check(book.SetCellDefault(sheet, fmt.Sprintf("%c%d", 'A'+c, i+2), fmt.Sprint(v)))
				}
			}
		}
		for c, format := range formats {
			check(book.SetColStyle(sheet, string(rune('A'+c)), must(book.NewStyle(&excelize.Style{CustomNumFmt: &format}))))
		}
	}
	return must(book.WriteToBuffer()).String()
}

func TestWorkbooks(t *testing.T) {
	first, second := time.Date(2024, 3, 20, 9, 5, 0, 0, time.UTC), time.Date(2024, 3, 21, 14, 30, 0, 0, time.UTC)
	plain := [][]any{{"when", "kw", "note"}, {first, 1.5, "ok"}, {second, 2.5}}
	expect(t, workbook(t, false, nil, plain), Options{}, twoPoints)
	expect(t, workbook(t, true, nil, [][]any{{"About this file"}}, plain), Options{}, twoPoints)
	// A format hides the time of day and the decimals, and its unit has the letters of a date.
	expect(t, workbook(t, false, []string{"d-mmm", `0 "kWh/day";[Red]-0`}, plain), Options{}, twoPoints)
	apart := [][]any{{"Date", "Time", "kw"}, {45371, 545.0 / 1440, 1.5}, {45372, 870.0 / 1440, 2.5}}
	expect(t, workbook(t, false, []string{"dd/mm/yy", "h:mm AM/PM"}, apart), Options{}, twoPoints)
	expect(t, workbook(t, false, nil, [][]any{{"t", "v"}, {first, 0.1234567890123456}}), Options{}, "v 2024-03-20T09:05:00=0.1234567890123456")

	two := workbook(t, false, nil, [][]any{{"t", "v"}, {first, 7}}, plain)
	expect(t, two, Options{}, "!--sheet")
	expect(t, two, Options{Sheet: "Sheet2"}, twoPoints)
	expect(t, two[:len(two)/2], Options{}, "!Excel")
}

// edited returns a workbook with some text replaced in its parts, which are stored without compression.
func edited(book string, oldNew ...string) string {
	var file strings.Builder
	out := zip.NewWriter(&file)
	for _, part := range must(zip.NewReader(strings.NewReader(book), int64(len(book)))).File {
		w := must(out.CreateHeader(&zip.FileHeader{Name: part.Name}))
		must(strings.NewReplacer(oldNew...).WriteString(w, string(must(io.ReadAll(must(part.Open()))))))
	}
	must(0, out.Close())
	return file.String()
}

func merging(book string, areas ...string) string {
	return edited(book, "</sheetData>", `</sheetData><mergeCells><mergeCell ref="`+strings.Join(areas, `"/><mergeCell ref="`)+`"/></mergeCells>`)
}

func TestADamagedWorkbookGivesEveryPointOrNone(t *testing.T) {
	book := edited(workbook(t, true, []string{"d-mmm"}, [][]any{{"when", "kw"}, {43909 + 545.0/1440, 1.5}, {43910 + 870.0/1440, 2.5}}))
	expect(t, book, Options{}, twoPoints)
	for _, edit := range [][]string{{"<v>2.5", "<v>\x1b2.5"}, {"</sheetData>", ""}, {`r="B4"`, `r="B3"`}, {`<row r="4"`, `<row r="3"`}, {"<v>1</v>", "<v>9</v>"}} {
		expect(t, edited(book, edit...), Options{}, "!damaged")
	}
	f := newFakeCluster(t)
	for at := 0; at < len(book); at += 37 {
		flipped := []byte(book)
		flipped[at] ^= 1 << (at % 8)
		clear(f.points)
		report, err := f.load(t, string(flipped), Options{})
		if want := map[bool]string{true: twoPoints}[err == nil && report.Refused == 0]; f.String() != want {
			t.Fatalf("with byte %d changed, stored %s; error %v", at, f, err)
		}
	}
}

func TestMergedCells(t *testing.T) {
	for _, names := range [][]any{{"A", "B"}, {7, 8}} {
		book := merging(workbook(t, false, nil, [][]any{
			{"Unit", "time", "v"}, {names[0], "2024-01-01", 1}, {nil, "2024-01-02", 2}, {names[1], "2024-01-03", 3}, {nil, "2024-01-04", 4}, {nil, "2024-01-05", 5},
		}), "A3:A4", "A5:A6")
		expect(t, book, Options{}, `!--tag-column "Unit"`)
		expect(t, book, Options{TagColumns: []string{"Unit"}}, fmt.Sprintf(`v 2024-01-05T00:00:00=5; v{Unit="%v"}%s1%s2; `+
			`v{Unit="%v"} 2024-01-03T00:00:00=3 2024-01-04T00:00:00=4`, names[0], day1, day2, names[1]))
	}
	dates := merging(workbook(t, false, nil, [][]any{{"Date", "Time", "v", "sum"}, {"2024-01-01", "00:00", 1, 3}, {nil, "00:10", 2}}), "A3:A4", "D3:D4")
	expect(t, dates, Options{}, `!--skip-column "sum"`)
	expect(t, dates, Options{SkipColumns: []string{"sum"}}, "v"+day1+"1 2024-01-01T00:10:00=2")
	blocks := merging(workbook(t, false, nil, [][]any{{"time", "v"}, {"North"}, {"2024-01-01", 1}, {"South"}, {"2024-01-02", 2}}), "A3:B3", "A5:B5")
	expect(t, blocks, Options{}, `!row 5 has only "South"`)
	expect(t, blocks, Options{SkipTagCheck: true}, "v"+day1+"1"+day2+"2")
	grouped := workbook(t, false, nil, [][]any{{"time", "T1", nil, "T2"}, {nil, "a", "b", "a", "b"}, {"2024-01-01", 1, 2, 3, 4}})
	expect(t, merging(grouped, "A2:A3", "B2:C2", "D2:E2"), Options{}, `{"T1 a"}`+day1+`1; {"T1 b"}`+day1+`2; {"T2 a"}`+day1+`3; {"T2 b"}`+day1+"4")
}

func TestEveryDoubtAboutAWorkbookIsAskedAtOnce(t *testing.T) {
	book := workbook(t, false, nil, [][]any{{"Times in EST"}, {"time", "turbine", "v"}, {"2024-01-01", "A", 1}, {"2024-01-01", "B", 2}})
	expectDrafts(t, book, "--timezone America/New_York --tag-column turbine")
}

func TestFormulas(t *testing.T) {
	book := workbook(t, false, nil, [][]any{{"time", "a", "b"}, {"2024-01-01", 5, 7.5}})
	const a, stale = "a 2024-01-01T00:00:00=5", `<calcPr fullCalcOnLoad="1" `
	expect(t, edited(book, "<v>7.5</v>", "<f>B3-5</f><v>0</v>"), Options{}, a+"; b 2024-01-01T00:00:00=0")
	expect(t, edited(book, "<v>7.5</v>", "<f>B3</f><v>5</v>", "<calcPr ", stale), Options{}, a+"; b 2024-01-01T00:00:00=5")
	for _, result := range []string{"", "<v/>", "<v>0</v>"} {
		uncalculated := edited(book, "<v>7.5</v>", "<f>B3</f>"+result, "<calcPr ", stale)
		expect(t, uncalculated, Options{}, `!row 3 of "b" has a formula that was never calculated`)
		expect(t, uncalculated, Options{SkipColumns: []string{"b"}}, a)
	}
}

func TestCellsOfValuesKeepTheirNumbers(t *testing.T) {
	table := [][]any{{"time", "ran"}, {"2024-01-01 06:00", 0.25}, {"2024-01-02 06:00", 1}, {"2024-01-03 06:00", 1.5}}
	for _, format := range []string{"[h]:mm:ss", "[mm]:ss", "h:mm", "mm:ss"} {
		expect(t, workbook(t, false, []string{"@", format}, table), Options{}, "ran 2024-01-01T06:00:00=0.25 2024-01-02T06:00:00=1 2024-01-03T06:00:00=1.5")
	}
	toMidnight := [][]any{{"Date", "Time", "v"}, {45371, 0.5, 1}, {45371, 1, 2}}
	for _, format := range []string{"[h]:mm", "h:mm", "0.00"} {
		expect(t, workbook(t, false, []string{"d-mmm", format}, toMidnight), Options{}, "v 2024-03-20T12:00:00=1 2024-03-21T00:00:00=2")
	}
	mixed := workbook(t, false, nil, [][]any{{"time", "v"}, {"2024-01-01", 1.234}, {"2024-01-02", "1,5"}})
	expect(t, mixed, Options{}, "v 2024-01-01T00:00:00=1.234 2024-01-02T00:00:00=1.5")
}

// The fuzzer changes the parts inside a sound archive, or it would never get past the checksums.
func FuzzWorkbook(f *testing.F) {
	whole := workbook(f, false, []string{"d-mmm"}, [][]any{{"when", "kw"}, {45371.5, 1.5}, {45372.5, 2.5}})
	parts, path := must(zip.NewReader(strings.NewReader(whole), int64(len(whole)))).File, filepath.Join(f.TempDir(), "file")
	for i, part := range parts {
		if strings.HasPrefix(part.Name, "xl/") && !strings.Contains(part.Name, "theme") {
			f.Add(uint8(i), must(io.ReadAll(must(part.Open()))))
		}
	}
	f.Fuzz(func(t *testing.T, changed uint8, content []byte) {
		var file bytes.Buffer
		out := zip.NewWriter(&file)
		for i, part := range parts {
			if i == int(changed)%len(parts) {
				must(must(out.Create(part.Name)).Write(content))
			} else {
				must(0, out.Copy(part))
			}
		}
		must(0, out.Close())
		checkInLittleMemory(t, path, file.Bytes())
	})
}

func TestASheetOfTextIsNotPassedOver(t *testing.T) {
	readings, alarms := [][]any{{"time", "v"}, {"2024-01-01", 1}}, [][]any{{"time", "alarm"}, {"2024-01-01", "overspeed"}}
	expect(t, workbook(t, false, nil, readings, alarms), Options{}, "!--sheet")
	f := newFakeCluster(t)
	report, err := f.load(t, workbook(t, false, nil, [][]any{{"Report for 2024"}, {"Turbine", "T1"}}, alarms), Options{})
	if err != nil || f.words() != "alarm=overspeed" || !strings.Contains(fmt.Sprint(report.Notes), `left out: "Sheet1"`) {
		t.Errorf("stored %q; error %v; notes %q", f.words(), err, report.Notes)
	}
}

func TestASheetsTextAndSelectorsKeepTheirWhiteSpace(t *testing.T) {
	const message = "Pitch  fault\nblade B"
	table := [][]any{{"time", "v", "last\nmessage"}, {"2024-01-01", 1, message}}
	expectBoth(t, workbook(t, false, nil, append(table, table[0])), Options{}, "v"+day1+"1", `{"last message"}=`+message)
	export := [][]any{{"series", "time", "value"}, {`v{id="T  1"}`, "2024-01-01", 1}}
	expect(t, workbook(t, false, nil, export), Options{}, `v{id="T  1"}`+day1+"1")
	export = [][]any{{"name", "_measurement", "id", "time", "value"}, {"v", "m", "T  1", "2024-01-01", 1}}
	expect(t, workbook(t, false, nil, export), Options{}, `v{id="T  1"}`+day1+"1")
}

func TestASheetsTagsAndNamesAreFoldedButNotMerged(t *testing.T) {
	for want, opts := range map[string]Options{`v{id="T 1"}`: {TagColumns: []string{"id"}, EmptyTag: "above"}, `{"T 1"}`: {NameColumn: "id"}} {
		for _, id := range []string{"T\u00a01", "T\n1", "T  1"} {
			table := [][]any{{"time", "id", "v"}, {"2024-01-01", id, 1}, {"2024-01-02", id + " ", 2}}
			expect(t, workbook(t, false, nil, table), opts, want+day1+"1"+day2+"2")
			if table[2][1] = ""; opts.EmptyTag != "" {
				expect(t, workbook(t, false, nil, table), opts, want+day1+"1"+day2+"2")
			}
			table[2][1] = "T 1"
			expect(t, workbook(t, false, nil, table), opts, "!verbatim")
		}
	}
}

func TestWrappedHeadingsMayComeAgainWithADigitOverTheTime(t *testing.T) {
	const want = `v{"unit id"="T1"}` + day1 + "1" + day2 + "2"
	headings := []any{"Time (UTC+0)", "unit\nid", "v"}
	content := workbook(t, false, nil, [][]any{headings, {"2024-01-01", "T1", 1}, headings, {"2024-01-02", "", 2}})
	opts, f := Options{TagColumns: []string{"unit id"}, EmptyTag: "above"}, newFakeCluster(t)
	expect(t, content, opts, want)
	report, _ := newFakeCluster(t).load(t, content, opts)
	f.file.Mapping, report.Mapping.Columns[1].Verbatim = report.Mapping, new(true)
	if _, err := f.load(t, content, Options{}); err != nil || f.String() != want {
		t.Errorf("verbatim, stored %s, with the error %v", f, err)
	}
}
