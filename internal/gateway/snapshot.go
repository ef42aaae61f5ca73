package gateway

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A token is URL-safe base64 of: a version byte, the cluster's ID in 8 bytes, a uvarint log index for
// each home group, and a CRC-32 of all that. Where devices are placed by a label, a uvarint generation comes before the indexes.
const (
	tokenVersion       = 1
	placedTokenVersion = 2
	tokenHeader        = 9
)

var tokenEncoding = base64.RawURLEncoding.Strict()

func encodeToken(clusterID uint64, cut cluster.Cut, generation uint64) string {
	b := binary.LittleEndian.AppendUint64(append(make([]byte, 0, 128), tokenVersion), clusterID)
	if generation != 0 {
		b[0] = placedTokenVersion
		b = binary.AppendUvarint(b, generation)
	}
	for _, index := range cut {
		b = binary.AppendUvarint(b, index)
	}
	return tokenEncoding.EncodeToString(binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func decodeToken(token string, topo *cluster.Topology) (cut cluster.Cut, generation uint64, _ error) {
	damaged := cluster.Errorf(cluster.BadRequest, "snapshot: not a token from an earlier answer, or damaged")
	b, err := tokenEncoding.DecodeString(token)
	end := len(b) - crc32.Size
	if err != nil || end < tokenHeader || b[0] != tokenVersion && b[0] != placedTokenVersion ||
		crc32.ChecksumIEEE(b[:end]) != binary.LittleEndian.Uint32(b[end:]) {
		return nil, 0, damaged
	}
	if binary.LittleEndian.Uint64(b[1:]) != topo.ClusterID {
		return nil, 0, cluster.Errorf(cluster.BadRequest, "snapshot: the token is from another cluster")
	}
	placed := b[0] == placedTokenVersion
	for b = b[tokenHeader:end]; len(b) > 0; {
		index, size := binary.Uvarint(b)
		if size <= 0 {
			return nil, 0, damaged
		}
		cut, b = append(cut, index), b[size:]
	}
	if placed && len(cut) > 0 {
		generation, cut = cut[0], cut[1:]
	}
	if len(cut) < topo.Homes().First {
		return nil, 0, damaged
	}
	return cut, generation, nil
}

// openSnapshot sets q.cut to a fresh cut, or to the one that the scope's token names.
func (q *query) openSnapshot(ctx context.Context) (err error) {
	defer func() {
		q.topo = q.gw.cfg.Control.Topology() // the cut may have newer groups
		q.metadata = q.topo.Metadata
	}()
	if q.scope.Snapshot != "" {
		q.cut, q.generation, err = decodeToken(q.scope.Snapshot, q.topo)
		if err != nil || covers(q.gw.cfg.Control.KnownCut(), q.cut) && q.generation <= q.topo.Generation() {
			return err
		}
	}
	latest, then, err := q.readCut(ctx)
	switch {
	case err != nil:
		return unavailable("no snapshot could be read from the control group: "+err.Error(), q.wholeScope())
	case q.cut == nil && then.Restore.Unfinished:
		return unavailable(fmt.Sprintf("the cluster has only part of backup %s: let that restore end, run it again, "+
			"or accept what is there with `shardline restore --abandon`", then.Restore.Backup), q.wholeScope())
	case q.cut == nil && then.Standby != nil && then.Standby.Shown.Backup == "":
		return unavailable("this cluster is a standby that has no whole backup yet", q.wholeScope())
	case q.cut == nil && then.StandbyRound() != nil:
		q.cut, q.generation = then.StandbyRound().Cut, then.StandbyRound().Generation
	case q.cut == nil:
		q.cut, q.generation = latest, then.Generation()
	case !covers(latest, q.cut) || q.generation > then.Generation():
		return cluster.Errorf(cluster.BadRequest, "snapshot: the token names a snapshot that this cluster has not taken")
	}
	return nil
}

// readCut returns the latest cut, and a topology that has its generation and says how far a full restore had come by then.
func (q *query) readCut(ctx context.Context) (cluster.Cut, *cluster.Topology, error) {
	for control := q.gw.cfg.Control; ; {
		before := control.Topology()
		cut, err := control.ReadCut(ctx)
		if err != nil || control.Topology().ReadsAs(before) {
			return cut, before, err
		}
	}
}

func (q *query) token() string { return encodeToken(q.topo.ClusterID, q.cut, q.generation) }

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
