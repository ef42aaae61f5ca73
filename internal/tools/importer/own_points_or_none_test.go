package importer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
)

// story is some known points, written as a file in a layout that a seed chooses.
type story struct {
	*rand.Rand
	zone    *time.Location
	devices []string // none if the file is of one
	rows    []storyRow
	want    map[string]map[int64]float64

	delimiter string
	titles    []string
	headings  []string
	lines     [][]string

	// answers holds what the file's owner would do on being told of a flag.
	answers map[string]func(*Options)
	opts    Options
	damaged bool // no flag can mend it
}

type storyRow struct {
	at     time.Time
	device string
	values [2]float64
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

var storyNames = [2]string{"power", "wind"}

func newStory(seed uint64) *story {
	s := &story{Rand: rand.New(rand.NewPCG(seed, 33)), want: map[string]map[int64]float64{}, answers: map[string]func(*Options){}}
	s.zone = must(ParseZone(pick(s.Rand, "UTC", "UTC", "+02:00", "-05:00", "Europe/Berlin", "America/New_York")))
	s.devices = pick(s.Rand, []string{""}, []string{""}, []string{"T1", "T2", "T3"}, []string{"101", "102"}, []string{"1.0", "2.0", "3.0"})
	s.delimiter = pick(s.Rand, ",", ",", ";", "\t", "|")
	s.makeRows()
	s.writeTimes()
	s.writeDevices()
	s.writeValues()
	return s
}

// add appends a column.
func (s *story) add(heading string, cell func(storyRow) string) {
	s.headings = append(s.headings, heading)
	for i, r := range s.rows {
		s.lines[i] = append(s.lines[i], cell(r))
	}
}

func (s *story) makeRows() {
	start := time.Date(2025, pick(s.Rand, time.January, time.May, time.August), 1+s.IntN(25), s.IntN(24), 0, 0, 0, time.UTC)
	step, apart := pick(s.Rand, 10*time.Minute, 30*time.Minute, time.Hour), pick(s.Rand, 0, time.Minute)
	level, n := pick(s.Rand, 1.0, 10, 700), 12+s.IntN(30)
	for i := range n {
		for d, device := range s.devices {
			power := level*float64(1+d) + float64(s.IntN(4000))/8
			s.rows = append(s.rows, storyRow{start.Add(time.Duration(i)*step + time.Duration(d)*apart), device, [2]float64{power, float64(s.IntN(200)) / 8}})
		}
	}
	if s.IntN(3) == 0 {
		slices.SortStableFunc(s.rows, func(a, b storyRow) int { return strings.Compare(a.device, b.device) })
	}
	if s.IntN(5) == 0 {
		slices.Reverse(s.rows)
	}
	s.lines = make([][]string, len(s.rows))
}

func (s *story) writeTimes() {
	local := func(layout string) func(storyRow) string {
		return func(r storyRow) string { return r.at.In(s.zone).Format(layout) }
	}
	s.answers["--timezone"] = func(o *Options) { o.Zone = s.zone }
	date := pick(s.Rand, time.DateOnly, time.DateOnly, "02.01.2006", "1/2/2006", "2 Jan 2006", "02-Jan-06")
	s.answers["--day-first"] = func(o *Options) {
		o.DateOrder = map[bool]mapping.DateOrder{true: mapping.MonthFirst, false: mapping.DayFirst}[date == "1/2/2006"]
	}
	switch s.IntN(7) {
	case 0:
		s.add("time", local(time.RFC3339))
	case 1:
		s.add("timestamp", func(r storyRow) string { return fmt.Sprint(r.at.Unix()) })
	case 2:
		s.add("Date", local(date))
		s.add("Time"+s.tellZone(), local(pick(s.Rand, "15:04", "3:04 PM")))
	case 3:
		s.add("Local time", local(time.DateTime))
		s.add("Time (UTC)", func(r storyRow) string { return r.at.Format(time.DateTime) })
	case 4:
		s.add("time", local(time.DateTime))
		s.add(pick(s.Rand, "offset", "tz", "Zone"), local("-07:00"))
	default:
		s.add(pick(s.Rand, "time", "Horodatage", "Zeit")+s.tellZone(), local(date+" 15:04"))
	}
}

// tellZone says something of a zone other than UTC, in a title or in what it returns for the heading.
func (s *story) tellZone() string {
	if s.zone == time.UTC {
		return pick(s.Rand, "", "", " (UTC)")
	}
	first, last := s.rows[0].at.In(s.zone), s.rows[len(s.rows)-1].at.In(s.zone)
	offset := first.Format("-07:00")
	switch s.IntN(8) {
	case 0:
		return " (UTC" + offset + ")"
	case 1:
		return pick(s.Rand, " (site clock)", " (local)", " [Eastern]", " CEST")
	case 2:
		s.titles = append(s.titles, "Time zone: "+s.zone.String())
	case 3:
		s.titles = append(s.titles, "Offset from UTC: "+offset)
	case 4:
		s.titles = append(s.titles, "From "+first.Format("2006-01-02 15:04")+" to "+last.Format("2006-01-02 15:04")+" (GMT"+offset+")")
	case 5:
		s.titles = append(s.titles, "# timezone = UTC"+time.Unix(0, 0).In(s.zone).Format("-07:00")+pick(s.Rand, " with DST", " + summer", " Paris"))
	default:
		s.titles = append(s.titles, "All times are "+pick(s.Rand, "local time", "UTC"+offset))
	}
	return ""
}

func (s *story) writeDevices() {
	labels := func(string) string { return "" }
	if len(s.devices) > 1 {
		heading := pick(s.Rand, "turbine", "wea", "State", "mode", "x")
		s.add(heading, func(r storyRow) string { return r.device })
		s.answers["--tag-column"] = func(o *Options) { o.TagColumns = []string{heading} }
		labels = func(device string) string { return fmt.Sprintf("{%s=%q}", heading, device) }
		if column := len(s.headings) - 1; s.rows[0].device == s.rows[1].device && s.devices[0] == "T1" && heading == "turbine" {
			for i := 1; i < len(s.rows); i++ {
				if s.rows[i].device == s.rows[i-1].device {
					s.lines[i][column] = ""
				}
			}
			s.answers["--empty-tag"] = func(o *Options) { o.EmptyTag = mapping.TagAbove }
		}
	}
	for _, r := range s.rows {
		for c, name := range storyNames {
			name += labels(r.device)
			if s.want[name] == nil {
				s.want[name] = map[int64]float64{}
			}
			s.want[name][r.at.UnixNano()] = r.values[c]
		}
	}
}

func (s *story) writeValues() {
	marks := pick(s.Rand, [2]string{".", ""}, [2]string{".", ""}, [2]string{".", ","}, [2]string{",", "."}, [2]string{",", "\u00a0"})
	s.answers["--decimal "] = func(o *Options) {
		o.Decimal = map[string]mapping.Decimal{".": mapping.Point, ",": mapping.Comma}[marks[0]]
	}
	for c, name := range storyNames {
		form := pick(s.Rand, "%v", "%.3f", "%.4f")
		s.add(name, func(r storyRow) string {
			integer, fraction, marked := strings.Cut(fmt.Sprintf(form, r.values[c]), ".")
			if n := len(integer) - 3; n > 0 {
				integer = integer[:n] + marks[1] + integer[n:]
			}
			return integer + strings.Repeat(marks[0], oneIf(marked)) + fraction
		})
	}
	if s.IntN(3) == 0 {
		s.add("comment", func(storyRow) string { return pick(s.Rand, "", "", "", "", "", "iced, 2 blades") })
	}
}

func (s *story) join(cells []string) string {
	cells = slices.Clone(cells)
	for c, cell := range cells {
		if strings.Contains(cell, s.delimiter) {
			cells[c] = `"` + cell + `"`
		}
	}
	return strings.Join(cells, s.delimiter)
}

// write returns the file, with at most one mishap from a row in its middle on.
func (s *story) write() string {
	top := append(slices.Clone(s.titles), s.join(s.headings))
	var lines []string
	for _, cells := range s.lines {
		lines = append(lines, s.join(cells))
	}
	at, power := len(lines)/2+s.IntN(3), slices.Index(s.headings, storyNames[0])
	cells := slices.Clone(s.lines[at])
	mishap := s.IntN(16)
	s.damaged = mishap < 8
	switch mishap {
	case 0:
		lines[at] = s.join(slices.Delete(cells, power, power+1))
	case 1:
		lines[at] = s.join(slices.Insert(cells, power, "1"))
	case 2:
		cells[power] = pick(s.Rand, `"`, `"x" `) + cells[power]
		lines[at] = strings.Join(cells, s.delimiter)
	case 3:
		if tag := s.answers["--tag-column"]; tag != nil { // the rows that are left may all be of one device
			tag(&s.opts)
		}
		for i := at; i < len(lines); i++ {
			lines[i] = strings.Join(s.lines[i], map[bool]string{true: "|", false: ";"}[s.delimiter == ";"])
		}
	case 4:
		cells[power] = pick(s.Rand, "~", "x", "EUR ") + cells[power] + pick(s.Rand, "", "kW", "?")
		lines[at] = s.join(cells)
	case 5, 6: // a second table has its columns in another order
		swap := func(cells []string) string {
			cells = slices.Clone(cells)
			cells[power], cells[power+1] = cells[power+1], cells[power]
			return s.join(cells)
		}
		for i := at; i < len(lines); i++ {
			lines[i] = swap(s.lines[i])
		}
		lines = slices.Insert(lines, at, swap(append([]string{pick(s.Rand, s.headings[0], "", "When")}, s.headings[1:]...)))
	case 7:
		cells[0] = pick(s.Rand, "", "?", "NaT")
		lines[at] = s.join(cells)
	case 8:
		lines = slices.Insert(lines, at, top...)
	case 9:
		lines = slices.Insert(lines, at, "", "# restarted")
	case 10:
		lines = append(lines, "", "End of report")
	}
	end := pick(s.Rand, "\n", "\n", "\r\n", "\r")
	return strings.Join(append(top, lines...), end) + pick(s.Rand, end, end, "\n", "")
}

// answer passes the first flag that a message names and that is not passed yet.
func (s *story) answer(message string) bool {
	flags := slices.DeleteFunc(slices.Sorted(maps.Keys(s.answers)), func(flag string) bool { return !strings.Contains(message, flag) })
	if len(flags) == 0 {
		return false
	}
	first := slices.MinFunc(flags, func(a, b string) int { return strings.Index(message, a) - strings.Index(message, b) })
	s.answers[first](&s.opts)
	delete(s.answers, first)
	return true
}

// keepsPromise imports a story, with each flag that it is told of. No wrong point is ever stored. A refusal stores nothing, and names
// a flag unless the file is damaged. If no value is refused, every point is stored.
func keepsPromise(t *testing.T, f *fakeCluster, seed uint64) error {
	s := newStory(seed)
	content := s.write()
	s.opts.Labels = map[string]string{"_measurement": "m"}
	for {
		clear(f.points)
		report, err := run(t.Context(), f.client, "-", strings.NewReader(content), s.opts)
		fail := func(what string) error {
			return fmt.Errorf("seed %d: %s, with the error %v, %d refused and the notes %q:\n%.500q", seed, what, err, report.Refused, report.Notes, content)
		}
		for name, points := range f.points {
			for at, v := range points {
				if want, ok := s.want[name][at]; !ok || want != v || err != nil {
					return fail(fmt.Sprintf("stored %s at %s as %v", name, formatTime(at), v))
				}
			}
		}
		switch {
		case err != nil && s.answer(err.Error()):
		case (err != nil || report.Refused > 0) && !s.damaged:
			return fail("no flag imports a sound file")
		case err == nil && report.Refused == 0 && !maps.EqualFunc(f.points, s.want, maps.Equal):
			return fail("points are missing")
		default:
			return nil
		}
	}
}

func TestAFileGivesItsOwnPointsOrNone(t *testing.T) {
	f, failures := newFakeCluster(t), 0
	for seed := uint64(0); seed < 1000 && failures < 10; seed++ {
		if err := keepsPromise(t, f, seed); err != nil {
			failures++
			t.Error(err)
		}
	}
}

func FuzzAFileGivesItsOwnPointsOrNone(f *testing.F) {
	cluster := newFakeCluster(f)
	f.Add(uint64(1000))
	f.Fuzz(func(t *testing.T, seed uint64) {
		if err := keepsPromise(t, cluster, seed); err != nil {
			t.Error(err)
		}
	})
}
