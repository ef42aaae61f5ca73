package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/rig"
	"github.com/shardline/shardline/check/verify"
	"github.com/shardline/shardline/internal/node/local/localtest"
)

var binary string

func TestMain(m *testing.M) { localtest.Main(m, &binary, "checked") }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	run := localCmd{Options: rig.Options{Nodes: 4, Slice: time.Minute}, Calm: 500 * time.Millisecond, Rate: 40, Rules: true}
	run.Fault = []string{
		"kill", "pause", "cut-off", "old-disk", "damaged-slices", "kill-all", "retention", "empty-disk", "old-majority", "torn-log", "import", "refusals", "join",
		"deadlock-and-stop", "raft-deadlock",
	}
	wantKept(t, run,
		"deletes", "refused deletes", "snapshots put in order with deletes",
		"points acknowledged", "conflicts", "replays", "seals", "fresh snapshots put in order", "exports compared",
		"charts compared, lttb", "charts compared, lttb-time", "charts compared, m4", "bodies compared after 15 s or more",
		"remote writes", "reads in InfluxQL", "look-ups compared", "gaps compared", "aggregates compared", "neighbours compared", "derived charts compared",
		"patched lines compared, lttb-time", "patched lines compared, m4",
		"charts compared, lttb-time on the grid", "charts compared, m4 on the grid",
		"patched lines compared, lttb-time on the grid", "patched lines compared, m4 on the grid",
		"late points under rules", "deletes under rules", "statistics compared", "statistics compared, of statistics", "starts and ends of episodes compared")
}

func TestPromisesHoldForDevicesOfManyFields(t *testing.T) {
	run := localCmd{Options: rig.Options{Nodes: 4, Slice: time.Minute}, Calm: 500 * time.Millisecond, Rate: 5, RowRate: 15}
	run.Fault = []string{"kill", "old-disk", "kill-all"}
	wantKept(t, run, "writes of many fields", "points deleted, of many fields")
}

func TestServiceReturnsWithoutOneMachine(t *testing.T) {
	run := localCmd{Options: rig.Options{Nodes: 5, Voters: 2, Slice: time.Minute}, Calm: 500 * time.Millisecond, Rate: 20}
	run.Fault = []string{"power-cut", "old-disk-in-power-cut"}
	wantKept(t, run, "points acknowledged", "deletes", "requests that failed", "charts compared, lttb", "look-ups within a scope", history.Revoked)
}

func TestPromisesHoldForLongSeries(t *testing.T) {
	run := localCmd{Options: rig.Options{Nodes: 4, Slice: 24 * time.Hour, Long: true}, Calm: 6 * time.Second, Rate: 5}
	run.Fault = []string{"tokens", "truncated-slices", "backup"}
	wantKept(t, run, "long series: writes", "long series: charts, lttb", "long series: charts, lttb-time", "long series: exports",
		"long series: charts, lttb-time on the grid")
}

// wantKept requires that a run breaks no rule, and has some of each kind of evidence.
func wantKept(t *testing.T, run localCmd, evidence ...string) {
	if testing.Short() {
		t.Skip("takes a minute")
	}
	dir, err := os.MkdirTemp("", "shardline-history")
	must(t, err)
	run.Binary, run.Dir, run.Memory, run.TLS, run.Rounds, run.Seed = binary, filepath.Join(dir, "run"), 512, true, 1, 1
	run.Fault = slices.DeleteFunc(run.Fault, func(name string) bool { return !slices.Contains(run.Faults(), name) })
	if err := run.record(t.Context()); err != nil {
		t.Error(err)
	}
	h, err := history.Read(run.path())
	must(t, err)
	report := verify.History(h, true)
	t.Log("\n", report, logsAround(run.Dir, report.Failed))
	for _, kind := range evidence {
		if report.Checked[kind] == 0 {
			t.Errorf("the run has no %s", kind)
		}
	}
	if !report.Passed() || t.Failed() {
		t.Fatalf("the record and the nodes' logs are kept in %s", run.Dir)
	}
	must(t, os.RemoveAll(dir))
}
