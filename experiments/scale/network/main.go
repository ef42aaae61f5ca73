// Network is the control for scale-out: the calls of a dashboard on bare TCP, and a fixed amount of computing, with
// nothing of the product. What it loses on more machines is the network's share. See journal/scale-out-0.4.0.md.
//
// Start it on all machines at once. Each prints the dashboards a second that it finished:
//
//	network --self 0 --peers a:7000,b:7000,c:7000 --calls 2 --work 10ms
package main

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"
)

const (
	requestBytes = 300
	// hashTime is about how long one turn of compute takes. Machines differ, but each does the same at every size.
	hashTime = 2 * time.Microsecond
)

type options struct {
	Self     int           `help:"This machine's place among the peers."`
	Peers    []string      `help:"All machines."`
	Calls    int           `help:"Calls for a dashboard."`
	Rounds   int           `default:"2" help:"Rounds that those are spread over."`
	Moved    int           `default:"200000" help:"Bytes of all their replies."`
	Answer   int           `default:"200000" help:"Bytes of one more reply, which stands for the client's."`
	Work     time.Duration `default:"10ms" help:"Computing for a dashboard."`
	InFlight int           `default:"12" help:"Dashboards that each machine keeps open."`
	WarmUp   time.Duration `default:"3s"`
	Duration time.Duration `default:"6s"`
}

func main() {
	var o options
	kong.Parse(&o)
	_, port, _ := net.SplitHostPort(o.Peers[o.Self])
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			go answer(c)
		}
	}()
	var peers []*peer
	for _, addr := range slices.Delete(o.Peers, o.Self, o.Self+1) {
		peers = append(peers, dial(addr))
	}
	var done atomic.Int64
	for range o.InFlight {
		go func() {
			for {
				o.dashboard(peers)
				done.Add(1)
			}
		}()
	}
	time.Sleep(o.WarmUp)
	before := done.Load()
	time.Sleep(o.Duration)
	fmt.Printf("rate=%.1f\n", float64(done.Load()-before)/o.Duration.Seconds())
	time.Sleep(o.WarmUp) // the others may have begun later
}

func (o *options) dashboard(peers []*peer) {
	var round sync.WaitGroup
	for r := range o.Rounds {
		order := rand.Perm(len(peers))
		for i := range (o.Calls + r) / o.Rounds {
			peers[order[i%len(order)]].call(o.Moved/o.Calls, &round)
		}
		round.Wait()
	}
	var block [4096]byte
	for i := range o.Work / hashTime {
		block[i%4096] = sha256.Sum256(block[:])[0]
		if i%100 == 0 { // as the product's turns on a core do, let replies pass
			runtime.Gosched()
		}
	}
	peers[rand.IntN(len(peers))].call(o.Answer, &round)
	round.Wait()
}

// answer sends, for each request, as many bytes as it asks for.
func answer(c net.Conn) {
	r, request, zeros := bufio.NewReader(c), make([]byte, requestBytes), make([]byte, 4<<20)
	for {
		if _, err := io.ReadFull(r, request); err != nil {
			return
		}
		if _, err := c.Write(zeros[:binary.LittleEndian.Uint32(request)]); err != nil {
			return
		}
	}
}

// peer is a connection whose replies come in the order of their requests.
type peer struct {
	mu      sync.Mutex
	conn    net.Conn
	waiting chan waiter
}

type waiter struct {
	bytes int
	round *sync.WaitGroup
}

func dial(addr string) *peer {
	c, err := net.Dial("tcp", addr)
	for ; err != nil; c, err = net.Dial("tcp", addr) {
		time.Sleep(20 * time.Millisecond)
	}
	p := &peer{conn: c, waiting: make(chan waiter, 1024)}
	go func() {
		r := bufio.NewReaderSize(c, 64<<10)
		for w := range p.waiting {
			if _, err := r.Discard(w.bytes); err != nil {
				return
			}
			w.round.Done()
		}
	}()
	return p
}

func (p *peer) call(replyBytes int, round *sync.WaitGroup) {
	var request [requestBytes]byte
	binary.LittleEndian.PutUint32(request[:], uint32(replyBytes))
	round.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting <- waiter{replyBytes, round}
	_, _ = p.conn.Write(request[:]) // a peer that has gone ends the run
}
