package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/replication/control"
)

const maxProblemsShown = 20

type statusCommand struct {
	operatorFlags
	ListGroups bool `help:"List the groups too."`
	JSON       bool `name:"json" help:"Print everything as JSON."`
}

func (*statusCommand) Help() string {
	return `Exits with 1 if a node is silent, a group has no leader, or anything is short of copies, or has too many in
one failure domain. It also does while a restore or a rename is unfinished.

Example:

  shardline status --url https://a:8400`
}

func (c *statusCommand) Run(ctx context.Context) error {
	node, err := c.connect(ctx)
	if err != nil {
		return err
	}
	s, err := node.Status(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(s)
	} else {
		err = c.print(os.Stdout, s)
	}
	if err == nil && len(s.Problems) > 0 {
		return fmt.Errorf("problems found: %d", len(s.Problems))
	}
	return err
}

func (c *statusCommand) print(out io.Writer, s *admin.Status) error {
	var total admin.GroupStatus
	for _, g := range s.Replicas {
		total.Series += g.Series
		total.HeadPoints += g.HeadPoints
		total.SealedPoints += g.SealedPoints
		total.Files += g.Files
		total.FileBytes += g.FileBytes
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Cluster %s: %d nodes, %d groups, slices of %s\n", s.ClusterID, len(s.Nodes), s.Groups, longDuration(s.Slice))
	fmt.Fprintf(w, "%s series, %s unsealed points, %s points in %s files of %s a copy\n\n", humanize.Comma(total.Series),
		humanize.Comma(total.HeadPoints), humanize.Comma(total.SealedPoints), humanize.Comma(total.Files), humanize.IBytes(uint64(total.FileBytes)))
	fmt.Fprintln(w, "NODE\tHTTP\tDOMAIN\tSTATE\tREPLICAS\tLEADS\tLAG\tSLICES")
	for _, n := range s.Nodes {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%d\t%s\n", n.Name, n.HTTP, n.Domain, n.State, n.Replicas, n.Leads, n.Lag, humanize.IBytes(uint64(n.Bytes)))
	}
	if c.ListGroups {
		fmt.Fprintln(w, "\nGROUP\tLEADER\tREPLICAS\tLEAVING\tSERIES\tFILES")
		for _, g := range s.Replicas {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\n", g.Name, cmp.Or(g.Leader, "-"),
				strings.Join(g.Replicas, ","), cmp.Or(strings.Join(g.Leaving, ","), "-"), g.Series, g.Files)
		}
	}
	fmt.Fprintln(w)
	if v := &s.ClusterVersion; v.Held || v.Newest > v.InUse {
		fmt.Fprintln(w, describeVersion(v))
	}
	noteUnconfirmed(w, s.Retention)
	describeOffload(w, s.Offload)
	describeStandby(w, s.Standby)
	if !s.CertificateExpires.IsZero() {
		fmt.Fprintln(w, "This node's certificate expires on", s.CertificateExpires.Format(time.DateOnly)+".")
	}
	if s.WantedGroups > s.Groups {
		fmt.Fprintf(w, "The groups are splitting, until there are %d.\n", s.WantedGroups)
	}
	if s.Placement != (admin.Placement{}) {
		fmt.Fprintln(w, describePlacement(&s.Placement))
	}
	if s.UnsummedFiles > 0 {
		fmt.Fprintf(w, "Files still to be summed up for quicker charts on the grid: %d\n", s.UnsummedFiles)
	}
	if s.UnfinishedBytes > 0 {
		fmt.Fprintf(w, "Files still to be rewritten for quicker long charts: %s\n", humanize.IBytes(uint64(s.UnfinishedBytes)))
	}
	for _, n := range s.Nodes {
		if n.Awaited {
			fmt.Fprintf(w, "The slices of %s wait up to %s for it. To rebuild them now: shardline admin drain %s\n", n.Name, longDuration(control.AwaitFor), n.Name)
		}
	}
	if s.Moving > 0 {
		fmt.Fprintf(w, "Replicas and files on the move: %d\n", s.Moving)
	}
	if len(s.Problems) == 0 {
		fmt.Fprintln(w, "Everything has all its copies.")
	}
	for i, p := range s.Problems {
		if i == maxProblemsShown {
			fmt.Fprintln(w, "! more are in --json")
			break
		}
		fmt.Fprintln(w, "!", p)
	}
	return w.Flush()
}
