package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// backfill counts until the points are sealed, and the nodes have been nearly idle for 3 s.
func backfill(ctx context.Context, c *cluster, turbines *fleet.Fleet) error {
	scheme, _, _ := strings.Cut(c.url, "//")
	began, before := time.Now(), c.cpu()
	disk := c.watchDisk()
	end, reportFile := began.Truncate(time.Second), filepath.Join(c.dir, "report.json")
	out, err := exec.CommandContext(ctx, *binary, "bench", "--url", scheme+"//"+strings.Join(c.addresses[:*nodes], ","+scheme+"//"), "--token", sharedToken,
		"--fleet", *kind, fmt.Sprint("--seed=", *seed), fmt.Sprint("--devices=", *devices), fmt.Sprintf("--history=%.0fs", history.Seconds()),
		"--end", end.Format(time.RFC3339), "--lines", *order, "--workers=16", "--load-only", "--no-seal", "--report", reportFile).CombinedOutput()
	if err != nil {
		return fmt.Errorf("bench: %w: %s", err, out)
	}
	took := time.Since(began)
	if err := c.seal(ctx); err != nil {
		return err
	}
	for last := before; c.cpu()-last > 300*time.Millisecond; time.Sleep(3 * time.Second) {
		last = c.cpu()
	}
	var report bench.Report
	text, err := os.ReadFile(reportFile)
	if err := errors.Join(err, json.Unmarshal(text, &report)); err != nil {
		return err
	}
	points := report.Windows[0].Points
	fmt.Printf("%s backfill of %d points in %.1f s: %d ns a point; all wrote %d MB\n", *kind, points, took.Seconds(), int64(c.cpu()-before)/points, c.written()/1e6)
	disk.report(c, points)
	for i := range checkedSeries {
		number := i%turbines.Devices()*turbines.Fields() + i%turbines.Fields()
		if err := c.check(ctx, turbines, number, end.Add(-*history).UnixNano(), end.UnixNano()); err != nil {
			return err
		}
	}
	return nil
}
