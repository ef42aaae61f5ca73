package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
)

func fluxTable(typ, field string, values ...string) string {
	return "#group,false,false,false,false,true,true\n#datatype,string,long,dateTime:RFC3339," + typ + ",string,string\n#default,_result,,,,,\n" +
		",result,table,_time,_value,_field,_measurement\n" +
		rowsOf(len(values), func(i int) string {
			return ",,0,2024-01-0" + string(rune('1'+i)) + "T00:00:00Z," + values[i] + "," + field + ",m"
		}) + "\n"
}

func TestDeclaredStringsStayStrings(t *testing.T) {
	numbers, text := fluxTable("double", "v", "1", "2"), fluxTable("string", "firmware", "2.1", "2.10")+fluxTable("string", "mode", "NA", `" 5 kW "`, "true")
	const want = "firmware=2.1; firmware=2.10; mode=NA; mode= 5 kW ; mode=true"
	expectBoth(t, numbers+text, Options{}, twoDays, want)
	expectBoth(t, text+numbers, Options{}, twoDays, want)
	expectBoth(t, text, Options{}, "", want)
	expectListed(t, fluxTable("double", "v", "1", "2", "fault"), Options{}, twoDays, 7)
}

func TestDeclaredTagsAreLabels(t *testing.T) {
	const rows, types = "plant,7,1,007,5,1704067200\nplant,8,2,,6,1704153600\n", "measurement,tag,double,string,ignored,dateTime:number\nm,id,v,code,x,time\n"
	for _, top := range []string{"#datatype " + types, "#datatype," + types, "m|measurement,id|tag,v|double,code|string,x|ignored,time|dateTime\n"} {
		for _, opts := range []Options{{}, {Labels: map[string]string{"_measurement": "other"}}} {
			expectBoth(t, top+rows, opts, `v{id="7"}`+day1+`1; v{id="8"}`+day2+"2", `code{id="7"}=007`)
		}
	}
	expect(t, "#datatype tag,\"double:,.\",dateTime\n#default a,,\nid,v,time\n,1.234,2024-01-01\n", Options{}, `v{id="a"}`+day1+"1234")
	expectBoth(t, "#datatype field,field,field,time\nv,on,mode,time\n"+`7i,t,"""2.10""",2024-01-01`+"\n", Options{}, `v`+day1+`7; {"on"}`+day1+"1", "mode=2.10")
	const table = "#datatype double,dateTime\nv,time\n1,2024-01-01\n"
	expectNamed(t, "#constant measurement,m\n#constant tag,id,7\n"+table, Options{}, `v{id="7"}`+day1+"1", "m")
	expect(t, "#constant tag,id,7\n"+table+"#constant tag,id,8\n"+table, Options{}, "!a file of its own")
	expect(t, "#concat,tag,id,${v}\n"+table, Options{}, "!adds a column")
	expect(t, "#datatype long,double,dateTime\nn,v,time\n7,1,2024-01-01\n#datatype tag,double,dateTime\nn,v,time\n7,2,2024-01-02\n", Options{}, "!a file of its own")
	expect(t, "#constant speed\n#default settings\ntime,v\n2024-01-01,1\n2024-01-02,2\n", Options{}, twoDays)
}

func TestTagsAndFieldsMayHaveFluxsOwnHeadings(t *testing.T) {
	for _, name := range []string{"table", "result", "index"} {
		expect(t, "#group,false,false,false,false,true,true\n,result,table,_time,_value,_field,"+name+"\n,_result,0,2024-01-01,1,v,users\n", Options{},
			"v{"+name+`="users"}`+day1+"1")
		expect(t, ",result,table,_time,_measurement,"+name+"\n,_result,0,2024-01-01,m,1\n", Options{}, name+day1+"1")
	}
}

func TestAnAnswerThatEndsInAnErrorStoresNothing(t *testing.T) {
	expect(t, fluxTable("double", "v", "1")+"#datatype,string,string\n#group,true,true\n#default,,\n,error,reference\n,out of memory,\n", Options{}, "!not whole")
	expect(t, "name,tags,time,v\nm,,1704067200000000000,1\nerror\nquery interrupted\n", Options{}, "!not whole")
}

func TestTagsThatTheShellDidNotEscape(t *testing.T) {
	file := func(tags string) string { return "name,tags,time,v\nm,\"" + tags + "\",2024-01-01,1\n" }
	expect(t, file("host=a,b=c"), Options{}, "!backslash")
	expect(t, file(`host=a\,b\=c`), Options{}, `v{host="a,b=c"}`+day1+"1")
	expectListed(t, file("dc=a,dc=b"), Options{}, "", 2)
	for _, lists := range [][2]string{{"host=a,z=c", "host=b"}, {"host=a", "host=b,z=c"}, {"dc=a,e=1,host=a", "dc=b,f=1,host=a"}} {
		expect(t, file(lists[0])+file(lists[1]), Options{}, "!backslash")
	}
	byServer := file("host=a") + "m,\"host=b,z=c\",2024-01-01,2\n"
	expect(t, byServer, Options{}, `v{host="a"}`+day1+`1; v{host="b",z="c"}`+day1+"2")
}

func TestAPlainCommentGivesNoDefaults(t *testing.T) {
	for _, top := range []string{"#default limits: 10, 50\n", "#group,North,x\n#default limits: 10, 50\n", "#datatype,wind\n#default limits: 10, 50\n", "#default,50\n"} {
		expect(t, top+"time,v\n2024-01-01,1\n2024-01-02,2\n2024-01-03,\n", Options{}, twoDays)
	}
}

func TestADeclaredLayoutIsUsed(t *testing.T) {
	table := func(top, layout string, days ...int) string {
		return strings.Replace(top, "LAYOUT", layout, 1) + rowsOf(len(days), func(i int) string {
			return "plant," + string(rune('0'+days[i])) + "," + time.Date(2024, 1, days[i], 0, 0, 0, 0, time.UTC).Format(layout)
		})
	}
	const annotated = "#datatype measurement,double,dateTime:LAYOUT\nm,v,time\n"
	for _, top := range []string{annotated, "m|measurement,v|double,time|dateTime:LAYOUT\n"} {
		for _, layout := range []string{"2006-02-01", "Mon 2006-02-01", "2006. 02. 01", "15:04 2006/2/1", "20060201", "01/02/2006", "06-01-02", "2006-002", time.RFC3339} {
			expect(t, table(top, layout, 1, 2), Options{}, twoDays)
		}
		expect(t, table(top, "2006-02-01", 1, 2), Options{TimeLayout: time.DateOnly}, "!declares")
	}
	expect(t, table(annotated, time.DateOnly, 1)+table(annotated, "2006-02-01", 2), Options{}, "!a file of its own")
	expect(t, table(annotated, "number")+"plant,1,20240101\n", Options{}, "!--epoch")

	f := newFakeCluster(t)
	f.file.Mapping = must(newFakeCluster(t).load(t, table(annotated, time.DateOnly, 1), Options{})).Mapping
	if _, err := f.load(t, table(annotated, "2006-02-01", 2), Options{}); err == nil {
		t.Errorf("the mapping of another layout stored %s", f)
	}
}

func TestAnOffsetThatALayoutSpellsOutMovesNoTime(t *testing.T) {
	at := time.Date(2024, 3, 20, 10, 0, 0, 0, time.UTC)
	m := must(newFakeCluster(t).load(t, "v,time\n1,2024-03-20\n", Options{})).Mapping
	for _, local := range []string{time.DateTime, "20060102T1504", "02.01.2006 15.04 ", "2006-01-02T15"} {
		for _, form := range []string{"-07", "-0700", "-07:00"} {
			for minutes := -12 * 60; minutes <= 14*60; minutes += 30 {
				shown := at.In(time.FixedZone("", 60*minutes))
				// Without minutes, a bare -04 is just how a layout has those.
				if m.Time.Format = local + shown.Format(form); m.Time.Format == "2006-01-02T15-04" {
					continue
				}
				cell := shown.Format(local + form)
				for _, m.Time.Zone.Location = range []*time.Location{nil, zone("Asia/Tokyo").Zone} {
					saved, err := mapping.Read([]byte(m.String()))
					got, want := int64(0), must(time.Parse(local+form, cell)).UnixNano()
					if err == nil {
						got, err = saved.Time.NewClock().Instant(cell, nil)
					}
					if err != nil && strings.Contains(err.Error(), "has -07, -0700 or -07:00") { // that advice must work
						advised := m.Time
						advised.Format = local + form
						got, err = advised.NewClock().Instant(cell, nil)
					}
					if err != nil || got != want {
						t.Errorf("%q reads %q as %s, with the error %v", m.Time.Format, cell, formatTime(got), err)
					}
				}
			}
		}
	}
	for offset, clock := range map[string]string{"+01:00": "09", "+08:00": "02"} {
		rows := "v,time\n1,2024-03-20 10:00:00" + offset + "\n"
		declared := "#datatype double,dateTime:" + time.DateTime + offset + "\n" + rows
		expect(t, rows, Options{TimeLayout: time.DateTime + offset}, "!-07:00")
		expect(t, declared, zone("Asia/Tokyo"), "!-07:00")
		expect(t, declared, Options{TimeLayout: time.DateTime + "-07:00"}, "v 2024-03-20T"+clock+":00:00=1")
	}
	for _, offset := range []string{" UTC+8", " GMT+8:00"} {
		expect(t, "time,v\n2024-03-20 10:00:00"+offset+",1\n", Options{TimeLayout: time.DateTime + offset}, "v 2024-03-20T02:00:00=1")
	}
	expect(t, "time,v\n2024-03-20 10:00:00+00:00,1\n", Options{TimeLayout: time.DateTime + "+00:00"}, "v 2024-03-20T10:00:00=1")
	expect(t, "time,v\n2024-03-20-00:00,1\n", Options{TimeLayout: "2006-01-02-00:00", Zone: zone("Asia/Tokyo").Zone}, "v 2024-03-19T15:00:00=1")
	for _, layout := range []string{"2006-01-02-15-04-05", "15:04 2006-01-02", "15:04:05-02-01-2006", "2006-01-02+15:04", "20060102-1504", "2006-01-02-03:04PM", "2006-01-02 15:04-07:00:00"} {
		expect(t, "time,v\n"+time.Date(2024, 3, 20, 10, 0, 0, 0, time.UTC).Format(layout)+",1\n", Options{TimeLayout: layout}, "v 2024-03-20T10:00:00=1")
	}
}

func TestAnEmptyStringOfFluxIsNotDropped(t *testing.T) {
	expectListed(t, fluxTable("string", "alarm", "High", ""), Options{}, "", 6)
	expectBoth(t, "#datatype field,field,time\nv,alarm,time\n"+`1,"""""",2024-01-01`+"\n", Options{}, "v"+day1+"1", "alarm=")
	expectBoth(t, fluxTable("string", "alarm", "High", ""), Options{Marks: "text"}, "", "alarm=High; alarm=")
	expectBoth(t, fluxTable("string", "alarm", "High", ""), Options{Marks: "empty"}, "", "alarm=High")
}

func TestAnOffsetIsNoMissingPartOfTheDate(t *testing.T) {
	for local, cell := range map[string]string{"2006-01": "2024-01", "2006-002T15:04": "2024-013T12:00"} {
		for _, offset := range []string{"+01:00", "+02:00", "-01:00", "-0200", "+02", " -02", "-02:30", " GMT+1"} {
			expect(t, "time,v\n"+cell+offset+",1\n", Options{TimeLayout: local + offset}, "!-07:00")
		}
	}
	expect(t, "time,v\n2024-03+02:00,1\n", Options{TimeLayout: "2006-01-07:00"}, "v 2024-02-29T22:00:00=1")
}

func TestTheAdviceOnALayoutWorks(t *testing.T) {
	const declared = "#datatype double,dateTime:2006-01-02 15:04 GMT+1\nv,time\n1,2024-03-13 12:00 GMT+1\n"
	const want = "v 2024-03-13T11:00:00=1"
	expect(t, declared, Options{}, "!MST")
	expect(t, declared, Options{TimeLayout: "2006-01-02 15:04 MST"}, want)
	expect(t, "time,v\n2024-03-13_12-00-00,1\n", Options{TimeLayout: "2006-01-02_15-00-00", Zone: berlin()}, want)
	expect(t, "time,v\n2024-03-13_12-00,1\n", Options{TimeLayout: "2006-01-02_15-00", Zone: berlin()}, "!out: pass a --time-format")
	expect(t, "time,v\n2024-03-13_12-00,1\n", Options{TimeLayout: "2006-01-02_15-04", Zone: berlin()}, want)
	expect(t, "time,v\n2024-03-13_12-00-00-000,1\n", Options{TimeLayout: "2006-01-02_15-04-05-000", Zone: berlin()}, want)
	expect(t, "time,v\n2024-03-13 19:00 +0800 +08,1\n", Options{TimeLayout: "2006-01-02 15:04 -0700 -07"}, want)
}
