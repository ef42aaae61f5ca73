package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/tools/fleet"
)

// tableFor has the codec that makes the fleet's values smallest, of ALP, Delta, Gorilla, FPC and none.
func tableFor(f *fleet.Fleet) string {
	codec := "ALP"
	if f.Name() == "mixed" {
		codec = "Delta"
	}
	return `CREATE OR REPLACE TABLE points (
	series UInt16 CODEC(ZSTD(1)),
	ts DateTime64(9, 'UTC') CODEC(Delta, ZSTD(1)),
	value Float64 CODEC(` + codec + `, ZSTD(1))
) ENGINE = MergeTree ORDER BY (series, ts) SETTINGS old_parts_lifetime = 0`
}

// load fills the table with the fleet's points in [start, end) and merges it, unless an earlier run did.
func (e *engine) load(f *fleet.Fleet, start, end int64) error {
	marker, contents := filepath.Join(e.dir, "loaded"), fmt.Sprintln(tableFor(f), f.Name(), f.Len(), start, end)
	if loaded, err := os.ReadFile(marker); err == nil && string(loaded) == contents {
		return e.verify(f, start, end)
	}
	if err := os.RemoveAll(marker); err != nil {
		return err
	}
	if _, err := e.run("TSV", tableFor(f)); err != nil {
		return err
	}
	staging := filepath.Join(e.dir, "staging")
	if err := os.MkdirAll(staging, 0o755); err != nil {
		return err
	}
	var files [parallel]rowFile
	var cpu float64
	for first := 0; first < f.Len(); first += parallel {
		var writers errgroup.Group
		var inserts []string
		for i := first; i < min(first+parallel, f.Len()); i++ {
			path := filepath.Join(staging, fmt.Sprint(i-first))
			writers.Go(func() error { return files[i-first].write(path, f, i, start, end) })
			inserts = append(inserts, fmt.Sprintf("INSERT INTO points SELECT * FROM "+
				"file(%s, RowBinary, 'series UInt16, ts DateTime64(9), value Float64')", quote(path)))
		}
		if err := writers.Wait(); err != nil {
			return err
		}
		inserted, err := e.run("TSV", inserts...)
		if err != nil {
			return err
		}
		cpu += inserted.CPU
	}
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	merged, err := e.run("TSV", "OPTIMIZE TABLE points FINAL")
	if err != nil {
		return err
	}
	fmt.Printf("ClickHouse loaded one copy in %.0f CPU-seconds, and merged it into one part in %.0f more.\n", cpu, merged.CPU)
	if err := e.verify(f, start, end); err != nil {
		return err
	}
	return os.WriteFile(marker, []byte(contents), 0o644)
}

// verify holds the table's last series to the generator, bit for bit.
func (e *engine) verify(f *fleet.Fleet, start, end int64) error {
	var got, want uint64
	t, v := f.Append(nil, nil, f.Len()-1, start, end)
	for i := range t {
		want += uint64(t[i]) ^ math.Float64bits(v[i])
	}
	err := e.scan(fmt.Sprintf("SELECT sum(bitXor(reinterpretAsUInt64(ts), reinterpretAsUInt64(value))) FROM points WHERE series = %d", f.Len()-1), &got)
	if err == nil && got != want {
		return fmt.Errorf("the checksum of ClickHouse's last series is %d, want %d", got, want)
	}
	return err
}

func quote(text string) string { return fmt.Sprintf("unhex('%x')", text) }

// rowFile holds the buffers for writing one series in the RowBinary format.
type rowFile struct {
	t    []int64
	v    []float64
	rows []byte
}

func (r *rowFile) write(path string, f *fleet.Fleet, series int, start, end int64) error {
	r.t, r.v = f.Append(r.t[:0], r.v[:0], series, start, end)
	r.rows = r.rows[:0]
	for i, t := range r.t {
		r.rows = binary.LittleEndian.AppendUint16(r.rows, uint16(series))
		r.rows = binary.LittleEndian.AppendUint64(r.rows, uint64(t))
		r.rows = binary.LittleEndian.AppendUint64(r.rows, math.Float64bits(r.v[i]))
	}
	return os.WriteFile(path, r.rows, 0o644)
}
