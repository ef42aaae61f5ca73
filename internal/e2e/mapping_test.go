package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPrintedMappingReadsTheNextFile(t *testing.T) {
	s := newSite(t, 1)
	const top = "Datum;Zeit;WEA;Leistung\n"
	may := s.save("may.csv", top+"31.05.2024;12:00;7;1,5\n")
	printed := s.shardline("import", may, "--print-mapping", "--tag-column", "WEA", "--timezone", "Europe/Berlin")
	mapping := s.save("logger.json", strings.Replace(printed, `"Leistung",`, `"Leistung", "name": "power",`, 1))

	june := s.save("june.csv", top+"01.06.2024;12:00;7;1,250\n") // by itself, its date and its number are ambiguous
	s.wantText(s.shardline("import", june, "--mapping", mapping, "--measurement", "mast"), "from 2024-06-01T10:00:00Z")
	if got := s.export(s.client, nil)[`power{WEA="7",_measurement="mast"}`].V; len(got) != 1 || got[0] != 1.25 {
		t.Errorf("stored %v", got)
	}
	_, err := s.run(binary, "import", june, "--mapping", mapping, "--month-first")
	s.wantText(fmt.Sprint(err), "edit the mapping instead")
}
