package render

import (
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/client"
)

// States prints a table with a row for each span, or for each value of a window.
func States(w io.Writer, all []client.Timeline, zone *time.Location) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "series\ttime\tduration\tvalue")
	for _, s := range all {
		for k := range max(len(s.Start), len(s.T)) {
			if s.T != nil {
				fmt.Fprintf(table, "%s\t%s\t%v\t", s.Series, appendTime(nil, s.T[k], zone), s.Duration[k])
			} else {
				fmt.Fprintf(table, "%s\t%s\t%v\t", s.Series, appendTime(nil, s.Start[k], zone), time.Unix(0, s.End[k]).Sub(time.Unix(0, s.Start[k])))
			}
			if s.Type == client.Text {
				fmt.Fprintln(table, strconv.Quote(s.Text[k]))
			} else {
				fmt.Fprintln(table, s.V[k])
			}
		}
	}
	return table.Flush()
}
