package raftlog

import (
	"cmp"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
)

// stepCounts counts the synced pieces of each group's checkpoints.
type stepCounts struct {
	mu      locks.Mutex[stepCounts]
	byGroup map[cluster.GroupID]uint64
}

func (c *stepCounts) note(group cluster.GroupID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byGroup == nil {
		c.byGroup = map[cluster.GroupID]uint64{}
	}
	c.byGroup[group]++
}

// CheckpointProgress rises while a checkpoint of the group grows. It does not wait for the disk.
func (l *Log) CheckpointProgress(group cluster.GroupID) uint64 {
	l.steps.mu.Lock()
	defer l.steps.mu.Unlock()
	return l.steps.byGroup[group]
}

// StepsOf returns how many whole pieces a checkpoint of some size has.
func (l *Log) StepsOf(bytes int64) int64 { return bytes / l.stepBytes() }

func (l *Log) stepBytes() int64 { return cmp.Or(l.cfg.SyncBytes, syncStepBytes) }
