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
