package main

import (
	"errors"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/zones"
	"github.com/shardline/shardline/internal/tools/importer/parse"
)

// flatFlags ask for a plain table.
type flatFlags struct {
	Flat bool `env:"-" help:"Write a plain table, with a column for each label, for pandas, DuckDB or a spreadsheet. It is CSV, unless --format is arrow."`
}

// copyOptions returns nil for a format that the command prints itself. zone may be nil.
func (f flatFlags) copyOptions(format string, wide bool, zone *time.Location) (*client.CopyOptions, error) {
	formats, isFlat := map[string]client.Format{"json": client.JSON, "arrow": client.Arrow}, f.Flat || wide
	if isFlat {
		formats = map[string]client.Format{"table": client.FlatCSV, "csv": client.FlatCSV, "arrow": client.FlatArrow}
	}
	chosen, ok := formats[format]
	switch {
	case ok:
		return &client.CopyOptions{Format: chosen, Wide: wide, Zone: zoneName(zone)}, checkArrowOutput(format)
	case isFlat:
		return nil, errors.New("a plain table needs --format csv or arrow")
	}
	return nil, nil
}

// zoneName spells a zone for a node, which refuses a name that it does not know. An offset has more spellings as a flag.
func zoneName(zone *time.Location) string {
	_, isOffset := parse.Offset(zone.String())
	if _, err := zones.Parse(zone.String()); err != nil && isOffset {
		return time.Now().In(zone).Format("-07:00")
	}
	return zone.String()
}
