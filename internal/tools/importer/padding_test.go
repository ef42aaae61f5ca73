package importer

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/tools/importer/mapping"

	"github.com/parquet-go/parquet-go"
)

func TestPaddingIsNoPartOfALabel(t *testing.T) {
	const want, flux = `v{site="N"}` + day1 + "1", "#group,false,false,false,false,true,true\n,result,table,_time,_value,_field,site\n"
	tagged, named := Options{NameColumn: "name", TagColumns: []string{"site"}}, Options{NameColumn: "name"}
	for _, row := range []string{`v, "N", 2024-01-01, 1`, `"v", "N", "2024-01-01", 1`, `v, "N",2024-01-01,1`, "v ,N  ,2024-01-01,  1", "v,\tN,\t2024-01-01,\t1"} {
		expect(t, "name,site,time,value\n"+row+"\n", tagged, want)
		expect(t, "name,site,time,value\n\n"+row+"\r\n", named, want)
		expect(t, "_measurement,name,site,time,value\nm,"+row+"\n", Options{}, want)
	}
	expect(t, "name,site,time,value\nv,N  ,2024-01-01,1\n", named, want)
	expect(t, "site,_time,v\nN, \"2024-01-01\", 1\n", Options{TagColumns: tagged.TagColumns}, want)
	for _, content := range []string{
		strings.ReplaceAll(flux+",,0,2024-01-01,1,v,N\n", "\n", "\r\r\n"),
		flux + ",,0,2024-01-01,  1,v,N  \n",
		"name , _measurement, site , time      , value\nv    , m           , N    , 2024-01-01, 1\n",
		"name,_measurement,site ,time      ,value\nv   ,m           ,N    ,2024-01-01,1\n",
		"name,tags,time,v\nm, site=N, 2024-01-01, 1\n",
	} {
		expect(t, content, Options{}, want)
	}
	expect(t, flux+",,0, 2024-01-01, 1, v,  N \n,,0, 2024-01-02, 2, v,  N \n", Options{}, want+day2+"2")
}

func TestPaddingIsNoPartOfADeclaredString(t *testing.T) {
	for row, want := range map[string]string{"1, 2024-01-01, on": "on", "1,2024-01-01,on\r\r": "on", "1,2024-01-01, on": " on", "1,2024-01-01,\"on\r\"": "on\r"} {
		expectBoth(t, "#datatype double,dateTime,string\nv,time,mode\n"+row+"\n", Options{}, "v"+day1+"1", "mode="+want)
	}
	expectBoth(t, "#datatype dateTime, string\ntime, mode\n2024-01-01, on\n", Options{}, "", "mode=on")
}

func TestTagsThatDifferInBlanksAreNotMerged(t *testing.T) {
	const flux = ",result,table,_time,_value,_field,host\n,,0,2024-01-01T00:00:00Z,1,v,h\n\n,,1,2024-01-02T00:00:00Z,2,v,"
	for cell, host := range map[string]string{"h ": "h ", `" h"`: " h", " h": " h"} {
		for _, top := range []string{flux, "#group,false,false,false,false,true,true\n" + flux, "#datatype double,dateTime,tag\nv,time,host\n1,2024-01-01,h\n2,2024-01-02,"} {
			content, f := top+cell+"\n", newFakeCluster(t)
			expect(t, content, Options{SkipTagCheck: true}, "!verbatim")
			m := must(newFakeCluster(t).load(t, top+"h\n", Options{})).Mapping
			f.file.Mapping, m.SkipTagCheck, m.Columns[len(m.Columns)-1].Verbatim = m, true, new(true)
			if _, err := f.load(t, content, Options{}); err != nil || f.String() != `v{host="`+host+`"}`+day2+`2; v{host="h"}`+day1+"1" {
				t.Errorf("%q: verbatim, stored %s, with the error %v", content, f, err)
			}
		}
	}
	expect(t, strings.Replace(flux, ",h\n", ",\n", 1)+"\" \"\n", Options{}, "!verbatim")
	expect(t, "name,tags,time,v\nm,host=h,2024-01-01,1\nm,host=h ,2024-01-02,2\n", Options{SkipTagCheck: true}, "!verbatim")
	expect(t, "name,tags,time,v\nm,host=h\\ ,2024-01-01,1\n", Options{}, `v{host="h "}`+day1+"1")
	expect(t, "name,a,time,value\nv,x ,2024-01-01,1\nv,x,2024-01-02,2\n", Options{NameColumn: "name"}, "!verbatim")
}

func TestWhatLooksLikePaddingMergesNoTags(t *testing.T) {
	for _, content := range []string{
		",result,table,_time,_value,_field,host\n,,0,2024-01-01,1,v,h\n,,1,2024-01-02, 12,v,h \n",
		"#group,false,false,false,false,true,true\n,result,table,_time,_value,_field,host\n,,0, 2024-01-01, 1, v,  h \n,,0,2024-01-02,2,v,h\n",
		"name,tags,time,v\nm,host=h,2024-01-01,1\nm,host=h ,2024-01-02,\" 12\"\n",
	} {
		expect(t, content, Options{SkipTagCheck: true}, "!verbatim")
	}
	type record struct {
		Time  string  `parquet:"_time"`
		Value float64 `parquet:"_value"`
		Field string  `parquet:"_field"`
		Host  string  `parquet:"host"`
	}
	var file strings.Builder
	must(0, parquet.Write(&file, []record{{"2024-01-01", 1, "v", "h"}, {"2024-01-02", 2, "v", "h "}}))
	expect(t, file.String(), Options{}, "!verbatim")
}

func TestAnExportKeepsItsBlanksInAnyOrderAndWithAnyDelimiter(t *testing.T) {
	const want = `v{id=" 7"}` + day1 + `1; v{id="7 "}` + day3 + `3; v{id="7"}` + day2 + "2"
	for _, delimiter := range []string{",", "\t", ";", "|"} {
		for _, content := range []string{
			"name,_measurement,id,time,value\nv,m, 7,2024-01-01,1\nv,m,7,2024-01-02,2\nv,m,7 ,2024-01-03,3\n",
			"time,name,_measurement,id,value\n2024-01-01,v,m, 7,1\n2024-01-02,v,m,7,2\n2024-01-03,v,m,7 ,3\n",
		} {
			expect(t, strings.ReplaceAll(content, ",", delimiter), Options{}, want)
		}
		const text = "name,_measurement,time,value,type,text\nmode,m,2024-01-01,,text, on\n"
		expectBoth(t, strings.ReplaceAll(text, ",", delimiter), Options{}, "", "mode= on")
	}
}

func TestTagsOfTwoFilesThatDifferInBlanksAreNotMerged(t *testing.T) {
	for _, content := range []string{
		",result,table,_time,_value,_field,host\n,,0,2024-01-01T00:00:00Z,1,v,h \n",
		",result,table,_time,_value,_field,host\n,,0, 2024-01-01T00:00:00Z, 1, v, \"h \"\n",
		"#datatype double,dateTime,tag\nv,time,host\n1,2024-01-01,h \n",
		"name,tags,time,v\nm,host=h ,2024-01-01,1\n",
	} {
		expect(t, content, Options{SkipTagCheck: true}, "!verbatim")
		m := settled(t, content)
		for verbatim, want := range map[bool]string{true: `v{host="h "}`, false: `v{host="h"}`} {
			f := newFakeCluster(t)
			for _, c := range m.With(mapping.Label, mapping.Labels) {
				m.Columns[c].Verbatim = &verbatim
			}
			f.file.Mapping = must(mapping.Read([]byte(m.String())))
			if _, err := f.load(t, content, Options{}); err != nil || f.String() != want+day1+"1" {
				t.Errorf("%q with verbatim %t: stored %s, with the error %v", content, verbatim, f, err)
			}
		}
	}
}

// settled returns the draft for a file that is refused, as a user who agrees with it leaves it.
func settled(t *testing.T, content string) *mapping.Mapping {
	t.Helper()
	expect(t, content, Options{}, "!--print-mapping")
	report, _ := newFakeCluster(t).load(t, content, Options{})
	if report.Mapping == nil {
		t.Fatalf("%q has no draft", content)
	}
	report.Mapping.Unsettled = ""
	return must(mapping.Read([]byte(report.Mapping.String())))
}
