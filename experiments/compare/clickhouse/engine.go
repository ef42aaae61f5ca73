package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/tools/bench"
)

const (
	chdbPackage = "chdb@3.4.0"
	parallel    = 16 // queries that ClickHouse runs at a time
)

//go:embed engine.mjs
var engineScript []byte

// engine is ClickHouse, embedded in a Node.js process.
type engine struct {
	dir     string
	process *exec.Cmd
	in      io.WriteCloser
	out     *json.Decoder
}

// outcome is what a set of queries took, as measured inside the engine's process.
type outcome struct {
	Wall, CPU float64 // seconds
	Bytes     int64
	Text      string // the answers, if the format was TSV
	Error     string
}

// startEngine installs chdb in dir if need be, and opens the database there.
func startEngine(ctx context.Context, dir string) (*engine, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, "node_modules", "chdb")); err != nil {
		install := exec.CommandContext(ctx, "npm", "install", "--prefix", dir, "--ignore-scripts", chdbPackage)
		if output, err := install.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("npm install %s: %w\n%s", chdbPackage, err, output)
		}
	}
	script := filepath.Join(dir, "engine.mjs")
	if err := os.WriteFile(script, engineScript, 0o644); err != nil {
		return nil, err
	}
	process := exec.CommandContext(ctx, "node", script, filepath.Join(dir, "data"), strconv.Itoa(parallel))
	process.Env = append(os.Environ(), "UV_THREADPOOL_SIZE="+strconv.Itoa(parallel))
	process.Stderr = os.Stderr
	in, inErr := process.StdinPipe()
	out, outErr := process.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	return &engine{dir: dir, process: process, in: in, out: json.NewDecoder(out)}, process.Start()
}

func (e *engine) run(format string, queries ...string) (outcome, error) {
	var o outcome
	if err := json.NewEncoder(e.in).Encode(map[string]any{"queries": queries, "format": format}); err != nil {
		return o, fmt.Errorf("write to ClickHouse: %w", err)
	}
	if err := e.out.Decode(&o); err != nil {
		return o, fmt.Errorf("read from ClickHouse: %w", err)
	}
	if o.Error != "" {
		return o, errors.New(o.Error)
	}
	return o, nil
}

// scan runs a query that returns one row.
func (e *engine) scan(query string, columns ...any) error {
	o, err := e.run("TSV", query)
	if err == nil {
		_, err = fmt.Sscan(o.Text, columns...)
	}
	return err
}

// chill restarts the engine, to empty its caches, and drops its data from the page cache.
func (e *engine) chill(ctx context.Context) error {
	if err := e.Close(); err != nil {
		return err
	}
	fresh, err := startEngine(ctx, e.dir)
	if err != nil {
		return err
	}
	*e = *fresh
	if _, err := e.run("TSV", slices.Repeat([]string{"SELECT count() FROM points"}, parallel)...); err != nil {
		return err
	}
	return bench.Evict(filepath.Join(e.dir, "data"))
}

func (e *engine) reads() (bench.DiskReads, error) { return bench.ReadsOf(e.dir, e.process.Process.Pid) }

func (e *engine) Close() error { return errors.Join(e.in.Close(), e.process.Wait()) }
