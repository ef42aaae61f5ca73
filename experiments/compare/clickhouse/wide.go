package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// sizeWideTable prints the bytes of one device's history in a table with a column for each field, by each codec.
func (c *command) sizeWideTable(ctx context.Context) error {
	f, err := fleet.New(c.Fleet, 1, bench.DefaultOptions().Seed)
	if err != nil {
		return err
	}
	rows, err := wideRows(f, c.first(), rig.End.UnixNano())
	if err != nil {
		return err
	}
	e, err := startEngine(ctx, filepath.Join(c.Dir, "clickhouse"))
	if err != nil {
		return err
	}
	defer e.Close()
	path := filepath.Join(e.dir, "wide-rows")
	if err := os.WriteFile(path, rows, 0o644); err != nil {
		return err
	}
	for _, codec := range []string{"ALP", "Delta", "Gorilla"} {
		var columns strings.Builder
		for i := range f.Fields() {
			fmt.Fprintf(&columns, ", v%d Float64 CODEC(%s, ZSTD(1))", i, codec)
		}
		for _, statement := range []string{
			"CREATE OR REPLACE TABLE wide (ts DateTime64(9, 'UTC') CODEC(Delta, ZSTD(1))" + columns.String() + ") ENGINE = MergeTree ORDER BY ts",
			fmt.Sprintf("INSERT INTO wide SELECT * FROM file(%s, RowBinary)", quote(path)),
			"OPTIMIZE TABLE wide FINAL",
		} {
			if _, err := e.run("TSV", statement); err != nil {
				return err
			}
		}
		var lines, bytes float64
		if err := e.scan("SELECT sum(rows), sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'wide'", &lines, &bytes); err != nil {
			return err
		}
		fmt.Printf("%s: %.3f bytes a point, in %.0f rows\n", codec, bytes/lines/float64(f.Fields()), lines)
	}
	return os.Remove(path)
}

// wideRows returns the first device's lines in the RowBinary format.
func wideRows(f *fleet.Fleet, start, end int64) (rows []byte, _ error) {
	times, _ := f.Append(nil, nil, 0, start, end)
	columns := make([][]float64, f.Fields())
	for i := range columns {
		var own []int64
		if own, columns[i] = f.Append(nil, nil, i, start, end); !slices.Equal(own, times) {
			return nil, fmt.Errorf("the fields of %s do not share their times, as those of lines do", f.Name())
		}
	}
	for k, t := range times {
		rows = binary.LittleEndian.AppendUint64(rows, uint64(t))
		for _, column := range columns {
			rows = binary.LittleEndian.AppendUint64(rows, math.Float64bits(column[k]))
		}
	}
	return rows, nil
}
