package main

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

// backfill counts until the points are sealed, and the nodes have been nearly idle for 3 s.
func backfill(ctx context.Context, c *cluster) error {
	scheme, _, _ := strings.Cut(c.url, "//")
	began, before := time.Now(), c.cpu()
	out, err := exec.CommandContext(ctx, *binary, "bench", "--url", scheme+"//"+strings.Join(c.addresses[:*nodes], ","+scheme+"//"), "--token", sharedToken,
		"--fleet", *kind, fmt.Sprint("--seed=", *seed), fmt.Sprint("--devices=", *devices), fmt.Sprintf("--history=%.0fs", history.Seconds()),
		"--lines", *order, "--workers=16", "--load-only").CombinedOutput()
	if err != nil {
		return fmt.Errorf("bench: %w: %s", err, out)
	}
	took := time.Since(began)
	if err := c.call(ctx, "/api/v1/admin/seal", nil, nil); err != nil {
		return err
	}
	for last := before; c.cpu()-last > 300*time.Millisecond; time.Sleep(3 * time.Second) {
		last = c.cpu()
	}
	var counted struct {
		Series []struct {
			Count [1]int64 `json:"count"`
		} `json:"series"`
	}
	cpu := c.cpu() - before
	all := map[string]any{"series": []string{`{_measurement=~".+"}`}, "by": []string{}, "functions": []string{"count"}}
	if err := c.call(ctx, "/api/v1/aggregate", all, &counted); err != nil {
		return err
	}
	var points int64
	for _, name := range counted.Series {
		points += name.Count[0]
	}
	fmt.Printf("%s backfill of %d points in %.1f s: %d ns a point; all wrote %d MB\n", *kind, points, took.Seconds(), int64(cpu)/points, c.written()/1e6)
	return nil
}
