package reader

import "testing"

func TestAUnitInANumberFormatMakesNoDate(t *testing.T) {
	for code, want := range map[string]shownAs{
		"0.0 dB": asNumber, "#,##0 kWh": asNumber, "0 m/s": asNumber, "[$-409]d/m/yy": asDate, "mm:ss.000": asClock, "yyyy-mm-dd 00:00": asDate,
	} {
		if got := showing(200, code); got != want {
			t.Errorf("%q shows as %v", code, got)
		}
	}
}
