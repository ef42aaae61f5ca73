package main

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/series"
)

// startVictoria runs it with its defaults: one copy, no sync before an answer, and no token.
func (c *cluster) startVictoria(ctx context.Context) error {
	args := []string{*victoria, "-storageDataPath", filepath.Join(c.dir, "data"), "-httpListenAddr", c.addresses[0]}
	if *secure {
		args = append(args, "-tls", "-tlsCertFile", c.cert, "-tlsKeyFile", c.key)
	}
	if err := c.launch(ctx, args); err != nil {
		return err
	}
	time.Sleep(2 * time.Second)
	return c.call(ctx, "/health", nil, nil)
}

// checkVictoria allows for its times in milliseconds, and its values of 12 digits.
func (c *cluster) checkVictoria(ctx context.Context, s series.Series, t []int64, v []float64) error {
	name := s.Name
	if !remoteWrite() {
		name = series.Value(s.Device, "_measurement") + "_" + name
	}
	var stored struct {
		Timestamps []int64   `json:"timestamps"`
		Values     []float64 `json:"values"`
	}
	match := url.Values{"match[]": {fmt.Sprintf("%s{turbine=%q}", name, series.Value(s.Device, "turbine"))}}
	if err := c.call(ctx, "/api/v1/export?"+match.Encode(), nil, &stored); err != nil {
		return err
	}
	if !slices.EqualFunc(stored.Timestamps, t, func(got, sent int64) bool { return got == sent/1e6 }) ||
		!slices.EqualFunc(stored.Values, v, func(got, sent float64) bool { return math.Abs(got-sent) <= 1e-11*math.Abs(sent) }) {
		return fmt.Errorf("%s is wrong", s)
	}
	return nil
}
