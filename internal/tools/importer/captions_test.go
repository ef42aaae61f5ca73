package importer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// Wherever in its block each caption stands, a column gets its own device's name, or import asks.
func TestNoColumnGetsTheCaptionOfAnother(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 7))
	for range 400 {
		place, width, uneven := pick(r, "first", "middle", "last", "all"), 2+r.IntN(4), r.IntN(3) == 0
		var captions, headings, want []string
		if r.IntN(2) == 0 {
			captions, headings, want = []string{""}, []string{"air"}, []string{"air"}
		}
		for _, device := range []string{"T1", "T2", "T3", "T4"}[:2+r.IntN(3)] {
			if uneven {
				width = 2 + r.IntN(4)
			}
			for c, heading := range []string{"power", "wind", "yaw", "oil", "pitch"}[:width] {
				captioned := c == map[string]int{"first": 0, "middle": width / 2, "last": width - 1, "all": c}[place]
				captions, headings, want = append(captions, device[:2*oneIf(captioned)]), append(headings, heading), append(want, device+" "+heading)
			}
		}
		overTime := pick(r, [2]string{",", "\ntime,"}, [2]string{"time,", "\n,"})
		top := overTime[0] + strings.Join(captions, ",") + overTime[1] + strings.Join(headings, ",")
		got, err := namesUnder(t, top, slices.Repeat([]string{"1.5"}, len(want)), Options{})
		for c := len(got) - 1; uneven && c >= 0 && got[c] == headings[c]; c-- { // past the last block a column has no caption
			got[c] = want[c]
		}
		mustLoad := place == "all" || place == "first" && !uneven
		if err == nil && !slices.Equal(got, want) || err != nil && (mustLoad || !strings.Contains(err.Error(), "--heading-line")) {
			t.Fatalf("%q has the names %q, with the error %v", top, got, err)
		}
	}
}

func TestUnequalBlocksAreJoinedOnlyByAFlag(t *testing.T) {
	const top = ",T1,T1,T2,,\ntime,p,w,x,p,w"
	cells := slices.Repeat([]string{"1"}, 5)
	if _, err := namesUnder(t, top, cells, Options{}); err == nil || !strings.Contains(err.Error(), "equal blocks") {
		t.Errorf("the error is %v", err)
	}
	got, err := namesUnder(t, top, cells, Options{HeadingLine: 1, JoinedLine: 2})
	if !slices.Equal(got, []string{"T1 p", "T1 w", "T2 x", "T2 p", "T2 w"}) {
		t.Errorf("the names are %q, with the error %v", got, err)
	}
}

func TestNoRowOfHeadingsIsLeftOut(t *testing.T) {
	cells := slices.Repeat([]string{"1"}, 4)
	for _, top := range []string{
		",North,North,South,South\n,T1,T1,T1,T1\ntime,p,w,p,w", ",North,,South,\n,T1,,T2,\ntime,p,w,p,w",
		"site,North,North,South,South\nturbine,T1,T1,T1,T1\ntime,p,w,p,w", "time,North,,South,\n,T1,T1,T1,T1\n,p,w,p,w",
		",T1,T1,T2,T2\ntime,p,p,p,p", ",T1,,T2,\ntime,p,w,p,w\n,kW,m/s,MW,mph", "time,p,p,w,w\n,kW,kW,m/s,m/s\n,Avg,Max,Avg,Max",
	} {
		if got, err := namesUnder(t, top, cells, Options{}); err == nil || !strings.Contains(err.Error(), "--heading-line") {
			t.Errorf("%q has the names %q, with the error %v", top, got, err)
		}
	}
	for _, title := range []string{"Report", "Report,,,,", "Site,North", "Site,North,,,", ",,July,,", "North farm, July, final"} {
		top := title + "\n,T1,,T2,\ntime,p,w,p,w\n,kW,m/s,kW,m/s\n,Avg,Avg,Avg,Avg"
		if got, err := namesUnder(t, top, cells, Options{}); !slices.Equal(got, []string{"T1 p", "T1 w", "T2 p", "T2 w"}) {
			t.Errorf("%q has the names %q, with the error %v", top, got, err)
		}
	}
}

func TestASettingThatTheDelimiterSplitsHeadsNoColumn(t *testing.T) {
	const row = "\n2024-01-01;1;;;;;2\n"
	for _, setting := range []string{"Heights=40;60;80;100 m", "Heights=40;60;80;100 m;;;", "Heights: 40;60;80;100;120;140;160", "Sensors=cup;vane;sonic"} {
		expect(t, "Site=hill\n"+setting+"\nUnit=m/s"+row, Options{}, "column_2"+day1+"1; column_7"+day1+"2")
		expect(t, setting+"\nwhen;a;b;c;d;e;f"+row, Options{}, "a"+day1+"1; f"+day1+"2")
	}
}
