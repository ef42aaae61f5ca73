package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardline/shardline/internal/api/activity"
)

type topCommand struct {
	operatorFlags
	Sort string `env:"-" enum:"cost,refusals,writes,requests" default:"cost" help:"Order the clients by cost, refusals, writes or requests."`
	Rows uint16 `env:"-" short:"n" default:"20" help:"Show so many clients, and so many queries."`
	JSON bool   `name:"json" help:"Print everything as JSON."`
}

func (*topCommand) Help() string {
	return `A client is an address, with the X-Shardline-Client or X-Grafana-User that it sent. Its cost is the time that its queries took on the
cores and disks of all nodes.

Examples:

  shardline top --url https://a:8400
  watch shardline top --sort refusals`
}

func (c *topCommand) Run(ctx context.Context) error {
	node, err := c.connect(ctx)
	if err != nil {
		return err
	}
	top, err := node.Top(ctx)
	if err != nil {
		return err
	}
	activity.Sort(top.Clients, activity.Orders[c.Sort])
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(top)
	}
	return printTop(os.Stdout, top, int(c.Rows))
}

func printTop(out io.Writer, top *activity.Top, rows int) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, m := range top.Missing {
		fmt.Fprintf(w, "%s %s, so the requests that it took are left out.\n", m.Node, m.Why)
	}
	fmt.Fprintf(w, "Clients of %s in the last %d minutes:\n\n", quantity(top.Nodes, "node"), top.Window/time.Minute)
	fmt.Fprintln(w, "CLIENT\tCORES\tDISK\tREQUESTS\tREFUSED\tERRORS\tMEAN WAIT\tWRITTEN")
	row := func(name string, u activity.Usage) {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", name, rounded(u.Cores), rounded(u.Disk), humanize.Comma(u.Requests),
			humanize.Comma(u.Refused), humanize.Comma(u.Errors), rounded(time.Duration(int64(u.Waited)/max(1, u.Requests))), size(u.WrittenBytes))
	}
	others := top.Others
	for i, c := range top.Clients {
		if i < rows {
			row(printable(c.Name), c.Usage)
		} else {
			others.Add(c.Usage)
		}
	}
	if others != (activity.Usage{}) {
		row("(all others)", others)
	}
	fmt.Fprintf(w, "\nRunning queries: %s\n", humanize.Comma(top.RunningCount))
	for i, q := range top.Running[:min(len(top.Running), rows)] {
		if i == 0 {
			fmt.Fprintln(w, "\nAGE\tNODE\tCLIENT\tROUTE\tASKS FOR")
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", rounded(q.Age), q.Node, printable(q.Client), q.Route, printable(q.Asks))
	}
	return w.Flush()
}

func rounded(d time.Duration) time.Duration {
	if d >= time.Second {
		return d.Round(100 * time.Millisecond)
	}
	return d.Round(100 * time.Microsecond)
}

// printable keeps a client's text from steering the terminal, or breaking the table.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
