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

func TestMain(m *testing.M) { localtest.Main(m, &binary) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute")
	}
	dir, err := os.MkdirTemp("", "shardline-history")
	must(t, err)
	run := localCmd{
		Options: rig.Options{Binary: binary, Dir: filepath.Join(dir, "run"), Nodes: 4, Memory: 512, Slice: time.Minute, TLS: true},
		Rounds:  1, Calm: 500 * time.Millisecond, Seed: 1, Rate: 40,
	}
	run.Fault = slices.DeleteFunc([]string{
		"kill", "pause", "cut-off", "old-disk", "damaged-slices", "kill-all", "retention", "empty-disk", "old-majority", "torn-log", "import", "join",
	}, func(name string) bool { return !slices.Contains(run.Faults(), name) })
	if err := run.record(t.Context()); err != nil {
		t.Error(err)
	}
	h, err := history.Read(run.path())
	must(t, err)
	report := verify.History(h, true)
	t.Log("\n", report)
	for _, evidence := range []string{
		"deletes", "snapshots put in order with deletes",
		"points acknowledged", "conflicts", "replays", "seals", "fresh snapshots put in order", "exports compared",
		"charts compared, lttb", "charts compared, lttb-time", "charts compared, m4", "bodies compared after 15 s or more",
		"remote writes", "reads in InfluxQL", "look-ups compared", "gaps compared", "aggregates compared", "neighbours compared",
		"patched lines compared, lttb-time", "patched lines compared, m4",
	} {
		if report.Checked[evidence] == 0 {
			t.Errorf("the run has no %s", evidence)
		}
	}
	if !report.Passed() || t.Failed() {
		t.Fatalf("the record and the nodes' logs are kept in %s", run.Dir)
	}
	must(t, os.RemoveAll(dir))
}
