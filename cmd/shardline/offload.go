package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
)

type offloadCommand struct {
	To           string         `env:"-" placeholder:"DEST" help:"file:///DIR or s3://BUCKET/PREFIX, which every node must see. For S3, the nodes use their own AWS_* variables."`
	After        *time.Duration `env:"-" placeholder:"DURATION" help:"Offload the windows that ended this long ago, such as 14d."`
	Wait         bool           `env:"-" help:"Return once all that is due now has moved, and the nodes' copies are gone."`
	Off          bool           `env:"-" help:"Bring all offloaded points back to the nodes."`
	DeleteAfter  *time.Duration `env:"-" placeholder:"DURATION" help:"How long an object stays once nothing needs it (default: 48h)."`
	TakeOver     bool           `env:"-" help:"Make this cluster the store's only owner. A copy of it that uses the store may then lose its offloaded points."`
	S3Endpoint   string         `name:"s3-endpoint" env:"SHARDLINE_S3_ENDPOINT" placeholder:"URL" help:"Refuse unless this is the nodes' server (default: $AWS_ENDPOINT_URL)."`
	S3Region     string         `name:"s3-region" env:"SHARDLINE_S3_REGION" help:"The bucket's region (default: $AWS_REGION, or else the server is asked)."`
	S3Addressing string         `name:"s3-addressing" env:"SHARDLINE_S3_ADDRESSING" placeholder:"STYLE" help:"Name the bucket in the 'path', or in a 'virtual' host."`
}

func (*offloadCommand) Help() string {
	return `Offloaded points are then only in the store, and are as durable as it is. Every request works on them as before.
With no flags, it shows where offloading stands.

Examples:

  shardline admin offload --to s3://history/shardline --after 14d --wait
  shardline admin offload --off --wait`
}

// change returns nil if the flags ask for none.
func (c *offloadCommand) change() *admin.OffloadChange {
	change := admin.OffloadChange{To: c.To, After: c.After, DeleteAfter: c.DeleteAfter, Off: c.Off, TakeOver: c.TakeOver}
	if change == (admin.OffloadChange{}) {
		return nil
	}
	at := backups.Location{Endpoint: c.S3Endpoint, Region: c.S3Region, Addressing: c.S3Addressing}.WithEnvironment(os.Getenv)
	change.Endpoint, change.Region, change.Addressing = at.Endpoint, at.Region, at.Addressing
	return &change
}

func (c *offloadCommand) Run(ctx context.Context, parent *adminCommand) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	o, err := node.Offload(ctx, c.change())
	if err == nil && c.Wait {
		if o, err = awaitOffload(ctx, node); err == nil && o.Mark != "" { // once more, for what was merged meanwhile
			o, err = awaitOffload(ctx, node)
		}
	}
	if err != nil {
		return err
	}
	describeOffload(os.Stdout, o)
	for _, problem := range o.Problems[:min(len(o.Problems), maxProblemsShown)] {
		fmt.Println("!", problem)
	}
	return nil
}

// awaitOffload waits for what is due now. It gives up once there has been trouble, and no progress, for some minutes.
func awaitOffload(ctx context.Context, node *admin.Client) (*admin.Offload, error) {
	const patience, tellEvery = 3 * time.Minute, 5 * time.Second
	var (
		sealed         bool
		mark           string
		left           = "nothing is counted yet"
		wellAt, toldAt = time.Now(), time.Now()
	)
	for ; ctx.Err() == nil; _ = sched.Sleep(ctx, sched.Real, time.Second) {
		var trouble error
		if !sealed { // late points of old windows may still be in the heads
			trouble = node.Seal(ctx)
			sealed = trouble == nil
		}
		o, err := node.OffloadSince(ctx, mark)
		if trouble = cmp.Or(trouble, err); trouble == nil && o.Done {
			return o, nil
		}
		before := left
		if trouble == nil {
			mark = o.Mark
			left = fmt.Sprintf("%s to move, %d old copies to let go", size(o.DueBytes+o.RecalledBytes), o.Leftovers)
			if len(o.Problems) > 0 {
				trouble = errors.New(o.Problems[0])
			}
		}
		if trouble == nil || left != before {
			wellAt = time.Now()
		} else if time.Since(wellAt) > patience {
			return nil, fmt.Errorf("gave up waiting, though the cluster keeps trying: %w", trouble)
		}
		if time.Since(toldAt) >= tellEvery {
			toldAt = time.Now()
			fmt.Fprintln(os.Stderr, "waiting:", cmp.Or(trouble, errors.New(left)))
		}
	}
	return nil, ctx.Err()
}

func describeOffload(w io.Writer, o *admin.Offload) {
	if o == nil {
		return
	}
	if o.To == "" {
		fmt.Fprintln(w, "Offloading is off.")
	} else {
		fmt.Fprintf(w, "Windows are offloaded to %s, %s after their end.\n", o.To, longDuration(o.After))
	}
	if o.To != "" || o.Files > 0 {
		fmt.Fprintf(w, "Offloaded: %s of %s. Due: %s of %s.\n", quantity(o.Files, "file"), size(o.Bytes), quantity(o.DueFiles, "file"), size(o.DueBytes))
		fmt.Fprintf(w, "The nodes' caches hold %s, and have had %s in %s.\n", size(o.CacheBytes), quantity(o.CacheHits, "hit"), quantity(o.CacheHits+o.CacheMisses, "read"))
	}
	if o.RecalledFiles > 0 {
		fmt.Fprintf(w, "Still to come back to the nodes: %s of %s.\n", quantity(o.RecalledFiles, "file"), size(o.RecalledBytes))
	}
	for _, url := range o.Former {
		fmt.Fprintf(w, "The cluster still looks after its objects in %s.\n", url)
	}
	if o.Shared {
		fmt.Fprintln(w, "A copy of this cluster uses the store too, so nothing is deleted there. Once it no longer does: shardline admin offload --take-over")
	}
}
