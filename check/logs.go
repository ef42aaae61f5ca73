package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/check/history"
)

const (
	// An excerpt begins logLead before its request. CI shows only so much of a test's output, so all are short.
	logLead                   = 5 * time.Second
	mostExcerpts, mostLogRows = 2, 80
	logRowBytes               = 220
)

// routine matches the lines that the load causes many times a second.
var routine = regexp.MustCompile(`msg="(administrative change|refused requests|slow query|slow request)`)

// logRow is a line of a node's log.
type logRow struct {
	at   time.Time
	text string
}

// logsAround returns what the nodes in dir logged around the first failed requests, in the order of time.
func logsAround(dir string, failed []*history.Op) string {
	paths, _ := filepath.Glob(filepath.Join(dir, "node-*.log")) // the pattern is sound
	if len(paths) == 0 {
		return ""
	}
	var out strings.Builder
	var shown time.Time
	for excerpts := 0; len(failed) > 0 && excerpts < mostExcerpts; failed = failed[1:] {
		call, end := time.Unix(0, failed[0].Call), time.Unix(0, failed[0].Return)
		if call.Before(shown) {
			continue
		}
		excerpts, shown = excerpts+1, end
		fmt.Fprintf(&out, "\nThe nodes' logs around op %d:\n", failed[0].ID)
		var rows []logRow
		for _, path := range paths {
			own, slow, err := readLog(path, call.Add(-logLead), end)
			if rows = append(rows, own...); err != nil {
				fmt.Fprintf(&out, "  %v\n", err)
			} else if slow > 0 {
				fmt.Fprintf(&out, "  %s logged %d slow requests\n", nodeOf(path), slow)
			}
		}
		slices.SortStableFunc(rows, func(a, b logRow) int { return a.at.Compare(b.at) })
		printRows(&out, rows, call)
	}
	return out.String()
}

// printRows leaves out the rows that are farthest from a request's start, if there are too many.
func printRows(out io.Writer, rows []logRow, call time.Time) {
	all := len(rows)
	for len(rows) > mostLogRows {
		if call.Sub(rows[0].at) > rows[len(rows)-1].at.Sub(call)/4 {
			rows = rows[1:]
		} else {
			rows = rows[:len(rows)-1]
		}
	}
	for _, row := range rows {
		fmt.Fprintf(out, "  %s %s\n", row.at.UTC().Format("15:04:05.000"), row.text)
	}
	if all > len(rows) {
		fmt.Fprintf(out, "  and %d more lines\n", all-len(rows))
	}
}

func nodeOf(path string) string { return strings.TrimSuffix(filepath.Base(path), ".log") }

// readLog returns the rows of a span of time that are not routine, and counts the slow requests.
func readLog(path string, from, to time.Time) (rows []logRow, slow int, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, 64<<20) // one may have all stacks
	for lines.Scan() {
		stamp, text, _ := strings.Cut(strings.TrimPrefix(lines.Text(), "time="), " ")
		at, err := time.Parse(time.RFC3339Nano, stamp)
		switch {
		case err != nil || at.Before(from) || at.After(to):
		case !routine.MatchString(text):
			rows = append(rows, logRow{at, nodeOf(path) + " " + text[:min(len(text), logRowBytes)]})
		case strings.Contains(text, `msg="slow `):
			slow++
		}
	}
	return rows, slow, lines.Err()
}
