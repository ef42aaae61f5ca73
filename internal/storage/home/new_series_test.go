package home_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Each request fits alone, and all of them do once the expired series have left.
func TestRequestsThatRaceForRoomForSeriesLoseNothing(t *testing.T) {
	const all = 2520
	for _, senders := range []int{2, 7, 60} {
		onOneNode(t, func(r *rig) {
			r.store(r.newcomers(all, 1000)...)
			r.process.Sleep(time.Hour)
			r.keep(30 * time.Minute)
			r.process.Sleep(5 * time.Second)
			r.must(sched.Each(r.process, senders, senders, func(i int) error {
				r.storeAtLast(r.newcomers(i*all/senders, all/senders)...)
				return nil
			}))
		})
	}
}

// wideNewcomers is newcomers with 40 fields each.
func (r *rig) wideNewcomers(first, count int) []line {
	lines := r.newcomers(first, count)
	for i := range lines {
		lines[i].fields = 40
	}
	return lines
}

// 100 such devices take 0.94 of the index.
func TestNewSeriesFitHoweverTheyAreDividedAmongRequests(t *testing.T) {
	const all = 100
	for _, senders := range []int{1, 2, 10, all} {
		onOneNode(t, func(r *rig) {
			r.must(sched.Each(r.process, senders, senders, func(i int) error {
				r.store(r.wideNewcomers(i*all/senders, all/senders)...)
				return nil
			}))
		})
	}
}

func TestTooManyNewSeriesFillTheIndexAndNoMore(t *testing.T) {
	for _, cheapAfter := range []time.Duration{-time.Second, -time.Microsecond, 0, time.Microsecond, time.Second} {
		onOneNode(t, func(r *rig) {
			cheap, dear := r.wideNewcomers(0, 300), r.newcomers(0, 200)
			for i := range dear {
				dear[i].device = fmt.Sprint(i, strings.Repeat("x", 3000))
			}
			r.must(sched.Each(r.process, 2, 2, func(i int) error {
				r.process.Sleep(max(0, []time.Duration{cheapAfter, -cheapAfter}[i]))
				for {
					if _, err := r.write([][]line{cheap, dear}[i]...); !cluster.Is(err, cluster.Overloaded) {
						return err
					}
				}
			}))
			fullness := r.metric("shardline_index_fullness")
			r.require(fullness > 0.97 && fullness <= 1, "cheap series after %v: the index is %.3f full", cheapAfter, fullness)
		})
	}
}
