package rig

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/api/arrowio"
)

// The imported table has a row each millisecond. Column c of row r holds cellOf(c, r).
const (
	tableColumns, tableRows = 8, 250_000
	tableEpochMillis        = 1_600_000_000_000
)

func cellOf(column, row int) float64 { return float64((row*(7+column))%1009) / 8 }

// importAndExport kills a node during `shardline import`, and again during `shardline export`. Both have every
// node's address, the victim's first. Both must succeed, and the export must equal the table.
func (s *strike) importAndExport() error {
	name := fmt.Sprintf("table-%d", s.From)
	path, selector := filepath.Join(s.opts.Dir, name+".csv"), fmt.Sprintf("{_measurement=%q}", name)
	if err := writeTable(path); err != nil {
		return err
	}
	var urls []string
	for _, i := range slices.Concat(s.Nodes, s.spared) {
		urls = append(urls, "--url", s.nodes[i].url)
	}
	imported := make(chan error, 1)
	go func() { imported <- s.command(s.ctx, append([]string{"import", path}, urls...)...) }()
	for len(imported) == 0 { // until the first points are stored
		if out, _ := s.shardline(s.ctx, append([]string{"series", selector}, urls...)...).Output(); strings.Contains(string(out), name) {
			break
		}
	}
	s.kill(s.Nodes...)
	if err := errors.Join(<-imported, os.Remove(path), s.start(s.Nodes...), s.await(s.ctx, s.Nodes...)); err != nil {
		return err
	}

	export := s.shardline(s.ctx, append([]string{"export", "--format", "arrow", selector}, urls...)...)
	var messages strings.Builder
	export.Stderr = &messages
	pipe, err := export.StdoutPipe()
	if err == nil {
		err = export.Start()
	}
	if err != nil {
		return err
	}
	stream := bufio.NewReader(pipe)
	_, _ = stream.Peek(1) // compareTable meets any error again
	s.kill(s.Nodes...)
	err = compareTable(stream)
	_, _ = io.Copy(io.Discard, stream)
	if err := errors.Join(err, export.Wait()); err != nil {
		return fmt.Errorf("export: %w: %s", err, &messages)
	}
	return s.start(s.Nodes...)
}

func writeTable(path string) error {
	table := []byte("time")
	for column := range tableColumns {
		table = fmt.Appendf(table, ",c%d", column)
	}
	for row := range tableRows {
		table = strconv.AppendInt(append(table, '\n'), tableEpochMillis+int64(row), 10)
		for column := range tableColumns {
			table = strconv.AppendFloat(append(table, ','), cellOf(column, row), 'f', -1, 64)
		}
	}
	return os.WriteFile(path, append(table, '\n'), 0o600)
}

func compareTable(stream io.Reader) error {
	in, err := arrowio.NewReader(stream)
	if err != nil {
		return err
	}
	for cells := 0; ; {
		piece, err := in.Next()
		if errors.Is(err, io.EOF) && cells == tableColumns*tableRows {
			return nil
		} else if err != nil {
			return fmt.Errorf("after %d points: %w", cells, err)
		}
		for i, t := range piece.T {
			column, row := cells/tableRows, cells%tableRows
			if piece.Series.Name != "c"+strconv.Itoa(column) || t != (tableEpochMillis+int64(row))*1e6 || piece.V[i] != cellOf(column, row) {
				return fmt.Errorf("point %d is %s, %d, %v", cells, piece.Series.Name, t, piece.V[i])
			}
			cells++
		}
	}
}
