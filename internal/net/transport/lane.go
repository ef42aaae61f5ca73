package transport

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// A full queue drops new messages. An empty one takes a message of any size.
	laneBytes    = 64 << 20
	laneMessages = 4096

	movePause = 100 * time.Millisecond
)

type laneKey struct {
	to   cluster.NodeID
	name string
}

// lane is the queue to one node. It has a goroutine for as long as it is in Network.lanes.
// Network.mu guards queue and bytes.
type lane struct {
	laneKey
	wake  chan struct{}
	queue [][]byte
	bytes int
}

// Receive implements rpc.Network.
func (n *Network) Receive(lane string, f func(cluster.NodeID, []byte)) { n.receivers.set(lane, f) }

// Send implements rpc.Network.
func (n *Network) Send(to cluster.NodeID, name string, message []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	key := laneKey{to, name}
	l := n.lanes[key]
	if l == nil {
		l = &lane{laneKey: key, wake: make(chan struct{}, 1)}
		n.lanes[key] = l
		go n.runLane(l)
	}
	if len(l.queue) > 0 && (l.bytes+len(message) > laneBytes || len(l.queue) >= laneMessages) {
		return
	}
	l.queue, l.bytes = append(l.queue, message), l.bytes+len(message)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// take swaps the queue for spare.
func (n *Network) take(l *lane, spare [][]byte) [][]byte {
	clear(spare)
	n.mu.Lock()
	defer n.mu.Unlock()
	queue := l.queue
	l.queue, l.bytes = spare[:0], 0
	return queue
}

// runLane sends until the connection fails or idles. What is queued by then is lost, and the next Send dials again.
func (n *Network) runLane(l *lane) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	defer func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.lanes, l.laneKey)
	}()
	deliver, err := n.connect(ctx, cancel, l)
	if err != nil {
		time.Sleep(redialPause)
		return
	}
	idle := time.NewTicker(n.t.idleTimeout)
	defer idle.Stop()
	var messages [][]byte
	for used := false; ; {
		select {
		case <-l.wake:
			used = true
			messages = n.take(l, messages)
			if deliver(messages) != nil {
				return
			}
			clear(messages)
		case <-idle.C:
			if !used {
				return
			}
			used = false
		case <-ctx.Done():
			return
		}
	}
}

// connect returns the function that delivers the lane's messages. It calls hungUp if the peer goes away.
func (n *Network) connect(ctx context.Context, hungUp func(), l *lane) (func([][]byte) error, error) {
	if l.to == n.self {
		return func(messages [][]byte) error {
			for _, m := range messages {
				n.receive(n.self, l.name, m)
			}
			return nil
		}, nil
	}
	peer, err := n.endpoint(l.to)
	if err != nil {
		return nil, err
	}
	dialled := make(chan struct{})
	go n.awaitMove(peer, dialled, hungUp)
	c, err := n.t.dial(ctx, peer, l.name)
	close(dialled)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, c.close)
	go func() {
		_, _ = c.r.Peek(1) // the peer never writes
		hungUp()
	}()
	return c.writeMessages, nil
}

// awaitMove ends a dial when the node gets another address. A hung process's kernel accepts, and keeps a greeting waiting.
func (n *Network) awaitMove(peer endpoint, dialled <-chan struct{}, moved func()) {
	for n.addr(peer.to) == peer.addr {
		select {
		case <-dialled:
			return
		case <-time.After(movePause):
		}
	}
	moved()
}

// writeMessages joins small messages in one write.
func (c *conn) writeMessages(all [][]byte) error {
	for messages := all; len(messages) > 0; {
		count, size := 0, frameHeaderBytes
		for ; count < len(messages) && len(messages[count]) <= copyBytes && size < fragmentBytes; count++ {
			size += frameHeaderBytes + len(messages[count])
		}
		b := burst{head: buffers.Get(size)[:0]}
		for _, m := range messages[:count] {
			b.head = append(appendFrameHeader(b.head, "", len(m)), m...)
			c.sent.Add(int64(len(m)))
		}
		var last []byte
		messages = messages[count:]
		if len(messages) > 0 {
			last, messages = messages[0], messages[1:]
			if err := checkSize("", last); err != nil {
				return err
			}
			b.head = appendFrameHeader(b.head, "", len(last))
			c.sent.Add(int64(len(last)))
		}
		// TLS copies what it is given, so that is a fragment at a time.
		for ; len(b.head)+len(last) > 0; b.head = nil {
			n := min(len(last), fragmentBytes)
			b.tail, last = last[:n], last[n:]
			if err := c.write(b); err != nil {
				return err
			}
		}
	}
	for _, m := range all {
		buffers.Put(m)
	}
	return nil
}

func (n *Network) serveLane(c *conn, from cluster.NodeID, name string) {
	for {
		_, message, err := readFrame(c.r, maxMessageBytes)
		if err != nil {
			return
		}
		n.receive(from, name, message)
	}
}

func (n *Network) receive(from cluster.NodeID, name string, message []byte) {
	if f, ok := n.receivers.get(name); ok {
		n.t.Received.WithLabelValues(name).Inc()
		f(from, message)
	}
}
