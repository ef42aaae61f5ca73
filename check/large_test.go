//go:build large

package main

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/rig"
	"github.com/shardline/shardline/check/verify"
	"github.com/shardline/shardline/internal/base/knownbug"
)

// These tests look for open bugs that need a large run, or show only now and then. One that fails because its bug did
// not show has not proved that the bug is gone.

// untilBroken runs the faults with one seed after another, until judge finds the bug in a run's record or its error.
func untilBroken(t *testing.T, seeds uint64, faults []string, judge func(*verify.Report, error) error) (broken error) {
	for seed := uint64(1); seed <= seeds && broken == nil; seed++ {
		run := localCmd{Fault: faults, Rounds: 1, Calm: 2 * time.Second, Seed: seed, Rate: 100}
		run.Options = rig.Options{
			Binary: binary, Dir: filepath.Join(t.TempDir(), "run"), Nodes: 5, Slice: time.Minute, Memory: 512, Direct: rig.IsOverload(faults[0]),
		}
		failed := run.record(t.Context())
		h, err := history.Read(run.path())
		must(t, err)
		report := verify.History(h, failed == nil)
		for rule := range report.Broken { // no bug that is looked for here breaks any other
			if !slices.Contains([]verify.Rule{verify.Service, verify.Crowded, verify.Excess, verify.Elections, verify.Unfinished}, rule) {
				t.Errorf("seed %d: %v", seed, breaches(report, rule))
			}
		}
		if broken = judge(report, failed); broken == nil && (failed != nil || !report.Passed()) {
			t.Errorf("seed %d failed in another way: %v\n%v", seed, failed, report)
		}
	}
	return broken
}

// breaches has a line for each case of some rules.
func breaches(report *verify.Report, rules ...verify.Rule) (err error) {
	for _, rule := range rules {
		for _, breach := range report.Broken[rule] {
			err = errors.Join(err, fmt.Errorf("%s: %s", rule, strings.ReplaceAll(breach, "\n", " ")))
		}
	}
	return err
}

// saying returns an error only if it has some words.
func saying(err error, words string) error {
	if err == nil || !strings.Contains(err.Error(), words) {
		return nil
	}
	return err
}

func TestLargeAKilledNodeStartsAgainAfterAFlood(t *testing.T) {
	knownbug.Expect(t, "k15_restarted_node_ends", untilBroken(t, 20, []string{"flood-and-kill"}, func(_ *verify.Report, failed error) error {
		return saying(failed, "ended by itself")
	}), `.*ended by itself.*`)
}

func TestLargeGrowthSettles(t *testing.T) {
	knownbug.Expect(t, "k20_k23_k27_shared_cores", untilBroken(t, 10, []string{"grow"}, func(r *verify.Report, failed error) error {
		return errors.Join(saying(failed, "did not settle"), breaches(r, verify.Service))
	}), `.*did not settle.*|`+string(verify.Service)+`.*`)
}

func TestLargeOverloadsHoldUpNoBystander(t *testing.T) {
	knownbug.Expect(t, "k24_k26_first_wave", untilBroken(t, 10, []string{"slow-readers", "write-flood"}, func(r *verify.Report, _ error) error {
		return breaches(r, verify.Crowded, verify.Excess)
	}), fmt.Sprintf(`((%s|%s): slow-readers: [^\n]*(\n|$))+`, verify.Crowded, verify.Excess))
}

func TestLargeOverloadsCauseNoElection(t *testing.T) {
	knownbug.Expect(t, "k20_k23_k27_shared_cores", untilBroken(t, 20, []string{"crowd", "slow-readers"}, func(r *verify.Report, _ error) error {
		return breaches(r, verify.Elections)
	}), string(verify.Elections)+`.*`)
}

func TestLargeSoakPasses(t *testing.T) {
	run := soakCmd{
		Binary: binary, Dir: filepath.Join(t.TempDir(), "soak"), Nodes: 5, Slice: 10 * time.Minute, For: 2 * time.Hour, Round: 4 * time.Minute, Rate: 40,
	}
	must(t, run.Run(t.Context()))
}

// benchFailures runs bench on nodes of its own, and returns an error if requests failed.
func benchFailures(t *testing.T, flags string) error {
	args := append([]string{"bench", "--no-retry", "--dir", t.TempDir()}, strings.Fields(flags)...)
	out, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput()
	t.Logf("%s", out)
	if err != nil && bytes.Contains(out, []byte("requests failed in the window")) {
		return errors.New("requests failed")
	}
	must(t, err)
	return nil
}

func TestLargeLongDashboardsAreAnswered(t *testing.T) {
	knownbug.Expect(t, "k31_k32_full_size", benchFailures(t, "--fleet mixed --history 90d --uniform --class 90dx200 --rate 70"), "requests failed")
}

func TestLargeSteadyIngestIsStored(t *testing.T) {
	broken := benchFailures(t, "--nodes 8 --node-flag=--memory=4GiB --fleet thin --history 0 --rate 0 --duration 10m")
	knownbug.Expect(t, "k31_k32_full_size", broken, "requests failed")
}
