package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
)

const copyPatience = time.Minute

// form creates the cluster if told to, and waits until it takes writes through every node.
func (c *Cluster) form(ctx context.Context, create bool) (shape, error) {
	n := len(c.nodes)
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute+time.Duration(n)*200*time.Millisecond)
	defer cancel()
	if create {
		for i := range n { // so that a node that cannot start is reported at once
			if err := c.poll(ctx, i, func() error { return c.Admin(i).Listening(ctx) }); err != nil {
				return shape{}, err
			}
		}
		err := c.Admin(0).Create(ctx, admin.Creation{Nodes: n, Slice: c.opts.Slice, Groups: c.opts.Groups, PlaceBy: c.opts.PlaceBy})
		// A conflict means that an earlier start created the cluster, and was killed before it could note that.
		if e, ok := errors.AsType[*admin.Error](err); err != nil && (!ok || e.Status != http.StatusConflict) {
			return shape{}, fmt.Errorf("create the cluster: %w", err)
		}
	} else if !c.anyData() {
		return shape{}, fmt.Errorf("every node's data in %s is gone; delete that directory to create a new cluster", c.opts.Dir)
	}
	if err := c.pollMembers(ctx, "/health"); err != nil {
		return shape{}, err
	}
	var layout *admin.Layout
	err := c.pollFirst(ctx, func(first *admin.Client) (err error) {
		layout, err = first.Writable(ctx)
		return err
	})
	if err == nil && c.opts.PlaceBy != "" { // a cluster that is reopened may have another label
		_, err = c.Admin(c.First).Placement(ctx, &admin.PlacementChange{Label: c.opts.PlaceBy})
	}
	if err != nil {
		return shape{}, err
	}
	// The restart rule makes a group wait if one replica fails before the others have caught up.
	return shape{Nodes: n, Slice: layout.Slice, Groups: layout.Groups}, c.pollMembers(ctx, admin.CaughtUpPath)
}

// pollMembers waits until each node answers a path with 200, or has ended as one that was removed. It gives up as soon as
// any other has ended, since the rest may be waiting for that one.
func (c *Cluster) pollMembers(ctx context.Context, path string) error {
	for i := range c.nodes {
		var failure error
		err := c.poll(ctx, i, func() error {
			err := c.Admin(i).Check(ctx, path)
			if err != nil {
				if failure = c.firstFailure(); failure != nil {
					return nil
				}
			}
			return err
		})
		if err = cmp.Or(failure, err); err != nil && !errors.Is(err, node.ErrRemoved) {
			return err
		}
	}
	return nil
}

// firstFailure explains the end of a node that was not removed, or returns nil.
func (c *Cluster) firstFailure() error {
	for i := range c.nodes {
		if err := c.died(i); err != nil && !errors.Is(err, node.ErrRemoved) {
			return err
		}
	}
	return nil
}

// pollFirst polls the first node that was not removed.
func (c *Cluster) pollFirst(ctx context.Context, try func(*admin.Client) error) (err error) {
	for i := range c.nodes {
		if err = c.poll(ctx, i, func() error { return try(c.Admin(i)) }); !errors.Is(err, node.ErrRemoved) {
			c.First = i
			break
		}
	}
	return err
}

// awaitCopies waits until a cluster that was too small for all its copies has made them. If that stops getting on,
// as with a file that has no sound copy, it returns what is wrong: the rest of the cluster works.
func (c *Cluster) awaitCopies(ctx context.Context) (problems []string, _ error) {
	fewest, gotOn := int64(math.MaxInt64), time.Now()
	err := c.pollFirst(ctx, func(first *admin.Client) error {
		limited, cancel := context.WithTimeout(ctx, copyPatience)
		defer cancel()
		status, err := first.Status(limited)
		if err != nil {
			problems = []string{err.Error()}
		} else {
			problems = status.Problems
			if lacking, known := lackingCopies(status, min(len(c.nodes), cluster.Copies)); known && lacking < fewest {
				fewest, gotOn = lacking, time.Now()
			}
		}
		if fewest > 0 && time.Since(gotOn) < copyPatience {
			return errors.New("the new nodes lack their copies")
		}
		return nil
	})
	if fewest == 0 {
		return nil, err
	}
	return problems, err
}

// lackingCopies counts the replicas that groups lack, and the files that are short of copies.
func lackingCopies(status *admin.Status, replicas int) (n int64, known bool) {
	for i, g := range status.Replicas {
		if i > 0 && !g.Counted {
			return 0, false
		}
		n += int64(max(0, replicas-g.Running)) + g.ShortFiles
	}
	return n, true
}

// Admin returns an operator's client for a node.
func (c *Cluster) Admin(i int) *admin.Client {
	n, _ := c.node(i)
	return &admin.Client{URL: n.URL(), Token: c.opts.Token}
}

// WaitReady returns once the node's replicas have caught up and its files are restored.
func (c *Cluster) WaitReady(ctx context.Context, i int) error {
	return c.poll(ctx, i, func() error { return c.Admin(i).Check(ctx, "/ready") })
}

// poll repeats try until it succeeds, node i ends, or ctx does.
func (c *Cluster) poll(ctx context.Context, i int, try func() error) error {
	for pause := 5 * time.Millisecond; ; pause = min(pause*5/4, 250*time.Millisecond) {
		err := try()
		if died := c.died(i); died != nil {
			return died
		}
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for node %d: %w: %w", i, ctx.Err(), err)
		case <-time.After(pause):
		}
	}
}

func (c *Cluster) anyData() bool {
	return slices.ContainsFunc(c.nodes, func(n Node) bool {
		_, err := os.Stat(filepath.Join(n.Dir, control.TopologyFile))
		return err == nil
	})
}
