package worker

import (
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
)

// addEnds lists where lost points end a series' values, if a scan needs that, and bills its bytes. It bills no series,
// as a plan that does so and lists none is asked for again.
func (d *describer) addEnds(view *home.View) {
	if d.req.Scan == nil || !d.req.Scan.Enders {
		return
	}
	d.plan.Ends = append(d.plan.Ends, wire.Ends{Series: view.Series, T: view.Ends})
	b := wire.Bill{Bytes: int64(len(view.Series.Name) + len(view.Series.Device) + len(view.Ends)*stitch.PointBytes)}
	d.plan.Bill.Add(b)
	d.bytes += b.Bytes
}
