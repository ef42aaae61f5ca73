package leaders

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/state"
)

// deleteStall is how long a group may make no progress.
const deleteStall = chart.MaxTimeout

// A leader refuses a delete with these too.
var (
	ErrIDReused     = cluster.Errorf(cluster.BadRequest, "id: it has been used to delete other series or times")
	ErrProgressLost = cluster.Errorf(cluster.BadRequest,
		"id: its delete was cut short, and how far it came is no longer known. With a new ID, it deletes what is there now")
)

// Delete deletes or counts points in all groups at once, and returns once a cut covers that. After a
// cluster.BadRequest it has deleted nothing. After another error some devices may have lost their points, and a repeat
// with the same ID does the others. progress may be nil. It is called from one goroutine at a time, and must not block.
func (c *Client) Delete(ctx context.Context, d *chart.Deletion, progress func(chart.Deleted)) (chart.Deleted, error) {
	limited, cancel := c.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	cut, err := c.Control.ReadCut(limited)
	if err != nil {
		return chart.Deleted{}, err
	}
	common, times := c.commonRequest(d), chart.Range{Start: d.Start, End: d.End}
	if _, err := common.Target(); err != nil {
		return chart.Deleted{}, err
	}
	if c.Control.Topology().Has(cluster.Release4) {
		common.Began = cut.Clock()
	}
	if d.DryRun || d.ID == "" || common.Began == 0 {
		return c.deleteInGroups(ctx, common.split(d.Exact, times, cut), times, progress)
	}

	id, err := c.claim(ctx, DeleteID{ID: common.ID, Digest: d.Digest, Began: common.Began, Start: d.Start, End: d.End})
	times = chart.Range{Start: id.Start, End: id.End}
	switch {
	case err != nil:
		return chart.Deleted{}, err
	case id.Digest != d.Digest:
		return chart.Deleted{}, ErrIDReused
	case id.Finished != 0:
		return chart.Deleted{Series: id.Series, Points: id.Points, Range: times, Fraction: 1}, nil
	case id.Began == 0:
		return chart.Deleted{}, ErrProgressLost
	}
	common.Began = id.Began
	requests := common.split(d.Exact, times, cut)
	if err := c.checkDelete(ctx, requests); err != nil {
		return chart.Deleted{}, err
	}
	total, err := c.deleteInGroups(ctx, requests, times, progress)
	if err == nil {
		id.Finished, id.Series, id.Points = id.Claimed, total.Series, total.Points
		_, err = c.claim(ctx, id)
	}
	return total, err
}

// checkDelete fails if a group has lost the progress of an earlier try, or knows the ID from before there were claims.
func (c *Client) checkDelete(ctx context.Context, requests []DeleteRequest) error {
	ctx, cancel := c.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	return sched.Each(c.Runtime, len(requests), len(requests), func(i int) error {
		req := requests[i]
		req.Check = true
		_, err := route.Call(ctx, c.Router, req.Group, DeleteMethod, &req)
		return err
	})
}

func (c *Client) deleteInGroups(ctx context.Context, requests []DeleteRequest, times chart.Range, progress func(chart.Deleted)) (chart.Deleted, error) {
	var (
		mu      sync.Mutex
		total   = chart.Deleted{Range: times}
		refused int // groups
	)
	err := sched.Each(c.Runtime, len(requests), len(requests), func(i int) error {
		err := c.deleteInGroup(ctx, requests[i], func(more chart.Deleted) {
			mu.Lock()
			defer mu.Unlock()
			total.Series, total.Points = total.Series+more.Series, total.Points+more.Points
			total.Fraction = min(1, total.Fraction+more.Fraction/float64(len(requests)))
			if progress != nil {
				progress(total)
			}
		})
		if cluster.Is(err, cluster.BadRequest) {
			mu.Lock()
			defer mu.Unlock()
			refused++
		}
		return err
	})
	// It is too late to refuse, unless no group has begun. Only before there are claims is that known.
	if cluster.Is(err, cluster.BadRequest) && !requests[0].DryRun && (refused < len(requests) || requests[0].Began != 0) {
		err = cluster.Errorf(cluster.Unavailable, "%v", err)
	}
	return total, err
}

// commonRequest returns what all groups' requests have in common.
func (c *Client) commonRequest(d *chart.Deletion) DeleteRequest {
	common := DeleteRequest{
		ID: state.WriteID{High: c.Runtime.Rand(), Low: c.Runtime.Rand()}, Digest: d.Digest, DryRun: d.DryRun,
		Selectors: d.Selectors, Only: d.Only, Except: d.Except,
	}
	if d.ID != "" {
		sum := sha256.Sum256([]byte(d.ID))
		common.ID = state.WriteID{High: binary.BigEndian.Uint64(sum[:]), Low: binary.BigEndian.Uint64(sum[8:])}
	}
	return common
}

// split returns a request for each group that may have some of the series.
func (req *DeleteRequest) split(exact []series.Series, times chart.Range, cut cluster.Cut) []DeleteRequest {
	requests := make([]DeleteRequest, len(cut))
	for g, index := range cut {
		requests[g] = *req
		requests[g].Group, requests[g].Index = cluster.GroupID(g), index
		requests[g].First, requests[g].Last = times.Start, times.Last()
	}
	for _, name := range exact {
		home := &requests[cluster.HomeOf(name.Device, len(cut))]
		home.Exact = append(home.Exact, name)
	}
	return slices.DeleteFunc(requests, func(req DeleteRequest) bool { return len(req.Selectors)+len(req.Exact) == 0 })
}

// deleteInGroup tells add what each call has added to the totals.
func (c *Client) deleteInGroup(ctx context.Context, req DeleteRequest, add func(chart.Deleted)) error {
	var (
		reported chart.Deleted
		devices  int
	)
	for {
		reply, err := c.deleteSome(ctx, req)
		if err != nil {
			return err
		}
		devices += reply.Devices
		now := chart.Deleted{Series: reply.Done.Series, Points: reply.Done.Points, Fraction: float64(devices+1) / float64(devices+1+reply.DevicesLeft)}
		add(chart.Deleted{Series: now.Series - reported.Series, Points: now.Points - reported.Points, Fraction: now.Fraction - reported.Fraction})
		if reply.Done.Done {
			return nil
		}
		reported, req.Counted = now, reply.Done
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
	selectors := make([]series.Selector, len(req.Selectors)+len(req.Except)+1)
	for i, text := range slices.Concat(req.Selectors, req.Except, []string{req.Only}) {
		if text == "" {
			continue
		}
		var err error
		selectors[i], err = series.ParseSelector(text)
		if err != nil {
			return nil, cluster.Errorf(cluster.BadRequest, "series: %v", err)
		}
	}
	except, only := selectors[len(req.Selectors):len(selectors)-1], selectors[len(selectors)-1]
	return &state.Target{
		Selectors: selectors[:len(req.Selectors)], Exact: req.Exact, First: req.First, Last: req.Last,
		Only: only, Except: except,
	}, nil
}
