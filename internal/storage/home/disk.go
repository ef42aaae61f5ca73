package home

import (
	"github.com/shardline/shardline/internal/storage/space"
)

// promiseSpace sets disk space aside for sealing the heads, and for two checkpoints at once.
func (s *Service) promiseSpace(replicas []*replica) {
	var p space.Promises
	var largest, second int64
	for _, r := range replicas {
		head := r.state.Stats().HeadBytes
		checkpoint := head + r.indexBytes()/2 + r.state.RegistryBytes()
		p.SealBytes += head
		largest, second = max(largest, checkpoint), max(second, min(largest, checkpoint))
	}
	p.CheckpointBytes = largest + second
	s.Space.Disk().Promise(p)
}

// checkDisks fails if too many of the group's members have reached the level.
func (r *replica) checkDisks(level space.Level) error {
	return r.svc.Space.Check(r.svc.Host.Status(r.group).Voters, level)
}
