// Command loop measures what a round of the logs would cost if each node ran one loop for all its groups.
//
// It starts three processes with real Raft, the product's log and TLS. On each tick every node has a part for each group. The
// parts go to their leaders, are committed and applied, and are then covered by a cut. There are no clients, faults or reads,
// and to apply a part is only to copy it. journal/one-loop.md has the results.
package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

const nodes = 3

var (
	groups    = flag.Int("groups", 16, "home groups")
	tick      = flag.Duration("tick", 12*time.Millisecond, "between rounds")
	partBytes = flag.Int("part", 900, "bytes that each node has for each group in a round")
	duration  = flag.Duration("duration", 8*time.Second, "time to measure, after as much to warm up")
	port      = flag.Int("port", 9470, "the first of three on the loopback")
	self      = flag.Int("node", -1, "set for the processes that this one starts")
	dir       = flag.String("dir", "", "likewise")
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	if flag.Parse(); *self >= 0 {
		runNode()
		return
	}
	top := must(os.MkdirTemp("", "loop"))
	defer func() { check(os.RemoveAll(top)) }()
	var outputs []io.Reader
	for i := range nodes {
		own := []string{"-node", strconv.Itoa(i), "-dir", filepath.Join(top, strconv.Itoa(i))}
		cmd := exec.Command(os.Args[0], slices.Concat(os.Args[1:], own)...)
		cmd.Stderr, outputs = os.Stderr, append(outputs, must(cmd.StdoutPipe()))
		check(cmd.Start())
		defer func() { check(cmd.Wait()) }()
	}
	var perRound, wait time.Duration
	var syncs float64
	for _, output := range outputs {
		var cpu, median time.Duration
		var own float64
		must(fmt.Fscan(output, &cpu, &median, &own))
		perRound, wait, syncs = perRound+cpu, max(wait, median), syncs+own
	}
	fmt.Printf("a round takes %v of CPU and %.1f syncs on all nodes, and a median of %v from its tick to its cut\n", perRound, syncs, wait)
}

func runNode() {
	n := newNode(connect())
	n.run(*duration)
	before := sched.CPUTime(sched.Real)
	n.waits, n.syncs = nil, 0
	n.run(*duration)
	cpu, rounds := sched.CPUTime(sched.Real)-before, len(n.waits)
	slices.Sort(n.waits)
	fmt.Println(int64(cpu)/int64(rounds), int64(n.waits[rounds/2]), float64(n.syncs)/float64(rounds))
	n.run(time.Second) // the others may not have ended yet
}

// connect returns a connection to each other node, and the frames that come on them.
func connect() (peers [nodes]net.Conn, frames chan []byte) {
	address := func(node int) string { return fmt.Sprint("127.0.0.1:", *port+node) }
	source := httptest.NewTLSServer(nil) // for its certificate, which all processes share
	source.Close()
	listener := must(tls.Listen("tcp", address(*self), &tls.Config{Certificates: source.TLS.Certificates}))
	trusting := &tls.Config{RootCAs: rootsOf(source)}
	frames = make(chan []byte, 1024)
	go func() {
		for {
			go receive(must(listener.Accept()), frames)
		}
	}()
	time.Sleep(time.Second)
	for node := range nodes {
		if node != *self {
			peers[node] = must(tls.Dial("tcp", address(node), trusting))
		}
	}
	return peers, frames
}

func receive(conn net.Conn, frames chan<- []byte) {
	reader, size := bufio.NewReaderSize(conn, 64<<10), make([]byte, 4)
	for {
		if _, err := io.ReadFull(reader, size); err != nil {
			return
		}
		frame := make([]byte, binary.LittleEndian.Uint32(size))
		if _, err := io.ReadFull(reader, frame); err != nil {
			return
		}
		frames <- frame
	}
}

func rootsOf(server *httptest.Server) *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return roots
}
