package rig

import (
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// network relays the traffic between nodes. A cut holds bytes back, as TCP does over a link that loses all.
type network struct {
	mu        sync.Mutex
	listeners []net.Listener
	pids      []int // by node
	cut       func(from, to int) bool
}

func (w *network) own(node, pid int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.pids) <= node {
		w.pids = append(w.pids, 0)
	}
	w.pids[node] = pid
}

// setCut says which directions are cut. Nil heals the network.
func (w *network) setCut(cut func(from, to int) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cut = cut
}

func (w *network) isCut(from, to int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.cut != nil && w.cut(from, to)
}

// listen relays connections to the address front on to a node's own address.
func (w *network) listen(node int, front, back string) error {
	listener, err := net.Listen("tcp", front)
	if err != nil {
		return err
	}
	w.listeners = append(w.listeners, listener)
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

func (w *network) relay(in net.Conn, to int, back string) {
	defer in.Close()
	out, err := net.Dial("tcp", back)
	if err != nil {
		return
	}
	defer out.Close()
	w.mu.Lock()
	pids := slices.Clone(w.pids)
	w.mu.Unlock()
	from := dialler(in, pids)
	done := make(chan struct{}, 2)
	go func() { w.pump(out, in, from, to); done <- struct{}{} }()
	go func() { w.pump(in, out, to, from); done <- struct{}{} }()
	<-done
}

func (w *network) pump(dst, src net.Conn, from, to int) {
	buffer := make([]byte, 64<<10)
	for {
		n, err := src.Read(buffer)
		for w.isCut(from, to) {
			time.Sleep(20 * time.Millisecond)
		}
		if _, failure := dst.Write(buffer[:n]); err != nil || failure != nil {
			return
		}
	}
}

func (w *network) close() {
	w.setCut(nil)
	for _, listener := range w.listeners {
		listener.Close()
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
	return dialler(in, []int{os.Getpid()}) == 0
})
