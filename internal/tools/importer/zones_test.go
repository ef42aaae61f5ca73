package importer

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestImportHasTheZonesOfTheNodes(t *testing.T) {
	expect(t, "time,v\n2027-01-05 12:00,1\n", zone("America/Winnipeg"), "v 2027-01-05T17:00:00=1")
}

func TestAZonesNameOverrulesNothingBesideIt(t *testing.T) {
	const rows = "\ntime,v\n2024-07-01 12:00,1\n"
	for _, title := range []string{
		"All times are UTC (site: Europe/Berlin)", "All times are UTC (site: Europe/London)", "Time zone: UTC (converted from Europe/Berlin)",
		"Time zone: Europe/Berlin (no DST)", "Time zone: Europe/Berlin\nDST: off", "Europe/Berlin standard time", "Time zone: Europe/Berlin (UTC+1)",
		"Time zone: Europe/Berlin (CET)", "From Europe/London to Europe/Berlin",
	} {
		expect(t, title+rows, Options{}, "!--timezone")
		expect(t, title+rows, zone("+01:00"), "v 2024-07-01T11:00:00=1")
	}
	expect(t, "DST: off\ntime (Europe/Berlin),v\n2024-07-01 12:00,1\n", Options{}, "!--timezone")
	expect(t, "Time zone: Europe/Berlin"+rows+"# no DST\n", Options{}, "!--timezone")
	for _, beside := range []string{"", " (CET/CEST)", " (UTC+1, UTC+2)", " (local time)"} {
		expect(t, `"Time zone: Europe/Berlin`+beside+`"`+rows, Options{}, "v 2024-07-01T10:00:00=1")
	}
	expect(t, "Time zone: Asia/Tokyo (JST) UTC+9 (no DST)"+rows, Options{}, "v 2024-07-01T03:00:00=1")
}

func TestAColumnOfZonesNamesIsHeldAgainstTheFlag(t *testing.T) {
	const rows = "time,tz,v\n2024-01-01 12:00,EST,1\n2024-07-01 12:00,EDT,2\n"
	expect(t, rows, zone("America/New_York"), "v 2024-01-01T17:00:00=1 2024-07-01T16:00:00=2")
	expect(t, rows, zone("-05:00"), "!no one offset")
	expect(t, rows, zone("America/Denver"), "!offset of EST")
}

func TestATitleOnSummerTimeIsHeldAgainstTheHeading(t *testing.T) {
	const rows = "\nTime (Europe/Berlin),dst\n2024-07-01 12:00,1\n"
	for _, title := range []string{
		"DST: disabled", "Daylight saving: off", "Sommerzeit: nein", "All times are standard time", "use_dst=never", "no DST observed",
		"ignore_dst=1", "Disable DST: yes", "noDst=true", "Site,North,DST,on", "Site,North,Remove daylight saving,on",
	} {
		expect(t, title+rows, Options{}, "!--timezone")
		expect(t, title+rows, zone("+01:00"), "dst 2024-07-01T11:00:00=1")
	}
	for _, title := range []string{"DST: on", "Sommerzeit: ja", "# use_dst=1", "Site: North; DST: on", "Summer campaign"} {
		expect(t, title+rows, Options{}, "dst 2024-07-01T10:00:00=1")
	}
}

func TestWhatAgreesWithAZonesNameLeavesItClear(t *testing.T) {
	for top, hour := range map[string]string{
		"Time (timezone Europe/Berlin)": "10", "Zeit (Ortszeit Europe/Berlin)": "10", "Zeitzone: Europe/Berlin (MEZ/MESZ)\ntime": "10",
		"Time zone: Europe/Berlin, interval: 10 min\ntime": "10", "Time zone: America/New_York (Eastern Time)\ntime": "16",
	} {
		expect(t, top+";v\n2024-07-01 12:00;1\n", Options{}, "v 2024-07-01T"+hour+":00:00=1")
	}
	for _, beside := range []string{"MEZ", "Eastern Time", "clock never changed"} {
		expect(t, "Time zone: Europe/Berlin ("+beside+")\ntime,v\n2024-07-01 12:00,1\n", Options{}, "!--timezone")
	}
	const chile = "time,tz,v\n2024-01-01 12:00,CLST,1\n2024-07-01 12:00,CLT,2\n"
	expect(t, chile, zone("America/Santiago"), "v 2024-01-01T15:00:00=1 2024-07-01T16:00:00=2")
	expect(t, chile, zone("Asia/Singapore"), "!offset of CLST")
	expect(t, "time,tz,v\n2024-07-01 13:00,NZT,1\n", zone("Pacific/Auckland"), "v 2024-07-01T01:00:00=1")
}

func TestASettingOfSummerTimeInOneWordIsHeeded(t *testing.T) {
	const content, want = "ignoredst=1\nTime (Europe/Berlin),v\n2024-07-01 12:00,1\n", "v 2024-07-01T11:00:00=1"
	expect(t, content, zone("+01:00"), want)
	expect(t, content, Options{}, "!--timezone")
}

func TestAPlainTitleChangesNothing(t *testing.T) {
	for _, title := range []string{
		"North farm report", "Berlin report", "Windstärke, Südstation 3", "Dutch outcome", "Ozone, zone 3", "Time series export", "Real-time data",
		"Start time: 2024-07-01 12:00", "Sample time: 10 s", "Lat: -33.9; Lon: +18.4", "Turbine: T1", "Summer campaign", "# Exported: 2024-08-01T09:00:00Z",
	} {
		expect(t, title+"\ntime,v\n2024-07-01 12:00,1\n", Options{}, "v 2024-07-01T12:00:00=1")
		expect(t, "time;v\n2024-07-01 12:00;1\n"+title+"\n", Options{}, "v 2024-07-01T12:00:00=1")
	}
}

func TestAnOffsetKeepsItsFraction(t *testing.T) {
	const rows = "\ntime;v\n2024-07-01 12:00;1\n"
	for _, title := range []string{"Unit: 12;Clock: UTC +5,5 hrs;Heights: 80m", "UTC+5.5h", "Clock: UTC +05:30"} {
		expect(t, title+rows, Options{}, "v 2024-07-01T06:30:00=1")
	}
	for _, title := range []string{"UTC+5,5", "UTC +5,75 hrs", "UTC+5.30 hrs", "UTC+5 1/2", "UTC+5h30", "UTC+5½", "UTC + 5 : 30"} {
		expect(t, title+rows, Options{}, "!--timezone")
		expect(t, "time ("+title+");v\n2024-07-01 12:00;1\n", Options{}, "!--timezone")
	}
}

// A remark gives its zone only if all of it is understood, so any other word anywhere in it makes import ask.
func TestAStatedZoneWithAnyOtherWordIsAskedAbout(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 6))
	for range 150 {
		name := pick(r, "UTC+2", "GMT+02:00", "Europe/Berlin", "UTC +2 hrs")
		words := strings.Fields(fmt.Sprintf(pick(r, "%s", "Time zone: %s", "All times are %s", "# tz = %s", "Zeitzone %s (Ortszeit)"), "ZONE"))
		file := func() string {
			return strings.Replace(strings.Join(words, " "), "ZONE", name, 1) + "\ntime,v\n2024-07-01 12:00,1\n"
		}
		expect(t, file(), Options{}, "v 2024-07-01T10:00:00=1")
		other := pick(r, "not", "was", "except", "kesäaika", "夏令时", "7", "-1", "?", fmt.Sprintf("q%x", r.Uint32()))
		words = slices.Insert(words, r.IntN(len(words)+1), other)
		expect(t, file(), Options{}, "!--timezone")
	}
}

func TestAnUnknownSwitchBesideAZoneWithSummerTimeIsAskedAbout(t *testing.T) {
	for _, title := range []string{"ignoredstflag=1", "kesaaika: off", "fixed=true", "but not in summer"} {
		expect(t, title+"\nTime (Europe/Berlin),v\n2024-07-01 12:00,1\n", Options{}, "!--timezone")
		expect(t, title+"\ntime,v\n2024-07-01 12:00,1\n", Options{}, "v 2024-07-01T12:00:00=1")
	}
}

func TestWhatMaySpeakOfAZoneIsAskedAboutWhereverItStands(t *testing.T) {
	for top, draft := range map[string]string{
		"Time zone: UTC+1\nexcept in summer\ntime,v,": "+01:00",
		"Time zone: UTC+1\nSummer: +2\ntime,v,":       "+01:00",
		"Ajavöönd: Tallinn\ntime,v,":                  "Europe/Tallinn",
		"time,v,All times CET":                        "Europe/Berlin",
		"time,v,\n,All times CET,":                    "Europe/Berlin",
		"time,v,\nTime zone:,CET,":                    "Europe/Berlin",
	} {
		expectDrafts(t, top+"\n2024-07-01 12:00,1,\n", "--timezone "+draft)
	}
	expect(t, "Site: Tallinn\ntime,v\n2024-07-01 12:00,1\n", Options{}, "v 2024-07-01T12:00:00=1")
}

func TestAShiftOrALocalClockInOtherWordsIsAskedAbout(t *testing.T) {
	const row = ",v\n2024-07-01 12:00,1\n"
	for _, title := range []string{"TZOffset=120", "Greenwich +2", "Saat dilimi: +3", "Múi giờ: +7", "Ora locale", "Czas lokalny", "Local"} {
		expect(t, title+"\ntime"+row, Options{}, "!--timezone")
	}
	for _, heading := range []string{"Czas lokalny", "Местное время", "北京时间", "当地时间"} {
		expect(t, heading+row, Options{}, "!--timezone")
	}
	for _, top := range []string{"Время", "时间", "Дата и время", "Local weather station\ntime", "Height: +80\ntime"} {
		expect(t, top+row, Options{}, "v 2024-07-01T12:00:00=1")
	}
}

func TestEveryWordOfATimesHeadingIsAccountedFor(t *testing.T) {
	const row = ";v\n2024-07-01 12:00;1\n"
	for _, heading := range []string{
		"Lokale Zeit", "lokale tijd", "LOCALDATETIME", "timelocal", "time_non_utc", "time (UTC-)", "datetime_beginning_ept", "time_tai", "gps_time", "Plant time",
	} {
		expect(t, heading+row, Options{}, "!--timezone")
		expect(t, heading+row, zone("+02:00"), "v 2024-07-01T10:00:00=1")
	}
	r := rand.New(rand.NewPCG(3, 7))
	for _, heading := range []string{
		"Date/Time", "Zeitstempel", "Messzeitpunkt", "logged_at", "created_utc", "PCTimeStamp", "Fecha y hora", "Horodatage", "Tidpunkt", "Aikaleima", "Tarih Saat",
		"Unnamed: 0", "Date & Time (dd.mm.yyyy hh:mm)", "datetime_beginning_utc", "Time - UTC", "UTC-Zeit", "DATE_TIME", "dttm", "采集时间",
	} {
		expect(t, heading+row, Options{}, "v 2024-07-01T12:00:00=1")
		word := fmt.Sprintf("q%c%c", 'a'+r.IntN(26), 'a'+r.IntN(26))
		expect(t, pick(r, heading+"_"+word, word+" "+heading)+row, Options{}, "!--timezone")
	}
	expect(t, "Zeitzone: Europe/Berlin\nLokale Zeit"+row, Options{}, "v 2024-07-01T10:00:00=1")
	expect(t, "time_qqq;v\n2024-07-01T12:00+02:00;1\n", Options{}, "v 2024-07-01T10:00:00=1")
	expect(t, "time;v\n[qqq];[kW]\n2024-07-01 12:00;1\n", Options{}, "!--timezone")
}

func TestARemarkOnTheClockIsAskedAboutInManyLanguages(t *testing.T) {
	const rows = "\ntime,v\n2024-07-01 12:00,1\n"
	for _, title := range []string{
		"Yerel saat", "Paikallinen aika", "Suomen aikaa", "Lokaltid", "Horario peninsular", "Plaatselijke tijd", "Türkiye saati", "Kesäaika", "Ora italiana",
		"Czas polski", "Místní čas", "Helyi idő", "Ώρα Ελλάδας", "Waktu setempat", "Giờ Việt Nam", "한국 표준시", "เวลาประเทศไทย", "بتوقيت القاهرة", "שעון ישראל",
		"Київський час", "по московскому времени", "Temps local", "Saat dilimi: 3", "Időzóna: 1", "Yerel saat: 12:00",
	} {
		expect(t, title+rows, Options{}, "!--timezone")
	}
	for _, title := range []string{
		"Tuulipuiston raportti", "Aikasarja", "Zaman serisi", "Czas pomiaru: 10 min", "Başlangıç saati: 12:00", "Tidsserie", "Informe del tiempo", "Lokale Wetterstation",
		"Laufzeit der Anlage", "Iron ore conveyor", "Saat", "실시간 데이터", "Masa de aire",
	} {
		expect(t, title+rows, Options{}, "v 2024-07-01T12:00:00=1")
	}
}

func TestAnOffsetInSomeRowsSpeaksOfTheOthers(t *testing.T) {
	const want = "v 2024-07-01T09:00:00=1 2024-07-01T10:00:00=2"
	for _, rows := range []string{"2024-07-01T11:00:00+02:00,1\n2024-07-01T12:00:00,2\n", "2024-07-01T11:00:00,1\n2024-07-01T12:00:00+02:00,2\n"} {
		expectDrafts(t, "time,v\n"+rows, "--timezone +02:00")
		expect(t, "time,v\n"+rows, zone("+02:00"), want)
		expect(t, "Time zone: Europe/Berlin\ntime,v\n"+rows, Options{}, want)
	}
	expect(t, "time,v\n2024-07-01T09:00:00Z,1\n2024-07-01T10:00:00,2\n", Options{}, want)
}

func TestOldParquetTimesThatHadAZoneAreNotShiftedAgain(t *testing.T) {
	file := func(name string) string { return string(must(os.ReadFile("testdata/int96_" + name + ".parquet"))) }
	expect(t, file("zoned"), zone("Europe/Berlin"), twoPoints)
	expect(t, file("local"), zone("+01:00"), "kw 2024-03-20T08:05:00=1.5 2024-03-21T13:30:00=2.5")
}
