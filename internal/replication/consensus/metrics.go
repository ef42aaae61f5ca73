package consensus

import (
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	elections, checkpoints, transfers, logBytes, damage prometheus.Counter
	syncSeconds                                         prometheus.Histogram
}

func newMetrics(h *Host, registerer prometheus.Registerer) *metrics {
	const prefix = "shardline_raft_"
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	sum := func(name, help string, of func(Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() (total float64) {
			for _, r := range h.all() {
				total += float64(of(r.status()))
			}
			return total
		})
	}
	count := func(name, help string, is func(Status) bool) {
		sum(name, help, func(s Status) uint64 {
			if is(s) {
				return 1
			}
			return 0
		})
	}
	count("replicas", "Replicas on this node.", func(s Status) bool { return s.Running })
	count("leaders", "Groups that this node leads.", func(s Status) bool { return s.Leading })
	count("leaderless_replicas", "Replicas that know no leader.", func(s Status) bool { return s.Leader == 0 })
	count("catching_up_replicas", "Replicas that have not caught up since they started.", func(s Status) bool { return !s.CaughtUp })
	sum("apply_lag_entries", "Committed entries that are not yet applied.", func(s Status) uint64 { return s.Commit - min(s.Applied, s.Commit) })
	return &metrics{
		elections:   counter("elections_total", "Elections that this node has won, hand-overs included."),
		checkpoints: counter("checkpoints_total", "Checkpoints taken."),
		transfers:   counter("checkpoints_sent_total", "Checkpoints sent to followers."),
		logBytes:    counter("log_bytes_total", "Bytes of entries written to the log."),
		damage:      counter("damage_total", "Damaged logs and checkpoints that were set aside."),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "fsync_seconds", Help: "Time to write and sync one batch of the log.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}),
	}
}

// raftLogger keeps the Raft library's errors and drops its narration.
type raftLogger struct{ log *slog.Logger }

func (raftLogger) Debug(...any)                     {}
func (raftLogger) Debugf(string, ...any)            {}
func (raftLogger) Info(...any)                      {}
func (raftLogger) Infof(string, ...any)             {}
func (raftLogger) Warning(...any)                   {}
func (raftLogger) Warningf(string, ...any)          {}
func (l raftLogger) Error(v ...any)                 { l.log.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any) { l.log.Error(fmt.Sprintf(format, v...)) }
func (raftLogger) Fatal(v ...any)                   { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
func (raftLogger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
