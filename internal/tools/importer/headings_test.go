package importer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// namesUnder returns those of the columns after the time, in a file with one row of data.
func namesUnder(t *testing.T, top string, cells []string, opts Options) (names []string, err error) {
	content := top + "\n2024-01-01," + strings.Join(cells, ",") + "\n"
	opts.Labels = map[string]string{"_measurement": "m"}
	report, err := run(t.Context(), nil, "-", strings.NewReader(content), opts)
	for c := 0; err == nil && c < len(cells); c++ {
		names = append(names, report.Mapping.NameOf(c+1))
	}
	return names, err
}

func TestAnOutageRenamesNoColumn(t *testing.T) {
	for top, list := range map[string]string{
		",T1,,T2,,T3,\ntime,p,w,p,w,p,w":                         "T1 p,T1 w,T2 p,T2 w,T3 p,T3 w",
		"time,T1,,T2,\n,p,w,p,w":                                 "T1 p,T1 w,T2 p,T2 w",
		"time,T1,,T2\n,p,w,p,w":                                  "T1 p,T1 w,T2 p,T2 w",
		",T1,,T2,\n,p,w,p,w":                                     "T1 p,T1 w,T2 p,T2 w",
		"when,T1,,T2,\n,p,w,p,w":                                 "T1 p,T1 w,T2 p,T2 w",
		"when,T1,,T2,\nwhen,p,w,p,w":                             "T1 p,T1 w,T2 p,T2 w",
		",T1,T1,T2,T2,T2\ntime,p,w,x,p,w":                        "T1 p,T1 w,T2 x,T2 p,T2 w",
		"time,Event,T1,,T2,\n,,p,w,p,w":                          "Event,T1 p,T1 w,T2 p,T2 w",
		",T1,T2,T3\ntime,p,p,p\n,kW,kW,MW":                       "T1 p,T2 p,T3 p",
		"time,T1,,T2,\n,p,yaw error,p,yaw error":                 "T1 p,T1 yaw error,T2 p,T2 yaw error",
		",T1,T2,Mast\ntime,p,p,w":                                "T1 p,T2 p,Mast w",
		",T1,T2\ntime,status,status":                             "T1 status,T2 status",
		",T1,,T2,,\ntime,p,w,p,w,air":                            "T1 p,T1 w,T2 p,T2 w,air",
		",T1,T2,\ntime,p,p,operator":                             "T1 p,T2 p,operator",
		"time,p,status,status":                                   "p,status,status (column 4)",
		"time,p,p,p":                                             "p,p (column 3),p (column 4)",
		"Report,,,\ntime,p,p,p":                                  "p,p (column 3),p (column 4)",
		"time,p,p,status,status\n,T1,T2,T1,T2":                   "p T1,p T2,status T1,status T2",
		"time,p,p,w,w\n,kW,flag,m/s,flag":                        "p kW,p flag,w m/s,w flag",
		"time,p,,w,\n,kW,flag,m/s,flag":                          "p kW,p flag,w m/s,w flag",
		"time,Pump,Pump,Pump,Tank,Tank\n,flow,rpm,state,level,t": "Pump flow,Pump rpm,Pump state,Tank level,Tank t",
		",T1,,T2\ntime,p,,":                                      "T1 p,column_3,T2",
		"when,p,,w\n,kW,,":                                       "p,column_3,w",
		",,T1,,T2,\nTime,Event,wind,temp,wind,temp":              "Event,T1 wind,T1 temp,T2 wind,T2 temp",
		"Time,T1,,T2,,\n,power,wind,power,wind,Operator":         "T1 power,T1 wind,T2 power,T2 wind,Operator",
		"Time,T1,,,T2,,\n,p,w,quality,p,w,quality":               "T1 p,T1 w,T1 quality,T2 p,T2 w,T2 quality",
		"Time,wind,Flag,oil,Flag,Comment\nUTC,m/s,,C,,":          "wind,Flag,oil,Flag (column 5),Comment",
		",T1,,,T2,,\ntime,p,w,state,p,w,state":                   "T1 p,T1 w,T1 state,T2 p,T2 w,T2 state",
	} {
		want := strings.Split(list, ",")
		for _, dead := range []string{"", "off"} {
			for alive := 1; alive < 1<<len(want); alive++ {
				cells := make([]string, len(want))
				for c := range cells {
					cells[c] = []string{dead, "1.5"}[alive>>c&1]
				}
				if got, err := namesUnder(t, top, cells, Options{}); !slices.Equal(got, want) {
					t.Errorf("%q over %q has the names %q, with the error %v", top, cells, got, err)
					break
				}
			}
		}
	}
}

// Whatever stands above the data, the names and the questions are those of a file in which every sensor works.
func TestNamesFollowFromTheRowsOfHeadingsAlone(t *testing.T) {
	loaded := 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 6))
		width, lines := 1+r.IntN(5), make([]string, 1+r.IntN(3))
		for i := range lines {
			lines[i] = pick(r, "", "", "time", "when", "Site", "yyyy-mm-dd")
			words := pick(r, []string{"", "", "T1", "T2", "T3"}, []string{"", "p", "w", "state", "Spare", "Comment"}, []string{"", "kW", "m/s", "[V]"})
			for range width {
				lines[i] += "," + pick(r, words...)
			}
		}
		top := strings.Join(lines, "\n")
		want, wantErr := namesUnder(t, top, slices.Repeat([]string{"1.5"}, width), Options{})
		loaded += oneIf(wantErr == nil)
		for range 4 {
			cells := make([]string, width)
			for c := range cells {
				cells[c] = pick(r, "", "off", "NaN", "2.5")
			}
			cells[r.IntN(width)] = "1.5"
			if got, err := namesUnder(t, top, cells, Options{}); !slices.Equal(got, want) || fmt.Sprint(err) != fmt.Sprint(wantErr) {
				t.Fatalf("%q has the names %q (%v), but over %q it has %q (%v)", top, want, wantErr, cells, got, err)
			}
		}
	}
	if loaded < 150 {
		t.Errorf("only %d tops need no flag", loaded)
	}
}

func TestARowThatMayBeATitleIsJoinedOnlyByAFlag(t *testing.T) {
	const top = "Device,T1,T2\ntime,p,p"
	cells := []string{"1", "2"}
	expectDrafts(t, top+"\n2024-01-01,1,2\n", "--heading-line 1,2")
	for _, c := range []struct {
		opts Options
		want []string
	}{
		{Options{HeadingLine: 1, JoinedLine: 2}, []string{"T1 p", "T2 p"}},
		{Options{HeadingLine: 2}, []string{"p", "p (column 3)"}},
	} {
		if got, err := namesUnder(t, top, cells, c.opts); !slices.Equal(got, c.want) {
			t.Errorf("the names are %q, with the error %v", got, err)
		}
	}
	expect(t, "time,p,w\n,kW,m/s\n2024-01-01,1,2\n", Options{HeadingLine: 1, JoinedLine: 2}, `{"p kW"}`+day1+`1; {"w m/s"}`+day1+"2")
}

func TestARowThatNamesFewColumnsIsAskedAbout(t *testing.T) {
	expectDrafts(t, "Site,North,,,\n2024-01-01,1,2,3,4\n", "--no-headings")
}

func TestAMappingKeepsItsNamesAndMayJoinACodeWithItsWord(t *testing.T) {
	const top = ",T1,T2\ntime,Status,Status\n2024-01-01,"
	m := must(newFakeCluster(t).load(t, top+"3,ok\n", Options{})).Mapping
	m.Columns[1].Name, m.Columns[2].Name = "", ""
	f := newFakeCluster(t)
	f.file.Mapping = m
	if _, err := f.load(t, top+"3,ok\n", Options{}); err != nil || f.String() != "Status"+day1+"3" ||
		!slices.Equal(f.texts, []string{"Status 2024-01-01T00:00:00Z=ok"}) {
		t.Errorf("stored %s and %q, with the error %v", f, f.texts, err)
	}
}

func TestATagTakesNoCaptionOfItsNeighbours(t *testing.T) {
	for _, tag := range []string{"7", "T7"} {
		got, err := namesUnder(t, ",Gen,,,Gear,\ntime,temp,rpm,turbine,temp,rpm", []string{"1", "2", tag, "3", "4"}, Options{TagColumns: []string{"turbine"}})
		if !slices.Equal(got, []string{"Gen temp", "Gen rpm", "turbine", "Gear temp", "Gear rpm"}) {
			t.Errorf("the names are %q, with the error %v", got, err)
		}
	}
}

func TestSettingsWithListsAreNoRows(t *testing.T) {
	const settings = "Site=hill\nField 1: time\nField 2,4,6: speed by level\nField 3,5,7: direction by level\n"
	want := "column_2" + day1 + "1; column_7" + day1 + "2"
	expect(t, settings+"2024-01-01,1,,,,,2\n", Options{}, want)
}
