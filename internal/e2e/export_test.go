package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shardline/shardline/client"
)

// fill stores series of random bits at jittered times, and returns them.
func (s *site) fill(series, length int) points {
	random, all := rand.New(rand.NewPCG(3, 4)), points{}
	w := s.client.NewBulkWriter(s.t.Context(), client.BulkOptions{})
	for i := range series {
		p := client.Points{Series: client.Series{Name: "noise", Labels: map[string]string{"turbine": fmt.Sprint("T", i)}}}
		for k := range int64(length) {
			p.T = append(p.T, 1700000000e9+k*10e9+random.Int64N(1e9))
			p.V = append(p.V, math.Float64frombits(random.Uint64()&^(1<<52))) // never an infinity's exponent
		}
		all.add(p)
		s.check(w.Add(p.Series, p.T, p.V))
	}
	_, err := w.Close()
	s.check(err)
	return all
}

func TestBackupRestoresExactly(t *testing.T) {
	s := newSite(t, 3)
	want := s.fill(4, 70_000)
	s.check(s.client.Seal(t.Context()))
	odd := []client.Points{
		{Series: client.Series{Name: "no labels"}, T: []int64{math.MinInt64, -1, 0, math.MaxInt64 - 1}, V: []float64{math.Copysign(0, -1), 5e-324, 3e38, -math.MaxFloat64}},
		{Series: client.Series{Name: "=°C", Labels: map[string]string{"_db": "d", "a b": "x\n\",=\\"}}, T: []int64{1}, V: []float64{0.1}},
	}
	_, err := s.client.WriteBulk(t.Context(), odd)
	s.check(err)
	want.add(odd[0])
	want.add(odd[1])

	for _, name := range []string{"backup.arrows.zst", "backup.arrows"} {
		s.shardline("export", "-o", name)
		whole := must(os.ReadFile(filepath.Join(s.dir, name)))
		fresh := newSite(t, 1)
		if _, err := fresh.run(binary, "import", fresh.save("cut", string(whole[:len(whole)-4]))); err == nil || len(fresh.export(fresh.client, nil)) > 0 {
			t.Errorf("%s was imported although it was cut short", name)
		}
		fresh.shardline("import", fresh.save(name, string(whole)))
		fresh.wantPoints(fresh.export(fresh.client, nil), want)
	}
}

func TestExportOutlivesItsNodeAtOneSnapshot(t *testing.T) {
	s := newSite(t, 3)
	want := s.fill(8, 250_000) // more than sockets buffer
	for round, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		// A new client starts with its second node.
		c := must(client.New(client.Config{URLs: s.URLs()}))
		late := client.Points{Series: client.Series{Name: "noise", Labels: map[string]string{"turbine": "T7"}}, T: []int64{1800000000e9 + int64(round)}, V: []float64{1}}
		s.wantPoints(s.export(c, func() {
			s.check(s.Signal(1, signal))
			_, err := s.client.WriteBulk(t.Context(), []client.Points{late})
			s.check(err)
		}), want)
		want.add(late)
		if signal == syscall.SIGSTOP {
			s.check(s.Signal(1, syscall.SIGCONT))
			s.check(s.WaitReady(t.Context(), 1))
		}
	}
}

func TestClientWritesAndChartsPastEachPausedNode(t *testing.T) {
	s := newSite(t, 3)
	written := int64(0)
	for paused := range s.URLs() {
		s.check(s.Signal(paused, syscall.SIGSTOP))
		for range 6 {
			_, err := s.client.Write(t.Context(), []byte("m f=1"), client.WriteOptions{})
			s.check(err)
			answer, err := s.client.Chart(t.Context(), &client.ChartRequest{Scope: client.Scope{Selectors: []string{"f"}, Start: "now-1h", End: "now+1h"}})
			s.check(err)
			written++
			if answer.Lines[0].RawPoints != written {
				t.Fatalf("%d writes left %d points", written, answer.Lines[0].RawPoints)
			}
		}
		s.check(s.Signal(paused, syscall.SIGCONT))
		s.check(s.WaitReady(t.Context(), paused))
	}
}
