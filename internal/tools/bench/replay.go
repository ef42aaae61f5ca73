package bench

import (
	"context"
	"sync"
	"time"
)

const (
	cutOffOneIn   = 500 // of the devices, whose links were down
	replayRequest = time.Minute
)

// replay has the devices that were cut off send their points of [from, to), the oldest first, each as fast as it is
// answered. Those that have not finished at the deadline stop. What each has stored is then charted, and checked.
func (r *run) replay(ctx context.Context, tally *Tally, from, to, deadline time.Time) {
	var replaying sync.WaitGroup
	own := r.Part.devices(r.Fleet)
	for device := own.from; device < own.to; device += cutOffOneIn {
		replaying.Go(func() {
			link := r.target.newUplink(device)
			defer link.close()
			sender := &lineSender{fleet: r.Fleet, write: link.write}
			feed := FeedOptions{Every: time.Second, record: func(w written) { tally.add(Replays, w.attempt, w.points-w.replays) }}
			stored := from
			for stored.Before(to) && time.Now().Before(deadline) {
				end := min(stored.Add(replayRequest).UnixNano(), to.UnixNano())
				sender.render(lineRequest{span{device, device + 1}, stored.UnixNano(), end})
				if !sender.deliver(ctx, &feed, time.Now()) {
					return
				}
				stored = time.Unix(0, end)
			}
			r.checkReplay(ctx, tally, device, from, stored)
		})
	}
	replaying.Wait()
}

func (r *run) checkReplay(ctx context.Context, tally *Tally, device int, from, to time.Time) {
	past := &run{Options: r.Options, target: r.target, origin: from.UnixNano(), loadedUntil: to.UnixNano()}
	past.End, past.Traffic, past.checker = to, Collectors, checker{fleet: r.Fleet, points: r.Points, perPhase: 1}
	past.checker.newPhase()
	shown := board{devices: []int{device}, fields: []int{0, r.Fleet.Fields() - 1}}
	tally.add(r.Classes[0].String(), past.open(ctx, dashboard{board: shown, start: past.origin, end: past.loadedUntil, due: time.Now()}).attempt, 0)
	checks := past.checker.finish(ctx)
	tally.mu.Lock()
	defer tally.mu.Unlock()
	tally.Checks.Add(checks)
}
