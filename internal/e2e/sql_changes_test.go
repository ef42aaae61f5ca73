package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/value"
)

var changeSeed = flag.Uint64("sql-change-seed", 1, "for the rows, corrections and statements of the tests of SQL beside changes")

// The columns of a sqltest.Measurement.
const nanosColumn, siteColumn, turbineColumn, powerColumn = 1, 2, 3, 4

const allFields = -1

// trackedTable is a cluster's table, and the same rows in memory.
type trackedTable struct {
	*site
	r      *rand.Rand
	model  *sqltest.Table
	unsent [][]value.Value // rows for late points
}

// trackTable stores a sqltest.Measurement, and five rows of so many more devices.
func (s *site) trackTable(devices int) *trackedTable {
	m := &trackedTable{site: s, r: rand.New(rand.NewPCG(*changeSeed, 3)), model: sqltest.Measurement("scada", *changeSeed, 300)}
	rows := m.model.Rows
	for i := range 5 * devices {
		row, device := slices.Clone(rows[i%len(m.model.Rows)]), i%devices
		at := time.Date(2024, 3, 1+i/devices*60, 0, 0, device, 1e6+m.r.IntN(1e8), time.UTC)
		row[0], row[nanosColumn] = value.NewInt(at.UnixMicro()), value.NewInt(at.UnixNano())
		row[siteColumn], row[turbineColumn] = value.NewText(fmt.Sprint("s", device%7)), value.NewText(fmt.Sprint("W", device))
		rows = append(rows, row)
	}
	m.r.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	m.unsent, m.model.Rows = rows[:200], rows[200:]
	s.storeRows(m.model, m.model.Rows)
	s.write("latest v=1 " + fmt.Sprint(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano())) // history counts back from there
	return m
}

// correct writes late rows, and deletes some of a field, and some of a site.
func (m *trackedTable) correct() {
	late := m.unsent[:min(20, len(m.unsent))]
	m.storeRows(m.model, late)
	m.unsent, m.model.Rows = m.unsent[len(late):], slices.Concat(m.model.Rows, late)
	m.delete(turbineColumn, powerColumn+m.r.IntN(3))
	m.delete(siteColumn, allFields)
}

// delete removes a field from the rows that are near some row and share a label with it.
func (m *trackedTable) delete(label, field int) {
	chosen := m.model.Rows[m.r.IntN(len(m.model.Rows))]
	from := chosen[nanosColumn].Int() - m.r.Int64N(storedWeek)
	end, name := chosen[nanosColumn].Int()+m.r.Int64N(storedWeek<<m.r.IntN(3)), ""
	if field != allFields {
		name = m.model.Of[field].Name
	}
	of := func(row []value.Value) string {
		if row[label].IsNull() {
			return ""
		}
		return row[label].Text()
	}
	selector := fmt.Sprintf(`%s{_measurement="scada",%s=%q}`, name, m.model.Of[label].Name, of(chosen))
	must(m.client.Delete(m.t.Context(), client.Deletion{Selectors: []string{selector}, Start: client.Nanos(from), End: client.Nanos(end)}))
	var left [][]value.Value
	for _, row := range m.model.Rows {
		if at := row[nanosColumn].Int(); of(row) == of(chosen) && from <= at && at < end {
			if field == allFields {
				continue
			}
			row = slices.Clone(row)
			row[field] = value.Null
		}
		if slices.ContainsFunc(row[powerColumn:], func(v value.Value) bool { return !v.IsNull() }) {
			left = append(left, row)
		}
	}
	m.model.Rows = left
}

// view is a snapshot, and the rows that it must show.
type view struct {
	*site
	snapshot *source.Snapshot
	model    sqltest.Catalog
	r        *rand.Rand
}

// viewOn takes a snapshot whose scans need many pages.
func (m *trackedTable) viewOn(s *site) *view {
	snapshot, _ := s.openSource("", 64<<10)
	s.check(snapshot.Take(s.t.Context()))
	rows := *m.model
	return &view{s, snapshot, sqltest.Catalog{&rows}, m.r}
}

// compare runs some random reports, and one statement that reads every point.
func (v *view) compare(when string, reports int) {
	v.t.Helper()
	statements := []sqltest.Statement{{Text: "SELECT * FROM scada"}}
	for g := sqltest.NewGenerator(v.r.Uint64(), v.model...); len(statements) <= reports; {
		statements = append(statements, g.Report())
	}
	for _, statement := range statements {
		if _, err := compareWithModel(v.t.Context(), v.model, v.snapshot, statement); err != nil {
			v.t.Fatalf("%s: %v", when, err)
		}
	}
}

// beside compares fresh snapshots for as long as a change takes that must leave the rows alone, and then one from before it.
func (m *trackedTable) beside(what string, change func(context.Context) error) {
	m.t.Helper()
	before, done := m.viewOn(m.site), make(chan error, 1)
	defer before.snapshot.Close()
	go func() { done <- change(m.t.Context()) }()
	for ended := false; !ended; {
		ended = len(done) > 0
		fresh := m.viewOn(m.site)
		fresh.compare("beside "+what, 5)
		fresh.snapshot.Close()
	}
	m.check(<-done)
	m.correct()
	before.compare("at a snapshot from before "+what+" and a correction", 10)
}

// until polls, and may be called beside the test's goroutine.
func until(ctx context.Context, done func() (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if ok, err := done(); ok || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// moveSome ends after the first round of transfers. A later one would wait for old snapshots to lapse.
func (s *site) moveSome(ctx context.Context) error {
	began, err := s.Admin(0).Placement(ctx, &admin.PlacementChange{Label: "site"})
	if err != nil {
		return err
	}
	return until(ctx, func() (bool, error) {
		now, err := s.Admin(0).Placement(ctx, nil)
		return err == nil && now.WaitingGroups < began.WaitingGroups, err
	})
}

// offloadSome ends once some files are in the store. The nodes keep their copies for as long as a snapshot needs them.
func (s *site) offloadSome(ctx context.Context) error {
	if _, err := s.run(binary, "admin", "offload", "--to", "file://"+s.t.TempDir(), "--after", "30d"); err != nil {
		return err
	}
	return until(ctx, func() (bool, error) {
		now, err := s.Admin(0).Offload(ctx, nil)
		return err == nil && now.Files > 0, err
	})
}

func TestSQLGivesTheSameRowsWhereverTheyLie(t *testing.T) {
	t.Parallel()
	m := openSite(t, local.Options{Nodes: 1, Groups: 2, Dir: t.TempDir()}).trackTable(30)
	m.beside("a seal", m.client.Seal)
	m.beside("offloading", m.offloadSome) // after a move it could wait a minute for merges
	m.beside("a move", m.moveSome)

	backups, backedUp := "file://"+t.TempDir(), m.model.Rows
	m.shardline("backup", "--to", backups)
	m.delete(siteColumn, allFields)
	m.delete(turbineColumn, powerColumn)
	damaged := m.viewOn(m.site)
	m.shardline("restore", "--from", backups, "--match", `{_measurement="scada"}`)
	damaged.compare("at a snapshot from before a restore", 10)
	m.model.Rows = backedUp
	m.viewOn(m.site).compare("after a restore", 20)

	restored := newSite(t, 1)
	restored.shardline("restore", "--from", backups)
	m.viewOn(restored).compare("in a restored cluster", 20)
}

func TestSQLForgetsWhatIsDeletedFromShelvedSlices(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	m := openSite(t, local.Options{Nodes: 1, Groups: 1, Dir: dir}).trackTable(1500)
	days := []time.Time{time.Date(2024, 7, 5, 0, 0, 0, 0, time.UTC), time.Date(2024, 7, 6, 0, 0, 0, 0, time.UTC)}
	for _, day := range days {
		m.write(fmt.Sprintf("other,id=a v=1 %d\nother,id=b,rare=r only=1 %[1]d\ngone v=1 %[1]d", day.UnixNano()))
	}
	m.check(m.client.Seal(t.Context()))
	m.await("manifest", 2*time.Minute, func() bool { return len(must(filepath.Glob(dir+"/*/slices/*.manifest"))) > 0 })
	before := m.viewOn(m.site)
	m.correct()
	for _, day := range days {
		must(m.client.Delete(t.Context(), client.Deletion{
			Selectors: []string{`{rare="r"}`, `{_measurement="gone"}`}, Start: client.At(day), End: client.At(day.Add(time.Hour)),
		}))
	}
	before.compare("before the corrections", 5)
	m.viewOn(m.site).compare("after them", 10)
	m.signIn(m.startSQL(), "any", "").want(listColumns, "latest|time time_ns v", "other|time time_ns id v", "scada|time time_ns site turbine power status wind")
}

func TestSQLAnswersThroughoutAnUpgrade(t *testing.T) {
	older := os.Getenv("SHARDLINE_OLDER")
	if older == "" {
		t.Skip("needs an older program in SHARDLINE_OLDER")
	}
	t.Parallel()
	c := must(local.Start(t.Context(), local.Options{Binary: older, Nodes: 3, Groups: 4, Dir: t.TempDir()}))
	t.Cleanup(c.Stop)
	s := &site{Cluster: c, t: t, dir: t.TempDir(), client: must(client.New(client.Config{URLs: c.URLs()}))}
	m := s.trackTable(30)
	s.check(s.client.Seal(t.Context()))
	m.correct()
	s.restartWith(0, s.Nodes()[:1], older, binary)
	s.client = must(client.New(client.Config{URLs: c.URLs()[:1]}))
	m.viewOn(s).compare("with one node upgraded", 50)
	for node := 1; node < 3; node++ {
		m.beside(fmt.Sprint("the upgrade of node ", node), func(ctx context.Context) error {
			s.StopNode(node)
			s.Nodes()[node].Argv[0] = binary
			if err := s.StartNode(node); err != nil {
				return err
			}
			return s.WaitReady(ctx, node)
		})
		m.viewOn(s).compare(fmt.Sprint("with node ", node, " upgraded"), 20)
	}
	s.awaitVersion(cluster.NewestVersion)
	m.beside("a seal", s.client.Seal)
}
