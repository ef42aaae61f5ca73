package main

import (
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

type standbyCommand struct {
	operatorFlags
	Show    standbyShowCommand    `cmd:"" default:"1" help:"Say which backup the cluster shows, and how old that is. This is the default."`
	Follow  standbyFollowCommand  `cmd:"" help:"Have the cluster copy each new backup of another, and refuse other writes."`
	Promote standbyPromoteCommand `cmd:"" help:"Stop following, and take writes."`
}

func (*standbyCommand) Help() string {
	return `The cluster does the work by itself, so these commands may be stopped at any time.
For S3, the nodes use their own AWS_* variables.

Examples:

  shardline standby follow --from s3://backups/shardline --wait
  shardline standby promote`
}

type standbyShowCommand struct{}

func (*standbyShowCommand) Run(ctx context.Context, parent *standbyCommand) error {
	s, err := parent.ask(ctx, nil)
	if err == nil {
		describeStandby(os.Stdout, s)
	}
	return err
}

type standbyFollowCommand struct {
	From         string `env:"-" required:"" placeholder:"DEST" help:"The store: file:///DIR, which all nodes must share, or s3://BUCKET/PREFIX."`
	Cluster      string `env:"-" placeholder:"NAME" help:"Whose backups to follow, as 'backup list' names it (default: the store's only cluster)."`
	Tokens       bool   `env:"-" help:"Also follow its named tokens and groups, in place of this cluster's. Revocations are always followed."`
	Overwrite    bool   `env:"-" help:"Go ahead though the cluster has points. All that the backups lack are deleted."`
	Wait         bool   `env:"-" help:"Return once the cluster shows the backup that is now the newest, or a later one."`
	S3Region     string `name:"s3-region" env:"SHARDLINE_S3_REGION" help:"The bucket's region (default: the nodes' $AWS_REGION, or else the server is asked)."`
	S3Addressing string `name:"s3-addressing" env:"SHARDLINE_S3_ADDRESSING" placeholder:"STYLE" help:"Name the bucket in the 'path', or in a 'virtual' host."`
}

func (c *standbyFollowCommand) Run(ctx context.Context, parent *standbyCommand) error {
	era, err := c.readEra(ctx, parent)
	if err != nil {
		return err
	}
	s, err := parent.ask(ctx, &admin.StandbyChange{
		From: c.From, Region: c.S3Region, Addressing: c.S3Addressing, Cluster: c.Cluster, Tokens: c.Tokens, Overwrite: c.Overwrite, Era: era,
	})
	if err == nil && c.Wait {
		s, err = c.awaitNewest(ctx, parent, s.Cluster)
	}
	if err == nil {
		describeStandby(os.Stdout, s)
	}
	return err
}

// readEra returns the condition of an order that may erase points, so that it undoes no promotion if a node reads it late.
// A late answer would not do, as that could itself be from after the promotion.
func (c *standbyFollowCommand) readEra(ctx context.Context, parent *standbyCommand) (string, error) {
	const limit = 5 * time.Second
	if !c.Overwrite {
		return "", nil
	}
	node, err := parent.connect(ctx)
	if err != nil {
		return "", err
	}
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	s, err := node.Standby(limited, nil)
	if errors.Is(limited.Err(), context.DeadlineExceeded) {
		return "", fmt.Errorf("no order was given, since the cluster did not answer within %v: try again, or through another node", limit)
	} else if err != nil {
		return "", err
	}
	return s.Era, nil
}

func (c *standbyFollowCommand) awaitNewest(ctx context.Context, parent *standbyCommand, source string) (*admin.Standby, error) {
	node, err := parent.connect(ctx)
	if err != nil {
		return nil, err
	}
	list := backups.Request{Action: backups.List, Store: backups.Location{URL: c.From, Region: c.S3Region, Addressing: c.S3Addressing}}
	listed, err := node.Backups(ctx, list, parent.urls(), func(backups.Progress) {})
	if err != nil {
		return nil, err
	}
	newest, others := "", map[string]bool{"": true}
	for _, b := range listed.Backups {
		if others[b.ID] = b.Cluster != source; !others[b.ID] {
			newest = b.ID
		}
	}
	return parent.await(ctx, func(s *admin.Standby) (bool, error) {
		if s.From != c.From || s.Cluster != source {
			return false, errors.New("the cluster no longer follows those backups")
		}
		return s.Backup >= newest && !others[s.Backup] && s.Settled, nil
	})
}

type standbyPromoteCommand struct {
	Now  bool `env:"-" xor:"how" help:"Do not try to read a newer backup first."`
	AsIs bool `env:"-" xor:"how" help:"Keep whatever points the cluster has, though they may be part of a backup, or a mix of two."`
}

func (c *standbyPromoteCommand) Run(ctx context.Context, parent *standbyCommand) error {
	how := admin.PromoteNewest
	if c.Now {
		how = admin.PromoteShown
	} else if c.AsIs {
		how = admin.PromoteAsIs
	}
	if _, err := parent.ask(ctx, &admin.StandbyChange{Promote: how}); err != nil {
		return err
	}
	s, err := parent.await(ctx, func(s *admin.Standby) (bool, error) {
		if s.From != "" && !s.Promoting {
			return false, errors.New("an order to follow or an override has called the promotion off: the cluster is still a standby, and can be promoted once it shows a backup")
		}
		return s.From == "", nil
	})
	if err != nil {
		return err
	}
	describeStandby(os.Stdout, s)
	if node, err := parent.connect(ctx); err == nil {
		rules, _ := node.Retention(ctx, nil) // the promotion stands without this note
		noteUnconfirmed(os.Stdout, rules)
	}
	if !c.AsIs && s.LeftBehind != "" {
		return fmt.Errorf("the cluster is promoted, but has left behind %s", s.LeftBehind)
	}
	return nil
}

func (c *standbyCommand) ask(ctx context.Context, change *admin.StandbyChange) (*admin.Standby, error) {
	node, err := c.connect(ctx)
	if err != nil {
		return nil, err
	}
	return node.Standby(ctx, change)
}

// await gives up once there has been trouble for some minutes.
func (c *standbyCommand) await(ctx context.Context, done func(*admin.Standby) (bool, error)) (*admin.Standby, error) {
	const patience, tellEvery = 5 * time.Minute, 5 * time.Second
	for wellAt, toldAt := time.Now(), time.Now(); ctx.Err() == nil; _ = sched.Sleep(ctx, sched.Real, 200*time.Millisecond) {
		s, trouble := c.ask(ctx, nil)
		if trouble == nil {
			if ended, err := done(s); ended || err != nil {
				return s, err
			}
			if s.Trouble != "" {
				trouble = errors.New(s.Trouble)
			}
		}
		if trouble == nil {
			wellAt = time.Now()
		} else if time.Since(wellAt) > patience {
			return nil, fmt.Errorf("%w. The cluster goes on trying", trouble)
		}
		if time.Since(toldAt) < tellEvery {
			continue
		}
		if toldAt = time.Now(); trouble != nil {
			fmt.Fprintln(os.Stderr, "trying again:", trouble)
		} else {
			describeStandby(os.Stderr, s)
		}
	}
	return nil, ctx.Err()
}

func describeStandby(w io.Writer, s *admin.Standby) {
	switch {
	case s == nil:
		return
	case s.From == "" && s.Backup == "":
		fmt.Fprint(w, "The cluster follows no other, and takes writes.")
	case s.From == "":
		fmt.Fprintf(w, "The cluster follows no other, and takes writes. It went on from backup %s.", s.Backup)
	case s.Backup == "":
		fmt.Fprintf(w, "Standby of cluster %s in %s. It has no whole backup yet.", s.Cluster, s.From)
	default:
		fmt.Fprintf(w, "Standby of cluster %s in %s. It shows backup %s, and lags by %s.", s.Cluster, s.From, s.Backup, s.Lag.Round(time.Second))
	}
	if s.Next != "" {
		fmt.Fprintf(w, " It is moving to %s.", s.Next)
	}
	if s.Promoting {
		fmt.Fprint(w, " It is being promoted.")
	}
	fmt.Fprintln(w)
}
