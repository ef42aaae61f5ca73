package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/node/local"
)

// Each directory in testdata/rules has a cluster and its backup, with what came in 0.7.0: rules, holds and units, spared values,
// stale markers, spans and shared clocks. What these functions say of them must never change.

// storedStages name what is in the cluster's checkpoint, and what is only in its log.
var storedStages = []string{"checkpointed", "logged"}

// neverDue is so far ahead that its points never expire.
var neverDue = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()

const (
	spannedRows = 3000
	spannedStep = int64(3 * time.Hour)
)

// jitteredRows returns a device's ten fields, which share their times.
func jitteredRows(measurement string, start, step int64, rows int) (all []client.Points) {
	for field := range 10 {
		p := client.Points{Series: client.Series{Name: fmt.Sprint("f", field), Labels: map[string]string{"_measurement": measurement, "rows": "yes"}}}
		for i := range int64(rows) {
			p.T, p.V = append(p.T, start+i*step+i*i*7919%1_000_003), append(p.V, float64((i*i+i/50)%int64(10*field+1))/4)
		}
		all = append(all, p)
	}
	return all
}

func spannedHistory() []client.Points {
	return jitteredRows("spanned", storedStart, spannedStep, spannedRows)
}

func liveRows(stage string) []client.Points {
	return jitteredRows("live_"+stage, neverDue, int64(time.Second), 40)
}

// postRows sends each row as a post of its own, as a device does.
func (s *site) postRows(fields []client.Points) {
	for i, t := range fields[0].T {
		var values []string
		for _, p := range fields {
			values = append(values, fmt.Sprint(p.Name, "=", p.V[i]))
		}
		s.wantAnswer(0, rootToken, fmt.Sprintf("POST /write %s,rows=yes %s %d", fields[0].Labels["_measurement"], strings.Join(values, ","), t), "204")
	}
}

// storedHour is the start of the window that has storedStart.
const storedHour = storedStart - storedStart%int64(time.Hour)

func (s *site) writeStage(stage string) {
	s.postRows(liveRows(stage))
	s.wantText(s.scrape(rootToken, "up_"+stage, sampleAt(0, 1), sampleAt(20, staleMarker), sampleAt(40, 2)), "204")
	s.asRoot("field", "set", "power_"+stage, "--hold", "10m", "--unit", "kW")
	s.asRoot("admin", "device-labels", "--add", "inverter_"+stage)
	s.asRoot("token", "create", stage, "--read", "{}")
	s.asRoot("token", "revoke", stage)

	s.wantAnswer(0, rootToken, fmt.Sprintf("POST /write %[1]s,id=1 rated=7 %[2]d\n%[1]s,id=1 rated=3 %[3]d\n%[1]s,id=1 alive=1 %[4]d",
		stage, storedStart, storedStart+1e9, neverDue), "204")
	s.wantAnswer(0, rootToken, fmt.Sprintf("POST /write bearing,stage=%[1]s heat=20 %[2]d\nbearing,stage=%[1]s heat=90 %[3]d", stage, storedStart, storedStart+60e9), "204")
	s.asRoot("rule", "apply", s.save("rules.yaml", fmt.Sprintf(`rules:
  - {name: hot_%[1]s, alert: {devices: '{stage="%[1]s"}', when: heat > 80}}
  - {name: hours_%[1]s, store: {series: '{_measurement="%[1]s"}', every: 1h, functions: [max], into: hours_%[1]s}}`, stage)))
	s.asRoot("admin", "retention", "--keep", "1y", "--match", fmt.Sprintf(`{_measurement=%q}`, stage), "--yes")
	s.awaitText(s.tableOf(fmt.Sprintf(`rated{_measurement=%q}`, stage)), "!,7")
	s.wantStage(stage)
}

func (s *site) tableOf(selector string) func() string {
	return func() string { return s.asRoot("export", selector, "--format", "csv") }
}

func (s *site) wantStage(stage string) {
	s.t.Helper()
	s.wantMarked("up_"+stage, markedSeries{points: map[int]float64{0: 1, 40: 2}, markers: map[int]bool{20: true}}, 0)
	s.wantAnswer(0, rootToken, "GET /api/v1/fields", "200", `"power_`+stage+`"`, `"kW"`)
	s.wantText(s.asRoot("admin", "device-labels"), "inverter_"+stage)
	states := func(selector string, start int64) func() string {
		return s.asking(rootToken, fmt.Sprintf(`POST /api/v1/states {"series": [%q], "start": %d, "end": %d}`, selector, start, start+3600e9))
	}
	s.wantText(states(fmt.Sprintf(`rated{_measurement=%q}`, stage), time.Now().UnixNano())(), `"v":[3]`)
	s.awaitText(s.asking(rootToken, "GET /api/v1/alerts"), `"hot_`+stage+`"`, fmt.Sprintf(`"since":%d`, storedStart+60e9))
	s.awaitText(states("hot_"+stage, storedStart+60e9), `"v":[1]`)
	s.awaitText(func() string { return s.asRoot("rule", "list") }, "hours_"+stage, "!catching up", "!cannot", "!idle")
	s.wantText(states(fmt.Sprintf(`rated_max{_measurement="hours_%s"}`, stage), storedHour)(), `"v":[7]`) // its points have expired
}

func (s *site) wantStages() {
	s.t.Helper()
	got, want := s.export(s.client, nil), points{}
	rows := spannedHistory()
	s.wantChartsUntil(`{_measurement="spanned"}`, rows, storedStart+spannedRows*spannedStep, spannedRows)
	for _, stage := range storedStages {
		s.wantStage(stage)
		rows = append(rows, liveRows(stage)...)
	}
	for _, p := range rows {
		want.add(p)
	}
	for name, p := range got {
		if p.Labels["rows"] == "" {
			delete(got, name)
		}
	}
	s.wantPoints(got, want)
}

// longestSharedRun returns the time that is covered by the longest run on a shared clock.
func longestSharedRun(dir string) (nanos int64) {
	for _, path := range must(filepath.Glob(dir + "/node-0/slices/*.slice")) {
		data, err := os.ReadFile(path)
		if err != nil {
			continue // a merge has replaced it
		}
		file := must(slice.Open(data))
		for k := range file.Len() {
			if run := must(file.RunAt(k)); run.SharesClock() {
				first, last := run.Span()
				nanos = max(nanos, last-first)
			}
		}
	}
	return nanos
}

func TestRulesAndHeldValuesOfEveryReleaseOpenAndRestore(t *testing.T) {
	t.Parallel()
	dirs := must(filepath.Glob("testdata/rules/*"))
	if len(dirs) == 0 {
		t.Fatal("testdata/rules is empty")
	}
	for _, stored := range dirs {
		t.Run(filepath.Base(stored)+"/opened", func(t *testing.T) {
			dir := copyOfStored(t, stored, "cluster")
			if longestSharedRun(dir) <= 4*storedWeek {
				t.Fatal("the files have no long span on a shared clock")
			}
			s := openFarm(t, local.Options{Dir: dir})
			s.wantStages()
			s.check(s.client.Seal(t.Context()))
			s.wantStages()
			s.wantAnswer(0, rootToken, fmt.Sprint("POST /write bearing,stage=logged heat=20 ", storedStart+7200e9), "204")
			s.awaitText(s.asking(rootToken, "GET /api/v1/alerts"), "hot_checkpointed", "!hot_logged")
		})
		for way, groups := range map[string]int{"adopted": 1, "rewritten": 3} {
			t.Run(filepath.Base(stored)+"/"+way, func(t *testing.T) {
				s, from := openFarm(t, local.Options{Groups: groups, Dir: t.TempDir()}), "file://"+copyOfStored(t, stored, "backup")
				s.asRoot("backup", "verify", "--to", from)
				s.asRoot("restore", "--from", from, "--tokens")
				s.wantStages()
			})
		}
	}
}

// TestWriteStoredRules makes a directory for testdata/rules, at the absolute path in SHARDLINE_WRITE_RULES.
func TestWriteStoredRules(t *testing.T) {
	root := os.Getenv("SHARDLINE_WRITE_RULES")
	if root == "" {
		t.Skip("only a release with a new format needs this")
	}
	dir := filepath.Join(root, "cluster")
	s := openFarm(t, local.Options{Groups: 1, Dir: dir})
	must(s.client.WriteBulk(t.Context(), spannedHistory()))
	s.check(s.client.Seal(t.Context()))
	s.await("span", 5*time.Minute, func() bool { return longestSharedRun(dir) > 4*storedWeek })
	s.writeStage(storedStages[0])
	s.awaitCheckpoints(dir + "/node-0/log/group-0-*.checkpoint")
	s.writeStage(storedStages[1])
	s.asRoot("backup", "--to", "file://"+filepath.Join(root, "backup"))
	s.wantStages()
	s.killAndTidy(dir)
}
