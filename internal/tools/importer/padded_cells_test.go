package importer

import "testing"

func TestBlanksInsideQuotesAreNoPadding(t *testing.T) {
	for _, headings := range []string{"v, time, mode", "v,time,mode"} {
		for _, row := range []string{`1,2024-01-01,"  on "`, `1, 2024-01-01, "  on "`} {
			expectBoth(t, "#datatype double,dateTime,string\n"+headings+"\n"+row+"\n", Options{}, "v"+day1+"1", "mode=  on ")
		}
	}
}

func TestAPaddedRowTakesItsDefaultTag(t *testing.T) {
	const top = "#datatype double,tag,dateTime\n#default ,b,\nv, host, time\n"
	for _, rows := range []string{"1, b, 2024-01-01\n2, , 2024-01-02\n", "1,, 2024-01-01\n2, b, 2024-01-02\n"} {
		expect(t, top+rows, Options{}, `v{host="b"}`+day1+"1"+day2+"2")
		expect(t, top+rows+"3, b , 2024-01-03\n", Options{}, "!verbatim")
		expect(t, top+rows+"3, \" \", 2024-01-03\n", Options{}, "!verbatim")
	}
}

func TestATitleIsNotTakenForTheHeadingsOfAnExport(t *testing.T) {
	expectBoth(t, "Series name/value/type/text\ntime, v, note\n2024-01-01, 1, \"a,b\"\n", Options{}, "v"+day1+"1", "note=a,b")
}
