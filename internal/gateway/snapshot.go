package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
)

// snapshot is what a token names.
type snapshot struct {
	cut        cluster.Cut
	generation uint64 // see cluster.Placement
	revision   uint64 // of the cluster.Metadata
	// version is the cluster's, which decides what some requests mean. A token has it only from Version8 on, and else it is zero.
	version cluster.Version
	// member is to whom the token was given, so that a result in several requests has one scope. It too waits for Version8.
	member access.Member
}

// A token is URL-safe base64 of: a version byte, the cluster's ID in 8 bytes, some uvarints, and a CRC-32 of all that. The
// uvarints end with a log index for each home group. A token has the lowest version that can name its snapshot.
const (
	plainToken     = 1
	placedToken    = 2 // the generation comes first
	revisedToken   = 3 // the generation, and then the revision
	versionedToken = 4 // those, and then the cluster's version
	memberToken    = 5 // those, and then the digests of a member's name and scope
	tokenHeader    = 9
)

var tokenEncoding = base64.RawURLEncoding.Strict()

func encodeToken(clusterID uint64, s snapshot) string {
	b := binary.LittleEndian.AppendUint64(append(make([]byte, 0, 128), plainToken), clusterID)
	versioned := s.version >= cluster.Version8
	if s.generation != 0 || s.revision != 0 || versioned {
		b[0] = placedToken
		b = binary.AppendUvarint(b, s.generation)
	}
	if s.revision != 0 || versioned {
		b[0] = revisedToken
		b = binary.AppendUvarint(b, s.revision)
	}
	if versioned {
		b[0] = versionedToken
		b = binary.AppendUvarint(b, uint64(s.version))
	}
	if versioned && s.member != (access.Member{}) {
		b[0] = memberToken
		b = binary.AppendUvarint(binary.AppendUvarint(b, s.member.Name), s.member.Scope)
	}
	for _, index := range s.cut {
		b = binary.AppendUvarint(b, index)
	}
	return tokenEncoding.EncodeToString(binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func decodeToken(token string, topo *cluster.Topology) (s snapshot, _ error) {
	damaged := cluster.Errorf(cluster.BadRequest, "snapshot: not a token from an earlier answer, or damaged")
	b, err := tokenEncoding.DecodeString(token)
	end := len(b) - crc32.Size
	if err != nil || end < tokenHeader || b[0] < plainToken || b[0] > memberToken ||
		crc32.ChecksumIEEE(b[:end]) != binary.LittleEndian.Uint32(b[end:]) {
		return s, damaged
	}
	if binary.LittleEndian.Uint64(b[1:]) != topo.ClusterID {
		return s, cluster.Errorf(cluster.BadRequest, "snapshot: the token is from another cluster")
	}
	var numbers []uint64
	for rest := b[tokenHeader:end]; len(rest) > 0; {
		number, size := binary.Uvarint(rest)
		if size <= 0 {
			return s, damaged
		}
		numbers, rest = append(numbers, number), rest[size:]
	}
	beforeCut := [...]int{placedToken: 1, revisedToken: 2, versionedToken: 3, memberToken: 5}[b[0]]
	if len(numbers) < beforeCut+topo.Homes().First {
		return s, damaged
	}
	s.cut = numbers[beforeCut:]
	if b[0] >= placedToken {
		s.generation = numbers[0]
	}
	if b[0] >= revisedToken {
		s.revision = numbers[1]
	}
	if b[0] >= versionedToken {
		if numbers[2] < uint64(cluster.Version8) || numbers[2] > math.MaxUint16 {
			return s, damaged
		}
		s.version = cluster.Version(numbers[2])
	}
	if b[0] >= memberToken {
		s.member = access.Member{Name: numbers[3], Scope: numbers[4]}
	}
	return s, nil
}

// openSnapshot sets the query's cut, generation, metadata and version: to fresh ones, or to those that the scope's token names.
func (q *query) openSnapshot(ctx context.Context) error {
	find := q.freshSnapshot
	if q.scope.Snapshot != "" || q.cut != nil {
		find = q.namedSnapshot
	}
	asked := q.gw.rt.Now()
	s, err := find(ctx)
	q.nodes.Waits.Snapshot += q.gw.rt.Now() - asked
	q.topo = q.gw.cfg.Control.Topology() // the cut may have newer groups
	if err != nil {
		return err
	}
	if q.scope.Snapshot != "" && q.topo.Standby != nil && s.cut.Clock() < q.topo.OverrideClock {
		return cluster.ErrStandbyOverridden
	}
	if q.member.ChangedSince(s.member) {
		return cluster.Errorf(cluster.SnapshotExpired, "snapshot: the scope of your user groups has changed since it was taken, so read the result again from its start")
	}
	metadata, known := q.topo.MetadataAt(s.revision)
	if !known {
		return cluster.Errorf(cluster.SnapshotExpired, "snapshot: the cluster no longer knows the holds and the labels of devices that it had then")
	}
	q.cut, q.generation, q.metadata, q.version = s.cut, s.generation, metadata, s.version
	if s.version == 0 {
		q.version = min(cmp.Or(q.topo.RaisedFrom, q.topo.InUse()), cluster.Version7)
	}
	return nil
}

// hadAlready is has before the query is admitted. It opens the snapshot early unless the node knows the answer.
func (q *query) hadAlready(ctx context.Context, v cluster.Version) (bool, error) {
	if q.scope.Snapshot == "" && q.cut == nil && q.topo.Has(v) || q.topo.Has(cluster.Version8) && cmp.Or(q.topo.RaisedFrom, cluster.Version7) >= v {
		return true, nil
	}
	err := q.openSnapshot(ctx)
	return q.has(v), err
}

// has reports whether the cluster had a version at the query's snapshot, which must be open. What a request means goes by
// that, so that a token gives one answer on either side of an upgrade.
func (q *query) has(v cluster.Version) bool { return q.version >= v }

func (q *query) freshSnapshot(ctx context.Context) (snapshot, error) {
	latest, then, err := q.readCut(ctx)
	switch {
	case err != nil:
		return snapshot{}, err
	case then.Restore.Unfinished:
		return snapshot{}, unavailable(fmt.Sprintf("the cluster has only part of backup %s: let that restore end, run it again, "+
			"or accept what is there with `shardline restore --abandon`", then.Restore.Backup), q.wholeScope())
	case then.Standby != nil && then.Standby.Shown.Backup == "":
		return snapshot{}, unavailable("this cluster is a standby that has no whole backup yet", q.wholeScope())
	case then.StandbyRound() != nil:
		round := then.StandbyRound()
		return snapshot{round.Cut, round.Generation, round.Metadata.RevisionNumber(), then.InUse(), q.member}, nil
	}
	return snapshot{latest, then.Generation(), then.Metadata.RevisionNumber(), then.InUse(), q.member}, nil
}

// namedSnapshot returns that of the token, or the one that the query has opened before, once this node knows of it.
func (q *query) namedSnapshot(ctx context.Context) (s snapshot, err error) {
	if q.scope.Snapshot == "" {
		return q.snapshot(), nil
	}
	s, err = decodeToken(q.scope.Snapshot, q.topo)
	// A token without a version goes by the topology, in which this node may have missed a rise.
	if err != nil || s.isTaken(q.gw.cfg.Control.KnownCut(), q.topo) && q.topo.Has(cluster.Version7) {
		return s, err
	}
	latest, then, err := q.readCut(ctx)
	if err == nil && !s.isTaken(latest, then) {
		err = cluster.Errorf(cluster.BadRequest, "snapshot: the token names a snapshot that this cluster has not taken")
	}
	return s, err
}

// isTaken reports whether the snapshot is no later than a cut and a topology.
func (s snapshot) isTaken(cut cluster.Cut, t *cluster.Topology) bool {
	return covers(cut, s.cut) && s.generation <= t.Generation() && s.revision <= t.Version && t.Has(s.version)
}

// readCut returns the latest cut, and a topology that has its generation, metadata and version, and says how far a full restore had come by then.
func (q *query) readCut(ctx context.Context) (cluster.Cut, *cluster.Topology, error) {
	if q.gw.readingCut.Add(1) == 1 {
		q.gw.cutlessAt.Store(int64(q.gw.rt.Now()))
	}
	defer q.gw.readingCut.Add(-1)
	for control := q.gw.cfg.Control; ; {
		before := control.Topology()
		cut, err := control.ReadCut(ctx)
		if err != nil {
			return nil, nil, unavailable("no snapshot could be read from the control group: "+err.Error(), q.wholeScope())
		}
		q.gw.cutlessAt.Store(int64(q.gw.rt.Now()))
		if after := control.Topology(); after.ReadsAs(before) && after.InUse() == before.InUse() {
			return cut, before, nil
		}
	}
}

func (q *query) snapshot() snapshot {
	return snapshot{q.cut, q.generation, q.metadata.RevisionNumber(), q.version, q.member}
}

func (q *query) token() string { return encodeToken(q.topo.ClusterID, q.snapshot()) }

func covers(later, earlier cluster.Cut) bool {
	if len(later) < len(earlier) {
		return false
	}
	for g, index := range earlier {
		if later[g] < index {
			return false
		}
	}
	return true
}
