package raftlog

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
)

// EndsAlone reports whether the last batch that can be read in a damaged log is of a group whose only voter is this
// node. It stands in for a sync mark that is missing. Only the end counts, as the start may date from before others joined.
func EndsAlone(cfg Config) bool {
	l, ended := &Log{cfg: cfg}, false
	data := l.remainsOfLastSegment()
	for at := len(data) - chunkHeaderBytes - 1; at >= 0; at-- {
		switch data[at+chunkHeaderBytes] {
		case kindEnd:
			ended = ended || recordAt(data[at:]) != nil
		case kindState:
			if rec := recordAt(data[at:]); ended && rec != nil {
				if u, err := new(segment).decode(rec, 0); err == nil && len(u.State.Members.Voters) > 0 {
					return l.votesAlone(u.State)
				}
			}
		}
	}
	return false
}

// recordAt returns the record that data begins with, or nil unless that is sound and in one chunk.
func recordAt(data []byte) []byte {
	const wholeChunk = 1 // a chunk's header is its checksum, length and type
	if len(data) < chunkHeaderBytes {
		return nil
	}
	size := int(binary.LittleEndian.Uint16(data[4:]))
	if data[6] != wholeChunk || size < 5 || chunkHeaderBytes+size > len(data) {
		return nil
	}
	next, err := record.NewReader(bytes.NewReader(data[:chunkHeaderBytes+size]), 0).Next()
	if err != nil {
		return nil
	}
	rec, err := io.ReadAll(next)
	if err != nil {
		return nil
	}
	return rec
}

// remainsOfLastSegment has zeros for the sectors that cannot be read.
func (l *Log) remainsOfLastSegment() []byte {
	const sectorBytes = 4 << 10
	names, _ := l.cfg.FS.List(l.cfg.Dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	if len(names) == 0 {
		return nil
	}
	file, err := l.cfg.FS.Open(l.cfg.FS.PathJoin(l.cfg.Dir, slices.Max(names)))
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	data := make([]byte, info.Size())
	for at := 0; at < len(data); at += sectorBytes {
		_, _ = file.ReadAt(data[at:min(at+sectorBytes, len(data))], int64(at))
	}
	return data
}
