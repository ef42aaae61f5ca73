package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A layout names a joiner before that votes, and a damaged log may not say whether it ever did. So a node that may have
// been a sole voter gives up damaged files only once a peer has vouched that the group has other voters.

// vouchLimit is how long one try waits for the peers.
const vouchLimit = 2 * time.Second

// ErrUnvouched comes with raftlog.ErrDamaged while no peer has vouched for a group. A later try may succeed.
var ErrUnvouched = errors.New("no other node has said that it has a copy")

// canvass is one try to have groups vouched for.
type canvass struct {
	self  cluster.NodeID
	nonce uint64
	heard sched.Signal

	mu   locks.Mutex[canvass]
	open map[cluster.GroupID][]cluster.NodeID // the groups that are left, and whom to ask
}

// vouches reports whether a peer knows that the group has another voter than the node which asks.
func (rep report) vouches(asker cluster.NodeID) bool {
	ended := rep.Last.Index > 0 && superseded(rep.Last, rep.Term) && !rep.Reigned // the asker may be an override's heir; a reign's is never alone
	return !ended && slices.ContainsFunc(rep.Members.Voters, func(n cluster.NodeID) bool { return n != asker })
}

func (c *canvass) hear(group cluster.GroupID, rep report) {
	if rep.Nonce == c.nonce && rep.vouches(c.self) {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.open, group)
		c.heard.Notify()
	}
}

func (c *canvass) left() map[cluster.GroupID][]cluster.NodeID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.open)
}

// hearVouches is all that a host receives while it has no log. It must answer no question, as it cannot tell what it has.
func (h *Host) hearVouches(_ cluster.NodeID, message []byte) {
	if len(message) < envelopeBytes || message[0] != kindReport {
		return
	}
	var rep report
	if _, err := rep.UnmarshalMsg(message[envelopeBytes:]); err == nil {
		h.noteVouch(groupOf(message), rep)
	}
}

func (h *Host) noteVouch(group cluster.GroupID, rep report) {
	if c := h.canvass.Load(); c != nil {
		c.hear(group, rep)
	}
}

// requireVouches returns nil once each group has been vouched for by one of its nodes, or else the damage and what to do.
func (h *Host) requireVouches(ctx context.Context, layouts map[cluster.GroupID][]cluster.NodeID, damage error) error {
	if len(layouts) == 0 {
		return nil
	}
	c := &canvass{self: h.self, nonce: h.rt.Rand(), heard: sched.NewSignal(), open: maps.Clone(layouts)}
	h.canvass.Store(c)
	defer h.canvass.CompareAndSwap(c, nil)
	for askAt, end := h.rt.Now(), h.rt.Now()+vouchLimit; ; {
		left, now := c.left(), h.rt.Now()
		groups := slices.Sorted(maps.Keys(left))
		if len(groups) == 0 {
			return nil
		}
		if now >= end || ctx.Err() != nil {
			return errUnvouched(damage, groups)
		}
		if now >= askAt {
			askAt = now + askInterval
			for _, group := range groups {
				for _, node := range left[group] {
					if node != h.self {
						h.send(node, kindQuestion, group, &question{Nonce: c.nonce, Silent: true})
					}
				}
			}
		}
		_ = h.rt.Wait(ctx, c.heard, askAt-now)
	}
}

func errUnvouched(damage error, groups []cluster.GroupID) error {
	const mostNamed = 4
	var names []string
	for _, group := range groups[:min(len(groups), mostNamed)] {
		names = append(names, GroupName(group))
	}
	if len(groups) > mostNamed {
		names = append(names, fmt.Sprintf("%d more", len(groups)-mostNamed))
	}
	return fmt.Errorf("%w; %w of %s, so the files are kept: start the other nodes, or restore this node's directory from a backup, "+
		"or empty it if they do have one", damage, ErrUnvouched, strings.Join(names, ", "))
}
