package liveness

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A lost large packet holds up every call behind it, heartbeats too. So a node's trouble may lie in the leader's own link, or
// in all links. Unless its pulses fail as well, it counts only for as long as echoes from some node keep coming back.
const (
	proofPause = time.Second
	longestGap = 5 * time.Second
)

// ownLink is what the leader knows of its own link.
type ownLink struct {
	// Echoes came back from provenSince to provenAt, each in good time if one was wanted.
	provenSince, provenAt time.Duration
	wantedSince           time.Duration // zero while no node is in trouble
	askedAt               time.Duration
	// pulsedAt is when small packets last seemed to pass to each node and back.
	pulsedAt map[cluster.NodeID]time.Duration
}

// overdue reports whether an echo has been wanted for longer than gap.
func (l *ownLink) overdue(now, gap time.Duration) bool {
	return l.wantedSince != 0 && now-max(l.wantedSince, l.provenAt) > gap
}

// prove notes that an echo has come back.
func (l *ownLink) prove(now, gap time.Duration) {
	if l.overdue(now, gap) {
		l.provenSince = now
	}
	l.provenAt = now
}

// provenFor returns how much of the time since a moment lies in the latest run of echoes.
func (l *ownLink) provenFor(since, now time.Duration) time.Duration {
	return min(now, l.provenAt+2*proofPause) - max(since, l.provenSince)
}

// proofGap is the longest wait for an echo that does not end a run.
func (s *Roll) proofGap(t *cluster.Topology) time.Duration {
	return min(longestGap, s.DeadAfter(t)*2/3)
}

// WatchOwnLink exchanges an echo, if one is due while another node is in trouble. It does not wait.
func (s *Roll) WatchOwnLink(ctx context.Context, t *cluster.Topology) {
	s.notePulses(t)
	if witness := s.nextWitness(t); witness != 0 {
		s.rt.Go(func() { s.echoes(ctx, t, witness, longestGap) })
	}
}

// notePulses takes a node that exchanges no pulses with this one to be as well off as the best that does.
func (s *Roll) notePulses(t *cluster.Topology) {
	passing := s.table.Pulses.matching(func(p *partner) bool { return p.watched && !p.unheard && !p.deaf })
	failing := s.table.Pulses.matching(func(p *partner) bool { return p.watched && (p.unheard || p.deaf) })
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range t.Nodes {
		if _, fails := slices.BinarySearch(failing, n.ID); !fails && len(passing) > 0 {
			s.link.pulsedAt[n.ID] = s.rt.Now()
		}
	}
}

// nextWitness returns the node with which to exchange an echo now, or zero.
func (s *Roll) nextWitness(t *cluster.Topology) cluster.NodeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, link := s.rt.Now(), &s.link
	var sound, suspects []cluster.NodeID
	oldest := now
	for _, n := range t.Nodes {
		if n.State == cluster.Removed || n.ID == s.table.Self() || s.lost(t, n) {
			continue
		}
		since := now - s.silence(n.ID, now)
		if r := s.reachOf(n); r != nil && (r.calling || r.failing) {
			since = min(since, max(r.since, s.since))
		}
		if now-since > 2*HeartbeatPeriod(t) {
			suspects, oldest = append(suspects, n.ID), min(oldest, since)
		} else if n.State != cluster.Dead {
			sound = append(sound, n.ID)
		}
	}
	if len(suspects) == 0 {
		link.wantedSince = 0
		return 0
	}
	link.wantedSince = max(oldest, 1)
	pause := proofPause - RollPeriod/2
	if link.overdue(now, s.proofGap(t)) { // each lost echo holds up other calls
		pause = s.DeadAfter(t) / callsPerSpan
	}
	if now-link.askedAt < pause {
		return 0
	}
	link.askedAt = now
	if len(sound) == 0 { // any node's echo will do
		sound = suspects
	}
	return sound[s.rt.Rand()%uint64(len(sound))]
}

// echoes exchanges an echo with another node.
func (s *Roll) echoes(ctx context.Context, t *cluster.Topology, node cluster.NodeID, within time.Duration) bool {
	if !s.table.Echoes(ctx, node, within) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.link.prove(s.rt.Now(), s.proofGap(t))
	return true
}
