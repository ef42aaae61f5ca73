package holder

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// presentWait is how long an answer waits for checks. They go on after it, so the asker asks again.
	presentWait    = time.Second
	presentTimeout = 5 * time.Second
	// Ever is a time before all checks.
	Ever time.Duration = -1 << 62
	// beforeStart is the time of the checks that earlier processes made.
	beforeStart = Ever / 2
)

// Presence is what a node has of some files. Those that it lacks are left out.
type Presence struct {
	Sound   []cluster.FileID // read in full since the time that was asked, with the manifest's checksum
	Damaged []cluster.FileID
	Unread  []cluster.FileID // still being checked
}

// Ask returns the same question about each file.
func Ask(refs []cluster.FileRef, since time.Duration) []Question {
	questions := make([]Question, len(refs))
	for i, ref := range refs {
		questions[i] = Question{ref, since}
	}
	return questions
}

// Present returns what this node has of the files. It has each copy checked whose last check is too old.
// To call a copy sound is a promise: see DropSurplus.
func (s *Store) Present(ctx context.Context, questions []Question) *Presence {
	for _, q := range questions {
		s.inherit(ctx, &q.File)
		s.mu.Lock()
		s.demandCheck(&q.File, q.Since)
		s.mu.Unlock()
	}
	patience, cancel := s.cfg.Runtime.WithTimeout(ctx, presentWait)
	defer cancel()
	has := new(Presence)
	for _, q := range questions {
		ref, since := &q.File, q.Since
		s.mu.Lock()
		c, done := s.copies[ref.ID], s.demandCheck(ref, since)
		s.mu.Unlock()
		if c == nil {
			continue
		}
		onDisk := true
		if done != nil {
			_ = s.cfg.Runtime.Wait(patience, done, sched.Forever)
		} else if info, err := s.cfg.FS.Stat(s.path(c)); err != nil || info.Size() != ref.Size {
			onDisk = false
			s.Doubt(ref)
		}
		s.mu.Lock()
		switch c = s.copies[ref.ID]; {
		case !onDisk || !c.serves(ref):
			has.Damaged = append(has.Damaged, ref.ID)
		case !c.checkedSince(since):
			has.Unread = append(has.Unread, ref.ID)
		default:
			c.promises++
			has.Sound = append(has.Sound, ref.ID)
		}
		s.mu.Unlock()
	}
	return has
}

// demandCheck returns what is closed after a copy's check, or nil if it needs none. It needs s.mu.
func (s *Store) demandCheck(ref *cluster.FileRef, since time.Duration) <-chan struct{} {
	c := s.copies[ref.ID]
	if !c.serves(ref) || c.checkedSince(since) {
		return nil
	}
	s.enqueue(c)
	return c.queued
}

func (c *localCopy) checkedSince(since time.Duration) bool { return c.checked && c.checkedAt >= since }

// PresentOn is Present on any node.
func (s *Store) PresentOn(ctx context.Context, node cluster.NodeID, questions []Question) (*Presence, error) {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, presentTimeout)
	defer cancel()
	ctx, stop := s.cfg.Scatter.Peers.While(ctx, node)
	defer stop()
	reply, err := checkMethod.Call(ctx, s.cfg.Net, node, &checkRequest{shift(questions, -s.cfg.Runtime.Now())})
	return (*Presence)(reply), err
}

// accuse has a node check its copy of a file, as it has sent other bytes.
func (s *Store) accuse(ctx context.Context, node cluster.NodeID, ref *cluster.FileRef) {
	question := Ask([]cluster.FileRef{*ref}, s.cfg.Runtime.Now())
	s.cfg.Runtime.Go(func() { _, _ = s.PresentOn(context.WithoutCancel(ctx), node, question) })
}

func (s *Store) serveCheck(ctx context.Context, req *checkRequest) (*checkReply, error) {
	return (*checkReply)(s.Present(ctx, shift(req.Questions, s.cfg.Runtime.Now()))), nil
}

// shift takes questions from one clock to another. Their time on the way only makes them stricter.
func shift(questions []Question, by time.Duration) []Question {
	shifted := slices.Clone(questions)
	for i := range shifted {
		shifted[i].Since += by
	}
	return shifted
}

// Tally counts the holders of a file.
type Tally struct{ Sound, Unread int }

// Confirm asks the holders of each file. A silent holder has none.
func (s *Store) Confirm(ctx context.Context, questions []Question) map[cluster.FileID]Tally {
	named := map[cluster.NodeID][]Question{}
	for _, q := range questions {
		for _, node := range q.File.Holders {
			named[node] = append(named[node], q)
		}
	}
	nodes := slices.Sorted(maps.Keys(named))
	answers := make([]Presence, len(nodes))
	_ = sched.Each(s.cfg.Runtime, len(nodes), len(nodes), func(i int) error {
		if has, err := s.PresentOn(ctx, nodes[i], named[nodes[i]]); err == nil {
			answers[i] = *has
		}
		return nil
	})
	tallies := map[cluster.FileID]Tally{}
	for _, has := range answers {
		for _, id := range has.Sound {
			tallies[id] = Tally{tallies[id].Sound + 1, tallies[id].Unread}
		}
		for _, id := range has.Unread {
			tallies[id] = Tally{tallies[id].Sound, tallies[id].Unread + 1}
		}
	}
	return tallies
}

func errNoCopy(id cluster.FileID) error {
	return fmt.Errorf("this node has no sound copy of slice %v", id)
}
