package importer

import "testing"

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
