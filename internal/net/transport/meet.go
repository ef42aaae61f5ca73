package transport

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

const maxIntroductionBytes = 1 << 20

// meetCaller answers the greeting of a member, and finds out which of its processes that is.
func (n *Network) meetCaller(c *conn, g greeting) error {
	if err := c.introduce(n.roster.Introduce(g.from)); err != nil {
		return err
	}
	_, said, err := readFrame(c.r, maxIntroductionBytes)
	if err != nil {
		return err
	}
	if err := n.enter(c, g.from, said, g.lane); err != nil {
		return err
	}
	return c.socket.SetDeadline(time.Time{})
}

// meetCalled is the other side of meetCaller. It introduces itself also to a process that it will hang up on, which
// so learns that it has lost its place.
func (n *Network) meetCalled(c *conn, id cluster.NodeID, said []byte, lane string) error {
	if err := c.introduce(n.roster.Introduce(id)); err != nil {
		return err
	}
	return n.enter(c, id, said, lane)
}

func (c *conn) introduce(said []byte) error {
	return c.write(burst{head: appendFrameHeader(nil, "", len(said)), tail: said})
}

// enter leaves a connection open for as long as its process has the member's place. Lanes carry the votes.
func (n *Network) enter(c *conn, id cluster.NodeID, said []byte, lane string) error {
	leave, err := n.roster.Admit(id, said, lane != "", c.close)
	if err != nil {
		return err
	}
	context.AfterFunc(c.life, leave)
	return nil
}
