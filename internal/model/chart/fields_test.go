package chart

import "testing"

func FuzzAHoldReadsAsItIsWritten(f *testing.F) {
	for _, text := range []string{"", "forever", "90m", "1.5d", "1y1ns", "0", "600", "-1s", "9223372036854775807ns", "9223372036854775806ns"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		hold, err := ParseHold(text)
		if err != nil {
			return
		}
		written := FormatHold(hold)
		if again, err := ParseHold(written); err != nil || again != hold {
			t.Errorf("%q is %d, and is written as %q, which is %d: %v", text, hold, written, again, err)
		}
		if (hold == 0) != (text == "") || (written == "forever") != (text == "forever") {
			t.Errorf("%q is taken for %q", text, written)
		}
	})
}
