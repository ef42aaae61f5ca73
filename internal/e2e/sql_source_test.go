package e2e

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// gauge is a source.Memory with no limit.
type gauge struct{ held, peak int }

func (g *gauge) Take(bytes int) error {
	g.held += bytes
	g.peak = max(g.peak, g.held)
	return nil
}

func (g *gauge) Give(bytes int) { g.held -= bytes }

func (*gauge) PageBytes() int { return math.MaxInt32 }

func (s *site) openSource(database string, pageBytes int) (*source.Snapshot, *gauge) {
	memory := &gauge{}
	snapshot := source.Open(source.Config{Client: s.client, Database: database, Memory: memory, PageBytes: pageBytes})
	s.t.Cleanup(snapshot.Close)
	return snapshot, memory
}

func (s *site) sourceTable(snapshot *source.Snapshot, name string) *source.Table {
	s.t.Helper()
	table, err := snapshot.Table(s.t.Context(), "", name)
	if s.check(err); table == nil {
		s.t.Fatalf("there is no table %q", name)
	}
	return table.(*source.Table)
}

// printRows returns each row as text, sorted.
func (s *site) printRows(rows tree.Rows, columns []value.Column) (printed []string) {
	s.t.Helper()
	defer rows.Close()
	for {
		batch, err := rows.Next(s.t.Context())
		if errors.Is(err, tree.ErrEnd) {
			slices.Sort(printed)
			return printed
		}
		s.check(err)
		for _, row := range batch {
			printed = append(printed, printRow(row, columns))
		}
	}
}

func printRow(row []value.Value, columns []value.Column) string {
	cells := make([]string, len(row))
	for i, v := range row {
		if cells[i] = "null"; !v.IsNull() {
			cells[i] = value.Format(columns[i].Type, v, nil)
		}
	}
	return strings.Join(cells, "|")
}

func (s *site) wantPrinted(what string, got []string, want ...string) {
	s.t.Helper()
	if slices.Equal(got, want) {
		return
	}
	i := 0
	for i < min(len(got), len(want)) && got[i] == want[i] {
		i++
	}
	s.t.Errorf("%s has %d rows, want %d. From row %d they are\n%q, want\n%q", what, len(got), len(want), i, got[i:min(i+3, len(got))], want[i:min(i+3, len(want))])
}

// rowModel is a table, as each field's value by device and time.
type rowModel map[series.Device]map[int64]map[source.Member]value.Value

func (m rowModel) add(p client.Points) {
	device := series.NewDevice(p.Labels)
	if m[device] == nil {
		m[device] = map[int64]map[source.Member]value.Value{}
	}
	for i, t := range p.T {
		if m[device][t] == nil {
			m[device][t] = map[source.Member]value.Value{}
		}
		if p.Text != nil {
			m[device][t][source.MemberOf(p.Series)] = value.NewText(p.Text[i])
		} else {
			m[device][t][source.MemberOf(p.Series)] = value.NewFloat(p.V[i])
		}
	}
}

func (m rowModel) print(table *source.Table, site *string, scanned []int, columns []value.Column) (printed []string) {
	for device, rows := range m {
		labels := maps.Collect(series.Labels(device))
		for t, fields := range rows {
			has := func(c int) bool { return !fields[table.Members[c]].IsNull() }
			if t < table.Start || t >= table.End || site != nil && labels["site"] != *site || len(fields) == 0 ||
				table.Required != nil && !slices.ContainsFunc(table.Required, has) {
				continue
			}
			var row []value.Value
			for _, c := range scanned {
				member := table.Members[c]
				row = append(row, [...]value.Value{
					value.NewInt(int64(math.Floor(float64(t) / 1000))), value.NewInt(t), source.LabelValue(labels, member.Name), fields[member], fields[member],
				}[member.Role])
			}
			printed = append(printed, printRow(row, columns))
		}
	}
	slices.Sort(printed)
	return printed
}

// randomDevice has fields that share some of their times. Its labels may be some of another device's.
func randomDevice(r *rand.Rand, n int) (batch []client.Points) {
	labels := map[string]string{"_measurement": "t", "site": []string{"", "north", "so\"uth"}[n%3], "id": []string{"", "A", "A.B", "C", "D"}[n/3]}
	maps.DeleteFunc(labels, func(_, text string) bool { return text == "" })
	length := []int{3, 40, 600}[r.IntN(3)]
	for _, s := range []client.Series{{Name: "a"}, {Name: "a", Type: client.Text}, {Name: "b"}, {Name: "c|d"}, {Name: "mode", Type: client.Text}} {
		p, share := client.Points{Series: s}, r.Float64()*1.3-0.1
		p.Labels = labels
		for i := range length {
			if r.Float64() > share {
				continue
			}
			if p.T = append(p.T, int64(i*i*7-20_000)); s.Type == client.Text {
				p.Text = append(p.Text, strings.Repeat("x", r.IntN(30)))
			} else {
				p.V = append(p.V, r.NormFloat64())
			}
		}
		if len(p.T) > 0 {
			batch = append(batch, p)
		}
	}
	return batch
}

func TestSQLScansJoinFieldsIntoRowsInPagesOfAnySize(t *testing.T) {
	t.Parallel()
	s, r, model := newSite(t, 3), rand.New(rand.NewPCG(69, 1)), rowModel{}
	var late []client.Points
	for n := range 15 {
		for _, p := range randomDevice(r, n) {
			if model.add(p); r.IntN(4) == 0 {
				late = append(late, p)
			} else {
				must(s.client.WriteBulk(t.Context(), []client.Points{p}))
			}
		}
	}
	s.write("other,site=north a=1,z=2 5\n")
	s.check(s.client.Seal(t.Context()))
	must(s.client.WriteBulk(t.Context(), late))
	s.shardline("admin", "delete", `b{_measurement="t"}`, "--start", "1970-01-01", "--end", "1970-01-01T00:00:00.0001Z", "--yes")
	for _, rows := range model {
		for at, fields := range rows {
			if at >= 0 && at < 100_000 {
				delete(fields, source.Member{Role: source.Numbers, Name: "b"})
			}
		}
	}

	type opened struct {
		table     *source.Table
		memory    *gauge
		pageBytes int
	}
	var tables []opened
	for _, pageBytes := range []int{1 << 20, 64 << 10, 8 << 10} {
		snapshot, memory := s.openSource("", pageBytes)
		tables = append(tables, opened{s.sourceTable(snapshot, "t"), memory, pageBytes})
		*memory = gauge{} // the schema is no part of a scan
	}
	// None of this is in the snapshots.
	s.write("t,site=north a=1,new=2 1\nt,site=west a=1 1\n")
	s.shardline("admin", "delete", `{id="C"}`, "--yes")

	for round := range 18 {
		o := tables[round%len(tables)]
		table, site := o.table, (*string)(nil)
		scanned := r.Perm(len(table.Members))
		if round >= len(tables) {
			scanned = scanned[:r.IntN(len(scanned))]
			if r.IntN(2) == 0 {
				table = table.Between(r.Int64N(40_000)-25_000, r.Int64N(3_000_000))
			}
			if r.IntN(2) == 0 {
				site = &[]string{"", "north", "so\"uth"}[r.IntN(3)]
				table = table.Matching(plan.Match("site", "=", *site))
			}
			if fields := table.Fields(); r.IntN(2) == 0 {
				first := r.IntN(len(fields))
				table = table.Requiring(fields[first:min(len(fields), first+1+r.IntN(2))]...)
			}
		}
		var columns []value.Column
		for _, c := range scanned {
			columns = append(columns, table.Columns()[c])
		}
		got := s.printRows(must(table.Scan(t.Context(), scanned)), columns)
		s.wantPrinted(fmt.Sprint(table.Explain(), scanned, o.pageBytes), got, model.print(table, site, scanned, columns)...)
		const onePiece = 40 << 10 // with the list of devices
		if o.memory.held != 0 || o.memory.peak > o.pageBytes+onePiece {
			t.Errorf("with pages of %d bytes, a scan took %d and kept %d", o.pageBytes, o.memory.peak, o.memory.held)
		}
	}
}

func TestSQLScansReadRowsThatAreLargerThanAPage(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.write(fmt.Sprintf("t a=1,b=2 %d\nt a=3 0\nt b=4 1\nt a=5,b=6 %d\n", math.MinInt64+2, math.MaxInt64-1))
	snapshot, _ := s.openSource("", 1)
	table := s.sourceTable(snapshot, "t")
	s.wantPrinted("t", s.printRows(must(table.Scan(t.Context(), []int{1, 2, 3})), table.Columns()[1:]),
		"-9223372036854775806|1|2", "0|3|null", "1|null|4", "9223372036854775806|5|6")
}

func TestDevicesAreListedInPages(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	want := []map[string]string{{}, {"a": "1"}, {"a": "1", "b": "1"}, {"a": "10"}, {"b": "1"}}
	for _, labels := range want {
		for _, name := range []string{"x", "y"} {
			must(s.client.WriteBulk(t.Context(), []client.Points{{Series: client.Series{Name: name, Labels: labels}, T: []int64{1}, V: []float64{1}}}))
		}
	}
	var after map[string]string
	for i, labels := range want {
		list := must(s.client.Devices(t.Context(), client.Filter{Limit: 1}, after))
		if len(list.Devices) != 1 || !maps.Equal(list.Devices[0], labels) || list.Truncated != (i < len(want)-1) {
			t.Fatalf("after %v come %+v, want %v", after, list, labels)
		}
		after = list.Devices[0]
	}
}
