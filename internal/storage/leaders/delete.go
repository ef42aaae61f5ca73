package leaders

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/state"
)

// deleteStall is how long a group may make no progress.
const deleteStall = chart.MaxTimeout

// A leader refuses a delete with these too.
var (
	ErrIDReused     = cluster.Errorf(cluster.BadRequest, "id: it has been used to delete other series or times")
	ErrProgressLost = cluster.Errorf(cluster.BadRequest,
		"id: it has been used, and how far its delete came is no longer known. With a new ID, it deletes what is there now")
)

var errOverridden = cluster.Errorf(cluster.BadRequest,
	"id: an override has lost a part of its delete. With a new ID, it deletes what is there now")

// Delete deletes or counts points in all groups at once, and returns once a cut covers that. After a
// cluster.BadRequest it has deleted nothing. After another error some devices may have lost their points, and a repeat
// with the same ID does the others. progress may be nil. It is called from one goroutine at a time, and must not block.
func (c *Client) Delete(ctx context.Context, d *chart.Deletion, progress func(chart.Deleted)) (done chart.Deleted, err error) {
	if d.DryRun {
		cut, err := c.readCut(ctx)
		if err != nil {
			return done, err
		}
		return c.deleteFrom(ctx, cut, 0, d, progress)
	}
	err = c.Erase(ctx, 0, func(cut cluster.Cut, after uint64) (err error) {
		done, err = c.deleteFrom(ctx, cut, after, d, progress)
		return err
	})
	return done, err
}

func (c *Client) deleteFrom(ctx context.Context, cut cluster.Cut, after uint64, d *chart.Deletion, progress func(chart.Deleted)) (chart.Deleted, error) {
	if c.Control.Topology().Standby != nil {
		return chart.Deleted{}, cluster.StandbyRefusal(cluster.BadRequest)
	}
	common, times := c.commonRequest(d), chart.Range{Start: d.Start, End: d.End}
	if _, err := common.Target(); err != nil {
		return chart.Deleted{}, err
	}
	common.Began = cut.Clock()
	run := func() (chart.Deleted, error) {
		total, err := c.deleteInGroups(ctx, common, times, cut, progress)
		if err == nil && !d.DryRun && (c.WasPassed(after) || d.ID != "" && c.Control.Topology().StepClock > common.Began) {
			err = ErrRenamedPast
		}
		return total, err
	}
	if d.DryRun || d.ID == "" || common.Began == 0 {
		return run()
	}

	id, err := c.claim(ctx, DeleteID{ID: common.ID, Digest: d.Digest, Began: common.Began, Start: d.Start, End: d.End})
	if id.Start != id.End { // a delete from before there were claims has left no range
		times = chart.Range{Start: id.Start, End: id.End}
	}
	switch {
	case err != nil:
		return chart.Deleted{}, err
	case id.Digest != d.Digest:
		return chart.Deleted{}, ErrIDReused
	case id.Finished != 0:
		if common.Began = id.Began; id.Began != 0 && cluster.Leapt(id.Began, cut.Clock()) {
			if err := c.stillDone(ctx, common, times, cut); err != nil {
				return chart.Deleted{}, err
			}
		}
		return chart.Deleted{Series: id.Series, Points: id.Points, Range: times, Fraction: 1}, nil
	case id.Began == 0:
		return chart.Deleted{}, ErrProgressLost
	}
	common.Began = id.Began
	if err := c.checkDelete(ctx, c.divide(common, times, cut), canResume); err != nil {
		return chart.Deleted{}, err
	}
	total, err := run()
	if err == nil {
		id.Finished, id.Series, id.Points = id.Claimed, total.Series, total.Points
		_, err = c.claim(ctx, id)
	}
	return total, err
}

// canResume fails if a group has lost the progress of an earlier try, or knows the ID from before there were claims.
func canResume(_ cluster.GroupID, _ *DeleteReply, err error) error { return err }

// stillDone fails if a group was restarted from before the end of a delete that has finished. Its devices may have moved to
// another since. A group that no longer remembers deletes of that age passes, as does one with no devices, which may be newborn.
func (c *Client) stillDone(ctx context.Context, common DeleteRequest, times chart.Range, cut cluster.Cut) error {
	// Transfers rewind a finished delete, and a reign leaps too, so together they look like a loss.
	if t := c.Control.Topology(); t.Homes().Placed != nil && len(t.Reigns) > 0 && t.OverrideClock < common.Began {
		return nil
	}
	var restarted, undone atomic.Bool
	err := c.followRounds(ctx, cut, &common, func(cut cluster.Cut, _ int) error {
		undone.Store(false)
		homes := c.Control.Homes()
		return c.checkDelete(ctx, c.divide(common, times, cut), func(group cluster.GroupID, reply *DeleteReply, err error) error {
			if cluster.Is(err, cluster.BadRequest) {
				return nil
			} else if err != nil {
				return err
			}
			if cluster.Leapt(0, reply.Position.Term) {
				restarted.Store(true)
			}
			if !reply.Done.Done && !homes.Lacks(group) {
				undone.Store(true)
			}
			return nil
		})
	})
	if err == nil && restarted.Load() && undone.Load() {
		return errOverridden
	}
	return err
}

// checkDelete asks each group how far a delete has come there, and changes nothing.
func (c *Client) checkDelete(ctx context.Context, requests []DeleteRequest, judge func(cluster.GroupID, *DeleteReply, error) error) error {
	ctx, cancel := c.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	return sched.Each(c.Runtime, len(requests), len(requests), func(i int) error {
		req := requests[i]
		req.Check = true
		reply, err := route.Call(ctx, c.Router, req.Group, DeleteMethod, &req)
		return judge(req.Group, reply, err)
	})
}

// deleteInGroups also visits the groups that are born meanwhile. Each has its parent's progress, and counts from zero.
func (c *Client) deleteInGroups(ctx context.Context, common DeleteRequest, times chart.Range, cut cluster.Cut,
	progress func(chart.Deleted),
) (chart.Deleted, error) {
	var (
		mu      sync.Mutex
		total   = chart.Deleted{Range: times}
		counted = map[cluster.GroupID]chart.Deleted{}
		begun   bool // some group has not refused
	)
	err := c.followRounds(ctx, cut, &common, func(cut cluster.Cut, from int) error {
		requests := c.dueSince(c.divide(common, times, cut), from, len(cut))
		return sched.Each(c.Runtime, len(requests), len(requests), func(i int) error {
			group := requests[i].Group
			err := c.deleteInGroup(ctx, requests[i], func(now chart.Deleted) {
				mu.Lock()
				defer mu.Unlock()
				before := counted[group]
				counted[group] = now
				total.Series, total.Points = total.Series+now.Series-before.Series, total.Points+now.Points-before.Points
				total.Spared += now.Spared - before.Spared
				total.Fraction = min(1, total.Fraction+max(0, now.Fraction-before.Fraction)/float64(len(requests)))
				if progress != nil {
					progress(total)
				}
			})
			mu.Lock()
			defer mu.Unlock()
			begun = begun || !cluster.Is(err, cluster.BadRequest)
			return err
		})
	})
	// It is too late to refuse, unless no group has begun. Only before there are claims is that known.
	if cluster.Is(err, cluster.BadRequest) && !common.DryRun && (begun || common.Began != 0) {
		err = cluster.Errorf(cluster.Unavailable, "%v", err)
	}
	return total, err
}

// dueSince leaves the requests for the groups in [from, count). A dry run has no progress that a child could
// inherit, so their parents count again too.
func (c *Client) dueSince(requests []DeleteRequest, from, count int) []DeleteRequest {
	homes, hasSplit := c.Control.Homes(), map[cluster.GroupID]bool{}
	for child := max(from, homes.First); child < count; child++ {
		hasSplit[homes.ParentOf(cluster.GroupID(child))] = true
	}
	return slices.DeleteFunc(requests, func(req DeleteRequest) bool {
		again := req.DryRun && hasSplit[req.Group]
		return int(req.Group) < from && !again
	})
}

// commonRequest returns what all groups' requests have in common.
func (c *Client) commonRequest(d *chart.Deletion) DeleteRequest {
	common := DeleteRequest{
		ID: state.WriteID{High: c.Runtime.Rand(), Low: c.Runtime.Rand()}, Digest: d.Digest, DryRun: d.DryRun,
		Selectors: d.Selectors, Exact: d.Exact,
	}
	if d.ID != "" {
		sum := sha256.Sum256([]byte(d.ID))
		common.ID = state.WriteID{High: binary.BigEndian.Uint64(sum[:]), Low: binary.BigEndian.Uint64(sum[8:])}
	}
	return common
}

// divide returns a request for each group that may have some of the series, or may have counted them in an earlier try.
func (c *Client) divide(common DeleteRequest, times chart.Range, cut cluster.Cut) []DeleteRequest {
	requests, homes := make([]DeleteRequest, len(cut)), c.Control.Topology().HomesAt(len(cut))
	for g, index := range cut {
		requests[g] = common
		requests[g].Group, requests[g].Index, requests[g].Exact = cluster.GroupID(g), index, nil
		requests[g].First, requests[g].Last = times.Start, times.Last()
	}
	for _, name := range common.Exact {
		for _, group := range homes.Lineage(name.Device) {
			requests[group].Exact = append(requests[group].Exact, name)
		}
	}
	return slices.DeleteFunc(requests, func(req DeleteRequest) bool { return len(req.Selectors)+len(req.Exact) == 0 })
}

// deleteInGroup reports the group's totals after each call.
func (c *Client) deleteInGroup(ctx context.Context, req DeleteRequest, report func(chart.Deleted)) error {
	for devices, spared := 0, int64(0); ; {
		reply, err := c.deleteSome(ctx, req)
		if err != nil {
			return err
		}
		devices, spared = devices+reply.Devices, spared+reply.Spared
		fraction := float64(devices+1) / float64(devices+1+reply.DevicesLeft)
		report(chart.Deleted{Series: reply.Done.Series, Points: reply.Done.Points, Spared: spared, Fraction: fraction})
		if reply.Done.Done {
			return nil
		}
		req.Counted = reply.Done
	}
}

func (c *Client) deleteSome(ctx context.Context, req DeleteRequest) (*DeleteReply, error) {
	ctx, cancel := c.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	reply, err := route.Call(ctx, c.Router, req.Group, DeleteMethod, &req)
	if err != nil {
		return nil, err
	}
	return reply, c.Control.Cover(ctx, []cluster.Position{reply.Position})
}

// Target parses the request's selectors.
func (req *DeleteRequest) Target() (*state.Target, error) {
	selectors := make([]selector.Selector, len(req.Selectors))
	for i, text := range req.Selectors {
		if text == "" {
			continue
		}
		var err error
		selectors[i], err = selector.Parse(text)
		if err != nil {
			return nil, cluster.Errorf(cluster.BadRequest, "series: %v", err)
		}
	}
	target := &state.Target{Selectors: selectors, Exact: req.Exact, First: req.First, Last: req.Last}
	if req.Narrowing != nil {
		target.Narrowed = req.Narrowing.Picker()
	}
	return target, nil
}
