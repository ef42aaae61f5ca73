package promises

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// addBursts gives the fields of a device a point now, and pairs of points that lie days apart.
func (r *rig) addBursts(device series.Device) error {
	var times []int64
	for days := 80; days > 40; days -= 5 {
		at := r.wall() - int64(days)*24*anHour
		times = append(times, at, at+anHour)
	}
	times = append(times, r.wall())
	var b batch.Builder
	for field := range 100 {
		b.AddColumn(device, fmt.Sprint("f", field), times, make([]float64, len(times)), 0)
	}
	return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		outcomes, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		if err == nil && len(outcomes[0].NoRoom) > 0 {
			return errNoRoom
		}
		return err
	})
}

func TestTheBackupOfAFullIndexWithLostSpansFitsAnEqualCluster(t *testing.T) {
	t.Parallel()
	equal := func(*sim.World) shape { return shape{nodes: 1, groups: 64, windows: 1} }
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		var past storeHistory
		made := simulateShape(seed, equal, func(r *rig) {
			var err error
			for turbine := 0; !errors.Is(err, errNoRoom); turbine++ {
				if device := plant("plant", turbine); r.topology().Homes().Of(device) == 0 {
					r.Must(err)
					err = r.addBursts(device)
				}
			}
			r.keepPlant(30 * 24 * time.Hour)
			r.Sleep(time.Minute)
			past.backUp(r, false)
		})
		if made.Err != nil {
			return made
		}
		return simulateShape(seed, equal, func(r *rig) {
			r.Sleep(past[0].made.Taken.Sub(sim.Epoch))
			r.putStore(past[0].files)
			r.expect(true, backups.Request{Action: backups.Restore})
		})
	})
}
