package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/cluster"
)

const (
	// A full queue drops new messages. An empty one takes a message of any size.
	laneBytes    = 64 << 20
	laneMessages = 4096
	redialPause  = 20 * time.Millisecond
	laneProtocol = "shardline-lane"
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
	idle := time.NewTicker(idleTimeout)
	defer idle.Stop()
	var messages [][]byte
	for used := false; ; {
		select {
		case <-l.wake:
			used = true
			if messages = n.take(l, messages); deliver(messages) != nil {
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
	conn, err := n.dialLane(ctx, l)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	go func() {
		_, _ = conn.Read(make([]byte, 1)) // the peer never writes
		hungUp()
	}()
	w := bufio.NewWriterSize(conn, 16<<10)
	return func(messages [][]byte) error {
		for _, m := range messages {
			_, _ = w.Write(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(m)))) // Flush reports errors
			_, _ = w.Write(m)
			n.t.sent.Add(int64(len(m)))
		}
		return w.Flush()
	}, nil
}

func (n *Network) dialLane(ctx context.Context, l *lane) (io.ReadWriteCloser, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	req := n.t.request(ctx, n.addr(l.to), lanePrefix+l.name, n.route(l.to))
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", laneProtocol)
	resp, err := n.t.client.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	conn, ok := resp.Body.(io.ReadWriteCloser)
	if !ok || resp.StatusCode != http.StatusSwitchingProtocols {
		_, _ = io.Copy(io.Discard, resp.Body) // keeps the connection for the next try
		_ = resp.Body.Close()
		return nil, fmt.Errorf("node %d refused the lane: %s", l.to, resp.Status)
	}
	return conn, nil
}

func (n *Network) serveLane(w http.ResponseWriter, from cluster.NodeID, name string) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	n.t.open.Add(1)
	defer n.t.open.Add(-1)
	defer conn.Close()
	defer context.AfterFunc(n.ctx, func() { _ = conn.Close() })()
	const accept = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + laneProtocol + "\r\n\r\n"
	if _, err := io.WriteString(conn, accept); err != nil {
		return
	}
	r := bufio.NewReaderSize(conn, 16<<10)
	for {
		size, err := binary.ReadUvarint(r)
		if err != nil {
			return
		}
		message, err := readMessage(r, int64(size))
		if err != nil {
			return
		}
		n.receive(from, name, message)
	}
}

func (n *Network) receive(from cluster.NodeID, name string, message []byte) {
	if f, ok := n.receivers.get(name); ok {
		f(from, message)
	}
}
