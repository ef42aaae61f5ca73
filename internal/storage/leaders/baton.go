package leaders

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// A step of a rename reads points in one group and writes them to another. A delete reaches those two at different times, so
// no group can put the two in order by itself. The step therefore takes the cluster.Baton, and waits for the deletes and
// replacements that have begun. Later ones wait for it.
//
// They take the baton away from a step that has stopped renewing it. Its late copies and erasures are then refused: see CheckBaton.
// A step in turn does not wait for an absent node, nor for the next try of a delete. One that it may have passed ends with ErrRenamedPast.

const (
	// batonLife is how long a waiter must see no renewal.
	batonLife = 10 * time.Second
	// clearingTime is how long a step keeps new deletes waiting for the end of old ones.
	clearingTime = 2 * time.Second
	clearingLook = 20 * time.Millisecond
)

// ErrBatonLost ends a step of a rename, which must begin again.
var ErrBatonLost = errors.New("the baton has passed on, and points may have been deleted since: read them again")

// ErrRenamedPast ends a delete or a replacement that has been through all its devices.
var ErrRenamedPast = errors.New("a rename went on while this request was interrupted, and may have moved points past it. Sent again, with a new ID if it has one, it erases what is there now")

// erasures are the deletes and replacements that a node runs.
type erasures struct {
	mu   locks.Mutex[erasures]
	list []*atomic.Uint64 // the number of the baton that each comes after, if it has met one
}

// Serve answers other nodes' questions about this one's erasures.
func (c *Client) Serve(net rpc.Network) {
	erasingMethod.Handle(net, func(_ context.Context, q *Question) (*Erasing, error) {
		c.erasures.mu.Lock()
		defer c.erasures.mu.Unlock()
		return &Erasing{slices.ContainsFunc(c.erasures.list, func(after *atomic.Uint64) bool { return after.Load() != q.Index })}, nil
	})
}

// Erase runs a delete or a replacement between the steps of renames, and gives it a fresh cut, and a number that no
// earlier baton exceeds. own is that of the baton, if it is itself part of a step.
func (c *Client) Erase(ctx context.Context, own uint64, erase func(cut cluster.Cut, after uint64) error) error {
	after, all := new(atomic.Uint64), &c.erasures
	all.mu.Lock()
	all.list = append(all.list, after) // first, so that a step sees this erasure unless that sees its baton
	all.mu.Unlock()
	defer func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.list = slices.DeleteFunc(all.list, func(other *atomic.Uint64) bool { return other == after })
	}()
	cut, err := c.readCut(ctx)
	t := c.Control.Topology()
	if held := t.HeldBaton().Number; err == nil && own != 0 && own != held {
		return ErrBatonLost
	} else if err == nil && held != 0 && held != own {
		after.Store(held)
		if err = c.outwait(ctx, held); err == nil {
			cut, err = c.readCut(ctx)
		}
	}
	if err != nil {
		return err
	}
	return erase(cut, t.Version)
}

// WasPassed reports whether a step has begun without waiting for an erasure, which must have ended. Erase gave it that number.
func (c *Client) WasPassed(after uint64) bool {
	return c.Control.Topology().BlindBaton > after // it is as new as the cut that covers the erasure
}

// SteppedSince reports whether a step may have begun after a cut.
func (c *Client) SteppedSince(cut cluster.Cut) bool {
	return c.Control.Topology().StepClock >= max(cut.Clock(), 1)
}

func (c *Client) edit(ctx context.Context, f func(*cluster.Topology) error) error {
	ctx, cancel := c.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	return c.Control.Edit(ctx, f)
}

// outwait returns once the baton has lost some number.
func (c *Client) outwait(ctx context.Context, number uint64) error {
	for t, changed := c.Control.Watch(); t.HeldBaton().Number == number; t, changed = c.Control.Watch() {
		seen, until := t.HeldBaton(), c.Runtime.Now()+batonLife
		for t.HeldBaton() == seen && c.Runtime.Wait(ctx, changed, max(0, until-c.Runtime.Now())) == nil {
			t, changed = c.Control.Watch()
		}
		if ctx.Err() != nil {
			return cluster.Errorf(cluster.Overloaded, "a step of a rename has not ended in time, and nothing was changed")
		} else if t.HeldBaton() != seen {
			continue
		}
		err := c.edit(ctx, func(next *cluster.Topology) error {
			if next.HeldBaton() == seen {
				next.Baton = new(cluster.Baton)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// TakeBaton waits for the baton, and returns its number. Unless the way is clear, earlier erasures are still going on, and
// the caller must give it back.
func (c *Client) TakeBaton(ctx context.Context, holder uint64) (number uint64, isClear bool, _ error) {
	for {
		err := c.edit(ctx, func(next *cluster.Topology) error {
			switch {
			case next.Standby != nil:
				return cluster.StandbyRefusal(cluster.BadRequest)
			case next.HeldBaton().Number == 0:
				next.Baton = &cluster.Baton{Number: next.Version, Holder: holder}
			}
			return nil
		})
		held := c.Control.Topology().HeldBaton()
		if err == nil && held.Number != 0 {
			if held.Holder == holder {
				isClear, err = c.awaitErasures(ctx, held.Number)
				return held.Number, isClear, err
			}
			err = c.outwait(ctx, held.Number)
		}
		if err != nil {
			return 0, false, err
		}
	}
}

// awaitErasures reports whether those that come before a baton have ended, or will learn that it has not waited.
func (c *Client) awaitErasures(ctx context.Context, number uint64) (bool, error) {
	limited, cancel := c.Runtime.WithTimeout(ctx, clearingTime)
	defer cancel()
	var blind atomic.Bool
	nodes := c.Control.Topology().Nodes
	busy := sched.Each(c.Runtime, len(nodes), len(nodes), func(i int) error {
		for nodes[i].State != cluster.Removed {
			reply, err := c.askErasing(limited, nodes[i], number)
			if reply == nil {
				blind.Store(true)
			}
			if reply == nil || !reply.Before {
				return err
			}
			if err := sched.Sleep(limited, c.Runtime, clearingLook); err != nil {
				return err
			}
		}
		return nil
	}) != nil
	if busy {
		return false, nil
	}
	return true, c.recordStep(ctx, number, blind.Load())
}

// recordStep lets the deletes that a step has not waited for learn of it.
func (c *Client) recordStep(ctx context.Context, number uint64, blind bool) error {
	cut, err := c.readCut(ctx)
	if err != nil {
		return err
	}
	return c.edit(ctx, func(next *cluster.Topology) error {
		if next.HeldBaton().Number != number {
			return nil
		}
		if next.StepClock = max(next.StepClock, cut.Clock()); blind {
			next.BlindBaton = number
		}
		return nil
	})
}

// askErasing returns nil and no error if an absent node is silent.
func (c *Client) askErasing(ctx context.Context, node cluster.Node, number uint64) (*Erasing, error) {
	question := &Question{Index: number}
	if !node.Gone() && !c.Control.Absent(node.ID) {
		return erasingMethod.Call(ctx, c.Router.Network(), node.ID, question)
	}
	ctx, cancel := c.Runtime.WithTimeout(ctx, clearingTime/8)
	defer cancel()
	reply, err := erasingMethod.Call(ctx, c.Router.Network(), node.ID, question)
	if err != nil {
		reply = nil
	}
	return reply, nil
}

// KeepBaton renews the baton, or gives it back. It does nothing if that has another number.
func (c *Client) KeepBaton(ctx context.Context, number uint64, keep bool) error {
	return c.edit(ctx, func(next *cluster.Topology) error {
		if held := next.HeldBaton(); held.Number == number && number != 0 {
			if held.Renewals++; !keep {
				held = cluster.Baton{}
			}
			next.Baton = &held
		}
		return nil
	})
}

// CheckBaton returns a cut from a time when the baton still had some number. A delete that takes it away logs its bars after that cut.
func (c *Client) CheckBaton(ctx context.Context, number uint64) (cluster.Cut, error) {
	cut, err := c.readCut(ctx)
	if err == nil && c.Control.Topology().HeldBaton().Number != number {
		return nil, ErrBatonLost
	}
	return cut, err
}
