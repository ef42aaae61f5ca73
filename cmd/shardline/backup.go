package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
)

// storeFlags say how the nodes reach a store of backups.
type storeFlags struct {
	operatorFlags
	S3Endpoint   string   `name:"s3-endpoint" env:"SHARDLINE_S3_ENDPOINT" placeholder:"URL" help:"An S3-compatible server (default: $AWS_ENDPOINT_URL, or else Amazon's)."`
	S3Region     string   `name:"s3-region" env:"SHARDLINE_S3_REGION" help:"The bucket's region (default: $AWS_REGION, or else the server is asked)."`
	S3Addressing string   `name:"s3-addressing" env:"SHARDLINE_S3_ADDRESSING" placeholder:"STYLE" help:"Name the bucket in the 'path', or in a 'virtual' host (default: virtual only for Amazon, Google and Alibaba)."`
	BusyRate     byteSize `default:"32MiB" placeholder:"SIZE" help:"What a node may move in a second while it serves queries. An idle node has no limit."`
}

// act runs an action and shows its progress. It prints the result's notes.
func (f *storeFlags) act(ctx context.Context, store string, req backups.Request) (*backups.Result, error) {
	node, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	req.Store = backups.Location{URL: store, Endpoint: f.S3Endpoint, Region: f.S3Region, Addressing: f.S3Addressing}.WithEnvironment(os.Getenv)
	req.BusyRate = int64(f.BusyRate)
	var bar transferBar
	told := time.Now()
	result, err := node.Backups(ctx, req, f.urls(), func(p backups.Progress) {
		bar.show(p.Phase, p.Done, p.Total)
		if time.Since(told) < 2*time.Second {
			return
		}
		if p.Trouble != "" {
			told = time.Now()
			bar.clear()
			fmt.Fprintf(os.Stderr, "trying the store again: %s\n", p.Trouble)
		} else if p.Total == 0 || !term.IsTerminal(int(os.Stderr.Fd())) {
			told = time.Now()
			fmt.Fprintf(os.Stderr, "%s: %s of %s\n", p.Phase, size(p.Done), size(p.Total))
		}
	})
	bar.clear()
	if err != nil {
		return nil, err
	}
	for _, note := range result.Notes {
		fmt.Println(note)
	}
	return result, nil
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

func moved(r *backups.Result, since time.Time) string {
	took := time.Since(since)
	return fmt.Sprintf("%s of %s in %s (%s/s)", quantity(r.Files, "file"), size(r.Bytes), took.Round(10*time.Millisecond), size(int64(float64(r.Bytes)/took.Seconds())))
}

// problemsOf prints a result's problems, and fails if it has any.
func problemsOf(r *backups.Result, outcome string) error {
	if r.ProblemCount == 0 {
		return nil
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(os.Stderr, problem)
	}
	return fmt.Errorf("%s with backup %s: %s", quantity(r.ProblemCount, "problem"), r.Backups[0].ID, outcome)
}

type backupCommand struct {
	To string `aliases:"from" required:"" placeholder:"DEST" help:"The store: file:///DIR, which all nodes must share, or s3://BUCKET/PREFIX."`
	storeFlags
	Create backupCreateCommand `cmd:"" default:"withargs" help:"Add a backup. This is the default."`
	List   backupListCommand   `cmd:"" help:"List the whole backups."`
	Verify backupVerifyCommand `cmd:"" help:"Read all of a backup, and name what is missing or damaged."`
	Prune  backupPruneCommand  `cmd:"" help:"Drop old backups, and delete the files that only they need."`
}

func (*backupCommand) Help() string {
	return `A backup adds only the files that the store lacks, so one that was cut short goes on when it is run again.
S3 credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, here or else on the node.

Examples:

  shardline backup --to file:///mnt/backups
  shardline backup --to s3://backups/shardline --s3-endpoint https://s3.example:9000
  shardline backup list --to file:///mnt/backups
  shardline backup prune --to file:///mnt/backups --keep 7 --yes`
}

type backupCreateCommand struct {
	Recheck  bool `env:"-" help:"Read all the files that the store has already, and not only those that are due. Replace any that is damaged."`
	TakeOver bool `env:"-" help:"Become the store's owner, in place of a copy of this cluster, which then loses it. Also for a cluster or store that was put back to an earlier state."`
}

func (c *backupCreateCommand) Run(ctx context.Context, parent *backupCommand) error {
	began := time.Now()
	result, err := parent.act(ctx, parent.To, backups.Request{Action: backups.Create, Recheck: c.Recheck, TakeOver: c.TakeOver})
	if err != nil {
		return err
	}
	b := result.Backups[0]
	fmt.Printf("Backup %s is whole: %s series in %s. Uploaded %s.\n", b.ID, humanize.Comma(b.Series), size(b.Bytes), moved(result, began))
	return nil
}

type backupListCommand struct{}

func (*backupListCommand) Run(ctx context.Context, parent *backupCommand) error {
	result, err := parent.act(ctx, parent.To, backups.Request{Action: backups.List})
	if err != nil {
		return err
	}
	return printBackups(result.Backups)
}

func printBackups(all []backups.Summary) error {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "BACKUP\tTAKEN\tCLUSTER\tGROUPS\tSLICE\tSERIES\tFILES\tSIZE")
	for _, b := range all {
		if b.Damage != "" {
			fmt.Fprintf(w, "%s\t%s\n", b.ID, b.Damage)
			continue
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\t%d\t%d\t%s\n", b.ID, b.Taken.Format(time.RFC3339), b.Cluster, b.Groups, longDuration(b.Slice), b.Series, b.Files, size(b.Bytes))
	}
	return w.Flush()
}

type backupVerifyCommand struct {
	Backup string `env:"-" placeholder:"ID" help:"Which backup (default: this cluster's newest)."`
}

func (c *backupVerifyCommand) Run(ctx context.Context, parent *backupCommand) error {
	began := time.Now()
	result, err := parent.act(ctx, parent.To, backups.Request{Action: backups.Verify, Backup: c.Backup})
	if err == nil {
		err = problemsOf(result, "`shardline backup --recheck` replaces the files that the cluster still has")
	}
	if err == nil {
		fmt.Printf("Backup %s is sound. Read %s.\n", result.Backups[0].ID, moved(result, began))
	}
	return err
}

type backupPruneCommand struct {
	Keep       uint16       `env:"-" placeholder:"N" help:"Keep so many of this cluster's newest backups."`
	KeepWithin longDuration `env:"-" placeholder:"DURATION" help:"Keep those that are at most this much older than this cluster's newest."`
	Backup     string       `env:"-" placeholder:"ID" help:"Drop just this backup, which may be another cluster's."`
	Unlisted   bool         `env:"-" help:"Also drop any backup of release 0.5.0 or earlier that 'list' does not show. No file from before the upgrade is deleted until one prune has had this."`
	Yes        bool         `env:"-" help:"Go ahead. Without this, it only says what would go."`
}

func (c *backupPruneCommand) Run(ctx context.Context, parent *backupCommand) error {
	result, err := parent.act(ctx, parent.To, backups.Request{
		Action: backups.Prune, Keep: int(c.Keep), KeepWithin: time.Duration(c.KeepWithin), Backup: c.Backup, Unlisted: c.Unlisted, DryRun: chart.DryRun(!c.Yes),
	})
	if err == nil && len(result.Backups) > 0 {
		err = printBackups(result.Backups)
	}
	if err != nil {
		return err
	}
	backups, files := quantity(len(result.Backups), "backup"), quantity(result.Files, "file")
	space := "of " + size(result.Bytes)
	if result.HiddenBytes > 0 {
		space = fmt.Sprintf("without freeing space: the bucket keeps their %s as old versions, until a lifecycle rule expires those", size(result.HiddenBytes))
	}
	if !c.Yes {
		fmt.Printf("This would drop %s, and delete %s %s.\n", backups, files, space)
		return errors.New("nothing was changed: add --yes to go ahead")
	}
	fmt.Printf("Dropped %s, and deleted %s %s.\n", backups, files, space)
	return nil
}
