package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/tools/rename"
)

// plainStore is the reference of corrections: each series' values by their times, in line protocol's spelling.
type plainStore map[string]map[int64]string

func (p plainStore) put(key string, t int64, value string) (line string) {
	if p[key] == nil {
		p[key] = map[int64]string{}
	}
	p[key][t] = value
	return fmt.Sprintf("%s=%s %d\n", strings.TrimSuffix(key, "#text"), value, t)
}

func (p plainStore) replace(file plainStore) (erased int) {
	for key, fresh := range file {
		times := slices.Sorted(maps.Keys(fresh))
		for t := range p[key] {
			if times[0] <= t && t <= times[len(times)-1] {
				delete(p[key], t)
				erased++
			}
		}
		for t, value := range fresh {
			p.put(key, t, value)
		}
	}
	return erased
}

func (p plainStore) rename(from, to string) {
	for key, old := range maps.Clone(p) {
		delete(p, key)
		for t, value := range old {
			defer p.put(strings.Replace(key, from, to, 1), t, value)
		}
	}
}

// A day in 2023, and steps that make 2,000 cross several windows.
const correctedFrom, correctedStep = int64(1.7e18), int64(1e12)

// somePoints returns lines in any order, for each type of series on two devices.
func somePoints(rng *rand.Rand, perSeries int) (plainStore, string) {
	all, lines := plainStore{}, []string{}
	for _, device := range []string{"m,site=north,turbine=T1 ", "m,site=north,turbine=T2 "} {
		for _, field := range [][2]string{{"power", "%d.5"}, {"starts", "%di"}, {"mode#text", `"a long mode, number %d"`}, {"power#text", `"x%d"`}} {
			from := rng.IntN(1000)
			for _, step := range rng.Perm(2 * perSeries)[:perSeries] {
				lines = append(lines, all.put(device+field[0], correctedFrom+int64(from+step)*correctedStep, fmt.Sprintf(field[1], rng.IntN(50))))
			}
		}
	}
	return all, strings.Join(lines, "")
}

// wantStored returns the snapshot that it has read.
func (s *site) wantStored(snapshot string, want plainStore) string {
	s.t.Helper()
	e, got := must(s.client.Export(s.t.Context(), client.Scope{Selectors: []string{`{_measurement="m"}`}, Type: client.All, Snapshot: snapshot})), plainStore{}
	defer e.Close()
	for p, err := e.Next(); !errors.Is(err, io.EOF); p, err = e.Next() {
		s.check(err)
		key := fmt.Sprintf("m,site=%s,turbine=%s %s", p.Labels["site"], p.Labels["turbine"], p.Name)
		for i, t := range p.T {
			switch {
			case p.Text != nil:
				got.put(key+"#text", t, `"`+p.Text[i]+`"`)
			case p.Integer:
				got.put(key, t, fmt.Sprint(p.V[i], "i"))
			default:
				got.put(key, t, fmt.Sprint(p.V[i]))
			}
		}
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(want)), maps.Keys(got)) {
		if !maps.Equal(got[key], want[key]) {
			s.t.Fatalf("%s differs: it has %d points, and should have %d", key, len(got[key]), len(want[key]))
		}
	}
	return e.Snapshot
}

func (s *site) storeSomePoints(rng *rand.Rand, perSeries int) plainStore {
	stored, lines := somePoints(rng, perSeries)
	must(s.client.Write(s.t.Context(), []byte(lines), client.WriteOptions{}))
	return stored
}

func TestImportReplacesEachSeriesFromItsFirstTimeToItsLast(t *testing.T) {
	t.Parallel()
	s, rng := newSite(t, 3), rand.New(rand.NewPCG(1, 2))
	stored := s.storeSomePoints(rng, 900)
	for round := range 3 {
		file, lines := somePoints(rng, 1+20*round)
		path, before := s.save("fix.lp", lines+lines), plainStore{}
		before.replace(stored)
		out, err := s.run(binary, "import", path, "--replace")
		s.wantText(fmt.Sprint(out, err), fmt.Sprintf("would delete %d point", stored.replace(file)), "add --yes")
		snapshot := s.wantStored("", before)
		s.shardline("import", path, "--replace", "--yes")
		s.wantStored("", stored)
		s.wantStored(snapshot, before)
		s.check(s.client.Seal(t.Context()))
	}

	_, lines := somePoints(rng, 5)
	for bad, why := range map[string]string{"m,site=north,turbine=T1 power=x 1700000000000000000": "line 41: syntax", strings.Replace(lines, ".5 ", ".25 ", 1): "line 41: conflict: line 1 has"} {
		_, err := s.run(binary, "import", s.save("bad.lp", lines+bad), "--replace", "--yes")
		s.wantText(fmt.Sprint(err), why, "nothing was replaced")
	}
	store, other := "file://"+t.TempDir(), newSite(t, 1)
	s.shardline("backup", "--to", store)
	other.shardline("restore", "--from", store)
	other.wantStored("", stored)
}

func TestAReplacementThatIsRefusedChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	stored := s.storeSomePoints(rand.New(rand.NewPCG(3, 4)), 10)
	power := client.Series{Name: "power", Labels: map[string]string{"_measurement": "m", "site": "north", "turbine": "T1"}}
	wide := client.Points{Series: power, T: []int64{1e18, 2e18}, V: []float64{1, 2}}
	for why, r := range map[string]client.Replacement{
		"must ascend":       {Points: []client.Points{wide, {Series: power, T: []int64{2e18}, V: []float64{2}}}},
		"rows of integers":  {Points: []client.Points{wide, {Series: power, T: []int64{3e18}, V: []float64{2}, Integer: true}}},
		"outside the range": {Points: []client.Points{wide}, Start: "2000-01-01", End: "2024-01-01"},
		"both start and":    {Points: []client.Points{wide}, Start: "2000-01-01"},
		"start":             {Points: []client.Points{wide}, Start: "20230101", End: "2040-01-01"},
		"not a token":       {Points: []client.Points{wide}, UnchangedSince: "x"},
	} {
		if _, err := s.client.Replace(t.Context(), &r); !errors.Is(err, client.BadRequest) || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want a refusal with %q", err, why)
		}
	}
	s.wantAnswer(0, "", "POST /api/v1/admin/replace?dryrun=true", "400", "dryrun")
	s.wantStored("", stored)
}

// meddler is a transport that calls a function before each request that changes points. It loses the renewals of the
// baton, so a command that the function holds up counts as paused.
type meddler func(*http.Request)

func (m meddler) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Query().Has("renew") {
		return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
	}
	if r.URL.Path == "/api/v1/bulk" || r.URL.Path == "/api/v1/admin/replace" {
		m(r)
	}
	return http.DefaultTransport.RoundTrip(r)
}

// recordRename does what the command does before its job.
func (s *site) recordRename() {
	s.check(s.Admin(0).ChangeRename(s.t.Context(), admin.RenameChange{Command: "a job", SendsLost: true}))
}

func (s *site) moveT1(ctx context.Context, from, to string, before meddler) error {
	s.recordRename()
	change := rename.Change{Selectors: []string{fmt.Sprintf(`{turbine="T1",site=%q}`, from)}, Labels: map[string]string{"site": to}}
	plan, err := change.Plan(ctx, s.client)
	if err != nil {
		return err
	}
	return (&rename.Job{Change: &change, Cluster: must(client.New(client.Config{URLs: s.URLs(), Transport: before})), StepPoints: 70}).Run(ctx, plan.Moves)
}

func TestARenameThatIsCutShortAtAnyStepLosesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	stored := s.storeSomePoints(rand.New(rand.NewPCG(5, 6)), 100)
	runs := int64(0)
	for err := context.Canceled; err != nil; runs++ {
		if !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var requests atomic.Int64
		err = s.moveT1(ctx, "north", "south", func(*http.Request) {
			if requests.Add(1) > runs%5 {
				cancel()
			}
		})
		cancel()
	}
	if stored.rename("north,turbine=T1", "south,turbine=T1"); runs < 8 {
		t.Errorf("it took only %d runs", runs)
	}
	s.wantStored("", stored)
}

// A late point fails the first step whenever that has over ten points, like the merges that a long step sets off.
func TestARenameShortensAStepThatKeepsFailing(t *testing.T) {
	t.Parallel()
	s, stored := newSite(t, 1), plainStore{}
	const key = "m,site=north,turbine=T1 power"
	write := func(at int64) {
		must(s.client.Write(t.Context(), []byte(stored.put(key, at, "7.5")), client.WriteOptions{}))
	}
	for i := range int64(30) {
		write(correctedFrom + i*correctedStep)
	}
	late := int64(0)
	disturb := meddler(func(r *http.Request) {
		start, _ := time.Parse(time.RFC3339, r.URL.Query().Get("start"))
		if end, _ := time.Parse(time.RFC3339, r.URL.Query().Get("end")); start.UnixNano() == correctedFrom && end.UnixNano() > correctedFrom+10*correctedStep {
			late++
			write(correctedFrom + late)
		}
	})
	s.recordRename()
	change := rename.Change{Selectors: []string{`{site="north"}`}, Labels: map[string]string{"site": "south"}}
	job := rename.Job{Change: &change, Cluster: must(client.New(client.Config{URLs: s.URLs(), Transport: disturb}))}
	s.check(job.Run(t.Context(), must(change.Plan(t.Context(), s.client)).Moves))
	if stored.rename("north", "south"); late < 3 {
		t.Errorf("only %d steps failed", late)
	}
	s.wantStored("", stored)
}

func TestARenameKeepsWhatIsWrittenMeanwhile(t *testing.T) {
	t.Parallel()
	s, erasures := newSite(t, 1), 0
	stored := s.storeSomePoints(rand.New(rand.NewPCG(7, 8)), 10)
	const key = "m,site=north,turbine=T1 power"
	s.check(s.moveT1(t.Context(), "north", "south", func(r *http.Request) {
		if !r.URL.Query().Has("start") {
			return
		}
		if erasures++; erasures <= 2 {
			late := stored.put(key, slices.Min(slices.Collect(maps.Keys(stored[key])))+int64(erasures), "7.5")
			must(s.client.Write(t.Context(), []byte(late), client.WriteOptions{}))
		}
		if erasures == 2 {
			must(0, s.client.Seal(t.Context()))
		}
	}))
	stored.rename("north,turbine=T1", "south,turbine=T1")
	s.wantStored("", stored)
}

// The rename is paused between its snapshot and its copy.
func TestARenameUndoesNoDelete(t *testing.T) {
	t.Parallel()
	for _, selector := range []string{`{turbine="T1"}`, `{turbine="T1",site="north"}`} {
		t.Run(selector, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1)
			s.storeSomePoints(rand.New(rand.NewPCG(11, 12)), 10)
			s.deleteDuringRename(selector, 40)
		})
	}
}

// It first stores again what the new series already have.
func TestAResumedRenameUndoesNoDelete(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	_, lines := somePoints(rand.New(rand.NewPCG(13, 14)), 10)
	must(s.client.Write(t.Context(), []byte(lines+strings.ReplaceAll(lines, "north", "south")), client.WriteOptions{}))
	s.deleteDuringRename(`{turbine="T1"}`, 80)
}

func (s *site) deleteDuringRename(selector string, points int64) {
	ctx := s.t.Context()
	deleteOnce := sync.OnceValues(func() (client.Deleted, error) {
		return s.client.Delete(ctx, client.Deletion{Selectors: []string{selector}})
	})
	s.check(s.moveT1(ctx, "north", "south", func(*http.Request) { _, _ = deleteOnce() }))
	if gone := must(deleteOnce()).Points; gone != points {
		s.t.Fatalf("the delete took %d points, want %d", gone, points)
	}
	if left := must(s.client.Delete(ctx, client.Deletion{Selectors: []string{`{turbine="T1"}`}, DryRun: true})).Points; left > 0 {
		s.t.Errorf("%d deleted points are back", left)
	}
}

func TestARenameKeepsWhatIsReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	const key = "m,site=north,turbine=T1 power"
	s, stored := newSite(t, 1), plainStore{}
	must(s.client.Write(t.Context(), []byte(stored.put(key, correctedFrom, "1.5")), client.WriteOptions{}))
	path := s.save("fix.lp", stored.put(key, correctedFrom, "2.5"))
	replaceOnce := sync.OnceValues(func() (string, error) { return s.run(binary, "import", path, "--replace", "--yes") })
	s.check(s.moveT1(t.Context(), "north", "south", func(*http.Request) { _, _ = replaceOnce() }))
	must(replaceOnce())
	stored.rename("north", "south")
	s.wantStored("", stored)
}

// Each delete begins in the midst of a step, and names both sites. Some steps fail at first, because of a late point.
func TestDeletesBesideARenameFindEachPointOnce(t *testing.T) {
	t.Parallel()
	const key, points = "m,site=north,turbine=T1 power", 500
	s, stored, lines := newSite(t, 3), plainStore{}, ""
	for i := range int64(points) {
		lines += stored.put(key, correctedFrom+i*correctedStep, "1.5")
	}
	must(s.client.Write(t.Context(), []byte(lines), client.WriteOptions{}))
	var (
		mu      sync.Mutex
		deletes sync.WaitGroup
		seen    = map[string]bool{}
	)
	meddle := meddler(func(r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		snapshot := r.URL.Query().Get("unchanged_since")
		if !r.URL.Query().Has("end") || seen[snapshot] {
			return
		}
		last := must(time.Parse(time.RFC3339Nano, r.URL.Query().Get("end"))).UnixNano() - 1
		if seen[snapshot] = true; stored[key][last] != "1.5" {
			return
		}
		delete(stored[key], last)
		deletes.Go(func() {
			gone, err := s.client.Delete(t.Context(), client.Deletion{Selectors: []string{"power"}, Start: client.Nanos(last), End: client.Nanos(last + 1)})
			if err != nil || gone.Points != 1 {
				t.Errorf("a delete of one point took %d: %v", gone.Points, err)
			}
		})
		if first := must(time.Parse(time.RFC3339Nano, r.URL.Query().Get("start"))).UnixNano(); len(seen)%3 == 1 && first+1 < last {
			must(s.client.Write(t.Context(), []byte(stored.put(key, first+1, "7.5")), client.WriteOptions{}))
		}
	})
	s.recordRename()
	change := rename.Change{Selectors: []string{"power"}, Labels: map[string]string{"site": "south"}}
	job := rename.Job{Change: &change, Cluster: must(client.New(client.Config{URLs: s.URLs(), Transport: renewing{meddle}})), StepPoints: 70}
	err := job.Run(t.Context(), must(change.Plan(t.Context(), s.client)).Moves)
	deletes.Wait()
	s.check(err)
	stored.rename("north", "south")
	s.wantStored("", stored)
}

// renewing is a meddler that loses no renewal.
type renewing struct{ meddler }

func (m renewing) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Query().Has("renew") {
		return http.DefaultTransport.RoundTrip(r)
	}
	return m.meddler.RoundTrip(r)
}

func TestOppositeRenamesAtOnceLoseNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	stored := s.storeSomePoints(rand.New(rand.NewPCG(9, 10)), 10)
	// Each has copied its points before either erases.
	copiedBack, ended, back := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	beforeFirstErasure := func(f func()) meddler {
		var done atomic.Bool
		return func(r *http.Request) {
			if r.URL.Query().Has("start") && !done.Swap(true) {
				f()
			}
		}
	}
	err := s.moveT1(t.Context(), "north", "south", beforeFirstErasure(func() {
		go func() {
			defer close(copiedBack)
			back <- s.moveT1(t.Context(), "south", "north", beforeFirstErasure(func() { copiedBack <- struct{}{}; <-ended }))
		}()
		<-copiedBack
	}))
	close(ended)
	s.check(errors.Join(err, <-back))
	s.wantStored("", stored)
}

func TestRenameCountsFirstAndMixesNoHistories(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	stored := plainStore{}
	for i, key := range []string{"temp", "heat", "temp", "wrong"} {
		line := stored.put("m,site=north,turbine=T1 "+key, correctedFrom+int64(min(i, 2)), fmt.Sprint(i))
		must(s.client.Write(t.Context(), []byte(line), client.WriteOptions{}))
	}
	for want, args := range map[string][]string{
		"would move 2 points of 1 series": {"temp", "--name", "bearing"},
		"pass --merge":                    {"temp", "--name", "heat", "--yes"},
		"already has another value":       {"temp", "--name", "wrong", "--merge", "--yes"},
		"would both become":               {"temp", "heat", "--name", "bearing", "--yes"},
		"not blank":                       {"temp", "--name", "", "--label", "a=b", "--yes"},
		"either a value":                  {"temp", "--label", "site=", "--yes"},
		"no name and no value":            {`{turbine=""}`, "--label", "a=b", "--yes"},
	} {
		out, err := s.run(binary, append([]string{"admin", "rename"}, args...)...)
		if err == nil || !strings.Contains(out+err.Error(), want) {
			t.Errorf("%q printed %q and %v, want a failure with %q", args, out, err, want)
		}
	}
	s.wantStored("", stored)
	s.wantText(s.shardline("admin", "rename", "temp", "--name", "heat", "--merge", "--yes"), "Moved 2 points of 1 series")
	stored.rename("temp", "heat")
	s.wantStored("", stored)
}

func TestCorrectionsNeedAnAdminAndAreInTheTrail(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	both, path := s.asRoot("token", "create", "engineer", "--read", "{}", "--write", "{}"), s.save("fix.lp", "m temp=1 1700000000000000000\n")
	s.asRoot("import", path, "--replace", "--yes")
	for _, args := range [][]string{{"import", path, "--replace"}, {"admin", "rename", "temp", "--name", "stray"}} {
		_, err := s.run(binary, append(args, "--yes", "--token", both)...)
		s.wantText(fmt.Sprint(err), "forbidden")
	}
	s.asRoot("admin", "rename", "temp", "--name", "heat", "--yes")
	if got := s.asRoot("series"); got != `heat{_measurement="m"}` {
		t.Errorf("the series are %s", got)
	}
	s.await("the trail has the rename", time.Minute, func() bool { return strings.Contains(s.asRoot("audit", "--json"), "renamed, the first to heat") })
}
