package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// Each directory in testdata/features has a cluster that is placed by a label, the store of its offloaded history, a backup, and the
// tokens that it gave out. What these functions say of its points must never change.

// The ages of a farm's points are offloaded, sealed, in the heads of a checkpoint, and only in the log.
const offloadedAge, sealedAge, headAge, loggedAge, ages = 0, 1, 2, 3, 4

// farmAge returns the points of one age. All but the first lie so far ahead that they never become due.
func farmAge(age int) (all []client.Points) {
	start, step, count := time.Date(2200, 1, 1+age, 0, 0, 0, 0, time.UTC).UnixNano(), int64(time.Second), 40
	if age == offloadedAge {
		start, step, count = storedStart, int64(20*time.Minute), 1200
	}
	for turbine := range 6 {
		labels := map[string]string{"_measurement": "m", "farm": fmt.Sprint("F", turbine/2), "turbine": fmt.Sprint("T", turbine)}
		for field, name := range []string{"mode", "starts", "power", "a", "b", "c", "d", "e", "f", "g"} { // enough for rows
			p := client.Points{Series: client.Series{Name: name, Labels: labels}, Integer: name == "starts"}
			for i := range count {
				switch p.T = append(p.T, start+int64(i)*step); name {
				case "mode":
					p.Text = append(p.Text, []string{"RUN", "", "Störung am Getriebe", fmt.Sprint("alarm number ", i)}[(i/7+turbine)%4])
				case "starts":
					p.V = append(p.V, float64(i/9))
				default:
					p.V = append(p.V, float64((i*i+turbine)%(10*field+1))/4)
				}
			}
			all = append(all, p)
		}
	}
	return all
}

func openFarm(t *testing.T, opts local.Options) *site {
	opts.Nodes, opts.Token, opts.Args = 1, rootToken, []string{"--write-token", rootToken}
	s := openSite(t, opts)
	s.client = must(client.New(client.Config{URLs: s.URLs(), Token: rootToken}))
	return s
}

func (s *site) wantFarm() {
	s.t.Helper()
	numbers, modes := points{}, texts{}
	for age := range ages {
		for _, p := range farmAge(age) {
			if modes.add(p); p.Text == nil {
				numbers.add(p)
			}
		}
	}
	s.wantPoints(s.export(s.client, nil), numbers)
	s.wantTexts(modes, "")
	s.wantAnswer(0, rootToken, "GET /query?q=SHOW+FIELD+KEYS", "200", `["starts","integer"]`, `["mode","string"]`, `["power","float"]`)
	power := slices.DeleteFunc(farmAge(offloadedAge), func(p client.Points) bool { return p.Name != "power" })
	s.wantCharts("power", power, 20_000)
	for _, days := range []int64{30, 3000} { // the second has the steps of almanacs
		chart := must(s.client.Chart(s.t.Context(), &client.ChartRequest{
			Scope:  client.Scope{Selectors: []string{"power"}, Start: client.Nanos(storedStart), End: client.Nanos(storedStart + days*int64(24*time.Hour))},
			Method: client.M4, Grid: true,
		}))
		got, want := points{}, points{}
		for _, line := range chart.Lines {
			got.add(client.Points{Series: line.Series, T: line.T, V: line.V})
		}
		for _, p := range power {
			p.T, p.V = reference.Chart("m4", p.T, p.V, chart.Start, chart.End, int((chart.End-chart.Start)/int64(chart.Step)))
			want.add(p)
		}
		s.wantPoints(got, want)
	}
}

func (s *site) wantAccounts(stored string) {
	s.t.Helper()
	kept, revoked, _ := strings.Cut(string(must(os.ReadFile(filepath.Join(stored, "tokens")))), " ")
	s.wantAnswer(0, kept, "GET /api/v1/values?label=farm", "200", `"values":["F1"]`)
	s.wantAnswer(0, kept, "POST /write m v=1 1", "403")
	s.wantAnswer(0, revoked, "GET /api/v1/series", "401")
	s.wantAnswer(0, kept, "GET /api/v1/boards/gears", "200", `"title":"Gears"`, `{"panels":2}`)
	s.wantText(s.asRoot("token", "list"), "ann", "engineers")
	s.wantText(s.asRoot("audit", "--since", "50y"), "bob", "scrap")
}

func TestFeaturesOfEveryReleaseOpenAndRestore(t *testing.T) {
	dirs := must(filepath.Glob("testdata/features/*"))
	if len(dirs) == 0 {
		t.Fatal("testdata/features is empty")
	}
	for _, stored := range dirs {
		t.Run(filepath.Base(stored)+"/opened", func(t *testing.T) {
			s := openFarm(t, local.Options{Dir: copyOfStored(t, stored, "cluster")})
			s.asRoot("admin", "offload", "--to", "file://"+copyOfStored(t, stored, "history"), "--take-over")
			s.wantAnswer(0, rootToken, "GET /api/v1/admin/placement", "200", `"label":"farm"`)
			s.wantFarm()
			s.wantAccounts(stored)
			for age := range ages {
				if got, want := must(s.client.WriteBulk(t.Context(), farmAge(age))).Replays, 60*len(farmAge(age)[0].T); got != want {
					t.Errorf("writing age %d again gave %d replays, want %d", age, got, want)
				}
			}
			s.check(s.client.Seal(t.Context()))
			s.wantFarm()
		})
		for way, label := range map[string]string{"adopted": "farm", "rewritten": ""} {
			t.Run(filepath.Base(stored)+"/"+way, func(t *testing.T) {
				s, from := openFarm(t, local.Options{Groups: 2, PlaceBy: label, Dir: t.TempDir()}), "file://"+copyOfStored(t, stored, "backup")
				s.asRoot("backup", "verify", "--to", from)
				s.asRoot("restore", "--from", from, "--tokens")
				s.wantFarm()
				s.wantAccounts(stored)
			})
		}
	}
}

// TestWriteStoredFeatures makes a directory for testdata/features, at the absolute path in SHARDLINE_WRITE_FEATURES. The cluster
// remembers that path, so move the directory away from there afterwards. Its checkpoints and its logs both have a replacement, a rename and a delete.
func TestWriteStoredFeatures(t *testing.T) {
	root := os.Getenv("SHARDLINE_WRITE_FEATURES")
	if root == "" {
		t.Skip("only a release with a new format needs this")
	}
	dir := filepath.Join(root, "cluster")
	s := openFarm(t, local.Options{Groups: 2, Dir: dir})
	must(s.client.WriteBulk(t.Context(), append(farmAge(offloadedAge), farmAge(sealedAge)...)))
	s.asRoot("admin", "place-by", "farm", "--wait")
	s.check(s.client.Seal(t.Context()))
	s.asRoot("admin", "offload", "--to", "file://"+filepath.Join(root, "history"), "--after", "30d", "--wait")
	s.await("almanac", 3*time.Minute, func() bool { return sideFiles(dir, "almanac") > 0 })
	kept, revoked := s.asRoot("token", "create", "ann", "--read", `{farm="F1"}`), s.asRoot("token", "create", "bob", "--admin")
	s.wantAnswer(0, kept, `PUT /api/v1/boards/gears {"title": "Gears", "view": {"panels": 2}}`, "200")

	s.correctFarm()
	must(s.client.WriteBulk(t.Context(), farmAge(headAge)))
	s.awaitCheckpoints(dir + "/node-0/log/group-[01]-*.checkpoint")
	s.asRoot("token", "revoke", "bob")
	s.asRoot("token", "group", "engineers", "--read", "{}")
	s.correctFarm()
	must(s.client.WriteBulk(t.Context(), farmAge(loggedAge)))
	s.asRoot("backup", "--to", "file://"+filepath.Join(root, "backup"))
	s.asRoot("admin", "delete", `{farm!=""}`, "--start", fmt.Sprint(farmAge(loggedAge)[0].T[0]), "--yes") // the backup has sealed them
	must(s.client.WriteBulk(t.Context(), farmAge(loggedAge)))
	s.check(os.WriteFile(filepath.Join(root, "tokens"), []byte(kept+" "+revoked), 0o600))
	s.wantFarm()
	s.wantAccounts(root)
	s.killAndTidy(dir)
}

// correctFarm leaves the points as they were.
func (s *site) correctFarm() {
	start, end := fmt.Sprint(farmAge(sealedAge)[0].T[0]), fmt.Sprint(farmAge(headAge)[0].T[0])
	s.asRoot("export", `{turbine="T1"}`, "--start", start, "--end", end, "-o", "same.arrows")
	s.asRoot("import", "same.arrows", "--replace", "--yes")
	s.check(os.Remove(filepath.Join(s.dir, "same.arrows")))
	s.asRoot("admin", "rename", "g", "--name", "scrap", "--start", start, "--end", end, "--yes")
	s.asRoot("admin", "delete", "scrap", "--yes")
	must(s.client.WriteBulk(s.t.Context(), farmAge(sealedAge)))
}
