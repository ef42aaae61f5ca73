package importer

import "testing"

func TestImportHasTheZonesOfTheNodes(t *testing.T) {
	expect(t, "time,v\n2027-01-05 12:00,1\n", zone("America/Winnipeg"), "v 2027-01-05T17:00:00=1")
}
