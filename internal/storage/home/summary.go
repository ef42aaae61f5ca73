package home

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/repair"
)

func (s *Service) serveSummary(ctx context.Context, req *leaders.Question) (*leaders.Summary, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	sum := r.summary(r.mover.Unconfirmed(ctx, r.state.Files()))
	if stats := r.state.Stats(); stats.Round != 0 || stats.LastTransfer != 0 {
		own, share := r.state.DeviceSizes(s.Control.Topology().Homes(), new(cluster.Map))
		sum.ForeignSeries = sum.Series
		for _, device := range own {
			sum.ForeignSeries -= int64(device.Series)
		}
		sum.ForeignPoints = int64(math.Round((1 - share) * float64(sum.SealedPoints)))
	}
	return sum, nil
}

// summary counts the unconfirmed files as short of copies, besides those that are known to be.
func (r *replica) summary(unconfirmed map[cluster.FileID]bool) *leaders.Summary {
	l, lacking := r.svc.currentLayout(), r.lacking.Files(r.svc.Runtime.Now())
	sum := &leaders.Summary{
		Series: int64(r.state.SeriesCount()), HeadPoints: r.state.Stats().HeadPoints, UnfinishedBytes: r.upkeep.UnfinishedBytes(),
		BytesByNode: make([]int64, len(l.Nodes)+1), RoomlessSeries: r.sparer.roomless.Load(),
	}
	sum.MisplacedFiles = int64(r.jobsOn(func(node cluster.NodeID) bool { return l.Node(node).State == cluster.Draining })) // at least
	for _, disk := range r.svc.Space.Short() {
		sum.ShortDisks = append(sum.ShortDisks, disk.Node)
	}
	for _, f := range r.state.Files() {
		if repair.Misplaced(l, f, lacking) {
			sum.MisplacedFiles++
		}
		for _, node := range f.Ref.Holders {
			if int(node) < len(sum.BytesByNode) && !f.Ref.Offloaded() {
				sum.BytesByNode[node] += f.Ref.Size
			}
		}
		if !f.Live {
			continue
		}
		if f.Ref.ID.Kind() == cluster.SliceFile {
			sum.Files, sum.FileBytes, sum.SealedPoints = sum.Files+1, sum.FileBytes+f.Ref.Size, sum.SealedPoints+f.Points
		}
		if f.Ref.Offloaded() {
			continue
		}
		isLacking := func(node cluster.NodeID) bool { return slices.Contains(lacking[f.Ref.ID], node) }
		if l.ActiveCopies(f.Ref) < min(cluster.Copies, l.Members) || slices.ContainsFunc(f.Ref.Holders, isLacking) || unconfirmed[f.Ref.ID] {
			sum.ShortFiles++
		} else if l.Bare(f.Ref, l.Wanted(f.Ref, f.Window, f.Extent, nil)) != nil {
			sum.CrowdedFiles++
		}
	}
	return sum
}

type metrics struct {
	staleWrites, fullHeads, fullIndexes, movedBytes prometheus.Counter
	mergedPoints, manifestReads                     prometheus.Counter
	fullDisks, revokedPins                          prometheus.Counter
	jobSeconds                                      *prometheus.HistogramVec
}

func (m *metrics) init(s *Service) {
	with := promauto.With(s.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m.staleWrites = counter("shardline_write_rechecks_total", "Writes checked again because their time range was sealed meanwhile.")
	m.fullHeads = counter("shardline_write_head_full_total", "Writes refused because a head was full, or late points came faster than they could be filed.")
	m.fullIndexes = counter("shardline_write_index_full_total", "Writes with points that an index had no room for.")
	m.fullDisks = counter("shardline_write_disk_full_total", "Writes refused because disks were short of space.")
	m.revokedPins = counter("shardline_pins_revoked_total", "Snapshots of exports and backups that were given up for lack of room.")
	m.movedBytes = counter("shardline_slice_moved_bytes_total", "Bytes of slice files given new holders by repair or rebalancing.")
	m.mergedPoints = counter("shardline_slice_merged_points_total", "Points in the files that compaction has replaced.")
	m.manifestReads = counter("shardline_manifest_reads_total", "Manifests that were read because this node's cache lacked them.")
	m.jobSeconds = with.NewHistogramVec(prometheus.HistogramOpts{
		Name: "shardline_job_seconds", Help: "Time taken by seals, compactions, bulk writes and other jobs that store files.",
		Buckets: prometheus.ExponentialBuckets(0.004, 4, 8),
	}, []string{"kind"})

	// The gauges count the groups that this node leads, so that their sum over nodes counts each group once.
	gauge := func(name, help string, of func(*replica) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			var sum int64
			for _, r := range s.allReplicas() {
				if s.Host.Status(r.group).Leading {
					sum += of(r)
				}
			}
			return float64(sum)
		})
	}
	gauge("shardline_series", "Series in the groups that this node leads.",
		func(r *replica) int64 { return int64(r.state.SeriesCount()) })
	gauge("shardline_slice_runs", "Runs of those series in files. Compaction keeps them to 8 for each series in the newest window, and about 1 in each other.",
		func(r *replica) int64 { return r.state.LiveRuns() })
	gauge("shardline_run_table_bytes", "Memory of the runs that are not shelved in manifests, in the groups that this node leads.",
		func(r *replica) int64 { return r.state.TableBytes() })
	gauge("shardline_head_points", "Unsealed points in the groups that this node leads.",
		func(r *replica) int64 { return r.state.Stats().HeadPoints })
	gauge("shardline_files_short_of_copies", "Files with a dead holder or a missing or damaged copy, in the groups that this node leads.",
		func(r *replica) int64 { return r.summary(nil).ShortFiles })
	gauge("shardline_slice_unfinished_bytes", "Bytes of files that have yet to be rewritten in the newest format, with tiers, in the groups that this node leads.",
		func(r *replica) int64 { return r.upkeep.UnfinishedBytes() })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_index_fullness", Help: "Of the groups on this node, the highest share of an index's memory that its series take. At 1, new series are refused.",
	}, func() (most float64) {
		for _, r := range s.allReplicas() {
			most = max(most, float64(r.state.PromisedBytes())/float64(max(1, r.indexLimit())))
		}
		return most
	})
}
