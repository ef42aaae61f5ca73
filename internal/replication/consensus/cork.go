package consensus

import (
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
)

// cork holds Raft's appends and their answers while a goroutine steps many groups in turn. A lane would otherwise write, and wake
// its peer, for nearly each one.
type cork struct {
	mu      locks.Mutex[cork]
	holders int
	held    []heldMessage
}

type heldMessage struct {
	to      cluster.NodeID
	lane    string
	message []byte
}

// together runs steps that send such messages.
func (h *Host) together(steps func()) {
	h.uncork(1)
	defer h.uncork(-1)
	steps()
}

func (h *Host) sendCorked(to cluster.NodeID, lane string, message []byte) {
	c := &h.cork
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holders > 0 {
		c.held = append(c.held, heldMessage{to, lane, message})
	} else {
		h.net.Send(to, lane, message)
	}
}

// uncork sends all that is held, and changes the number of holders. So one that waits for a busy replica holds up no other.
func (h *Host) uncork(change int) {
	c := &h.cork
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.held {
		h.net.Send(m.to, m.lane, m.message)
	}
	clear(c.held)
	c.held, c.holders = c.held[:0], c.holders+change
}
