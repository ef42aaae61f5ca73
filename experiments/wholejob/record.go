//go:build linux

package main

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/tools/bench"
)

// record is what one machine saw of a run, or of the loading.
type record struct {
	Job             Job
	Start           time.Time
	Index, Machines int
	Samples         []sample
	Charts          []loggedChart  `json:",omitempty"` // of a node
	Tallies         []*bench.Tally `json:",omitempty"` // of a generator
}

// loggedChart is a node's "slow query" line.
type loggedChart struct {
	Message  string        `json:"msg"`
	Ended    time.Time     `json:"time"`
	Took     time.Duration `json:"took"`
	Computed time.Duration `json:"computed_in"`
	Outcome  string        `json:"outcome"`
	Series   int           `json:"series"`
	Rounds   int           `json:"rounds"`
	Hedges   int           `json:"hedges"`
	Waits    chart.Waits   `json:"waits"`
	Longest  chart.Call    `json:"longest_call"`
}

func (c *loggedChart) began() time.Time { return c.Ended.Add(-c.Took) }

func readCharts(log string) (charts []loggedChart, err error) {
	file, err := os.Open(log)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, 1<<24)
	for lines.Scan() {
		var c loggedChart
		_ = json.Unmarshal(lines.Bytes(), &c) // other lines, and other releases, have other fields
		if c.Message == "slow query" {
			charts = append(charts, c)
		}
	}
	return charts, lines.Err()
}

func (m *Machine) recordFile(stage string) string {
	return filepath.Join(m.Out, fmt.Sprintf("%s-%d.json.gz", stage, m.Index))
}

func (m *Machine) save(stage string, r record) error {
	r.Job, r.Index, r.Machines = m.Job, m.Index, len(m.Machines)
	file, err := os.Create(m.recordFile(stage))
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

func readRecord(path string) (r record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return r, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(packed).Decode(&r)
	}
	if err != nil {
		return r, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// grew returns how much a counter rose between two times. It allows for a node that started again meanwhile.
func (r *record) grew(name string, from, to time.Time) (sum float64) {
	last, known := 0.0, false
	for _, s := range r.Samples {
		value, found := s.Values[name]
		if !found {
			continue
		}
		if at := s.At.Round(time.Second); known && at.After(from) && !at.After(to) {
			if value < last/2 {
				last = 0
			}
			sum += max(0, value-last)
		}
		last, known = value, true
	}
	return sum
}
