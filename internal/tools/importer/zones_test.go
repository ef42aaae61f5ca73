package importer

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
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
		"ignore_dst=1", "Disable DST: yes", "noDst=true", "Site,North,Remove daylight saving,on",
	} {
		expect(t, title+rows, Options{}, "!--timezone")
		expect(t, title+rows, zone("+01:00"), "dst 2024-07-01T11:00:00=1")
	}
	for _, title := range []string{"DST: on", "Sommerzeit: ja", "# use_dst=1", "Site,North,DST,on", "Site: North; DST: on", "Summer campaign"} {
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
	f := newFakeCluster(t)
	var broken error
	if _, err := f.load(t, content, Options{}); err == nil && f.String() != want {
		broken = fmt.Errorf("stored %s", f)
	}
	knownbug.Expect(t, "import_overlooks_title_or_folder", broken, "stored v 2024-07-01T10:00:00=1")
}
