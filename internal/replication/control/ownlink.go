package control

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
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
func (s *Service) proofGap(t *cluster.Topology) time.Duration {
	return min(longestGap, s.deadAfter(t)*2/3)
}

// watchOwnLink exchanges echoes while this node leads and another is in trouble. It is apart from the warden, who may wait long.
func (s *Service) watchOwnLink(ctx context.Context) {
	rt := s.cfg.Runtime
	for sched.Sleep(ctx, rt, sched.Beat(rt, wardenPeriod)) == nil {
		t, err := s.leading()
		if err != nil {
			continue
		}
		s.notePulses(t)
		if witness := s.nextWitness(t); witness != 0 {
			rt.Go(func() { s.echoes(ctx, t, witness, longestGap) })
		}
	}
}

// notePulses takes a node that exchanges no pulses with this one to be as well off as the best that does.
func (s *Service) notePulses(t *cluster.Topology) {
	passing, failing := s.cfg.Host.Pulses()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range t.Nodes {
		if _, fails := slices.BinarySearch(failing, n.ID); !fails && len(passing) > 0 {
			s.link.pulsedAt[n.ID] = s.cfg.Runtime.Now()
		}
	}
}

// nextWitness returns the node with which to exchange an echo now, or zero.
func (s *Service) nextWitness(t *cluster.Topology) cluster.NodeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, link := s.cfg.Runtime.Now(), &s.link
	var sound, suspects []cluster.NodeID
	oldest := now
	for _, n := range t.Nodes {
		if n.State == cluster.Removed || n.ID == s.cfg.Net.Self() || s.lost(t, n) {
			continue
		}
		since := now - s.silence(n.ID, now)
		if r := s.reachOf(n); r != nil && (r.calling || r.failing) {
			since = min(since, max(r.since, s.since))
		}
		if now-since > 2*heartbeatPeriod(t) {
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
	pause := proofPause - wardenPeriod/2
	if link.overdue(now, s.proofGap(t)) { // each lost echo holds up other calls
		pause = s.deadAfter(t) / callsPerSpan
	}
	if now-link.askedAt < pause {
		return 0
	}
	link.askedAt = now
	if len(sound) == 0 { // any node's echo will do
		sound = suspects
	}
	return sound[s.cfg.Runtime.Rand()%uint64(len(sound))]
}

// echoes exchanges an echo with another node.
func (s *Service) echoes(ctx context.Context, t *cluster.Topology, node cluster.NodeID, within time.Duration) bool {
	if !s.cfg.Host.Echoes(ctx, node, within) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.link.prove(s.cfg.Runtime.Now(), s.proofGap(t))
	return true
}
