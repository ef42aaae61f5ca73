package raftlog

import (
	"slices"

	"github.com/shardline/shardline/internal/base/locks"
)

// To sync a file that grows takes twice as long as to sync one that is written over. So a full segment that is no longer needed
// becomes a spare, and then a new segment. Its stale records are no part of that one, as each checksum has a key from its salt.
//
// A node that is some group's only voter salts no checksum and reuses nothing. What is left of its log is then all its own,
// and can be read without the header: see EndsAlone.

// mostSpares bounds the disk that waits to be reused.
const mostSpares = 4

// spares is shared by Write and Trim.
type spares struct {
	mu    locks.Mutex[spares]
	fit   []uint64 // the segments that may become spares
	paths []string
}

// salts reports whether a segment that takes some updates may have salted checksums.
func (l *Log) salts(updates []Update) bool {
	return l.cfg.MayReuse != nil && l.cfg.MayReuse() && !l.votesAloneAfter(updates)
}

func (l *Log) votesAloneAfter(updates []Update) bool {
	if slices.ContainsFunc(updates, func(u Update) bool { return l.votesAlone(u.State) }) {
		return true
	}
	for _, s := range l.states {
		if l.votesAlone(s) {
			return true
		}
	}
	return false
}

func (s *spares) noteFit(segment uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fit = append(s.fit, segment)
}

// wants reports whether a segment that is being trimmed should become a spare.
func (s *spares) wants(segment uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	fit := slices.Contains(s.fit, segment)
	s.fit = slices.DeleteFunc(s.fit, func(n uint64) bool { return n <= segment })
	return fit && len(s.paths) < mostSpares
}

func (s *spares) put(path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paths = append(s.paths, path)
}

// take returns "" if there is none.
func (s *spares) take() (path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.paths) > 0 {
		path, s.paths = s.paths[0], s.paths[1:]
	}
	return path
}

// DropSpares deletes the files that wait to be reused. Open deletes any that is left.
func (l *Log) DropSpares() {
	for path := l.spares.take(); path != ""; path = l.spares.take() {
		_ = l.cfg.FS.Remove(path)
	}
}
