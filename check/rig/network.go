package rig

import (
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// links says which directions between nodes are cut.
type links func(from, to int) bool

// network relays the traffic between nodes. A cut holds bytes back, as TCP does over a link that loses all.
type network struct {
	cut atomic.Pointer[links] // nil when nothing is cut

	mu      sync.Mutex
	running map[int]attachment
	owners  map[uint32]int // the node that has each socket
	scanned time.Time
}

type attachment struct {
	listener net.Listener
	pid      int
}

// attach relays connections to the address front on to a node's own address.
func (w *network) attach(node, pid int, front, back string) error {
	listener, err := net.Listen("tcp", front)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running[node] = attachment{listener, pid}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go w.relay(conn, node, back)
		}
	}()
	return nil
}

// detach refuses connections to a node, as its machine would once it has ended.
func (w *network) detach(node int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if a, ok := w.running[node]; ok {
		a.listener.Close()
		delete(w.running, node)
	}
}

// dialler returns the node that opened a connection, or -1. Looking through the nodes' sockets is slow, so
// one scan serves all the connections that are older than it.
func (w *network) dialler(conn net.Conn, accepted time.Time) int {
	inode := peerInode(conn)
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.scanned.After(accepted) {
		w.scanned, w.owners = time.Now(), map[uint32]int{}
		for node, a := range w.running {
			for _, socket := range sockets(a.pid) {
				w.owners[socket] = node
			}
		}
	}
	if node, ok := w.owners[inode]; ok {
		return node
	}
	return -1
}

func (w *network) relay(in net.Conn, to int, back string) {
	defer in.Close()
	accepted := time.Now()
	out, err := net.Dial("tcp", back)
	if err != nil {
		return
	}
	defer out.Close()
	from := sync.OnceValue(func() int { return w.dialler(in, accepted) })
	done := make(chan struct{}, 2)
	go func() { w.pump(out, in, func(cut links) bool { return cut(from(), to) }); done <- struct{}{} }()
	go func() { w.pump(in, out, func(cut links) bool { return cut(to, from()) }); done <- struct{}{} }()
	<-done
}

func (w *network) pump(dst, src net.Conn, blocked func(links) bool) {
	buffer := make([]byte, 16<<10)
	for {
		n, err := src.Read(buffer)
		for cut := w.cut.Load(); cut != nil && blocked(*cut); cut = w.cut.Load() {
			time.Sleep(50 * time.Millisecond)
		}
		if _, failure := dst.Write(buffer[:n]); err != nil || failure != nil {
			return
		}
	}
}

// canCut reports whether this system tells who opened a connection. If not, a cut would cut nothing.
var canCut = sync.OnceValue(func() bool {
	listener, err := net.Listen("tcp", loopback(0))
	if err != nil {
		return false
	}
	defer listener.Close()
	out, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return false
	}
	defer out.Close()
	in, err := listener.Accept()
	if err != nil {
		return false
	}
	defer in.Close()
	return slices.Contains(sockets(os.Getpid()), peerInode(in))
})
