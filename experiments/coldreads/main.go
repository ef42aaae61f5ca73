//go:build linux

// Command coldreads compares ways to read small extents of a file that is far larger than the page cache.
//
//	go run -C experiments ./coldreads FILE GIB
//
// It writes FILE if need be. CPU is the whole machine's, since interrupts and page reclaim are a large part of it,
// so run it on an idle one. With enough free memory for the file, pass -warm to time cached reads instead.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"hash/crc32"
	"log"
	mathrand "math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const page = 4096

var (
	warm     = flag.Bool("warm", false, "keep the file in the page cache")
	inFlight = flag.Int("depth", 64, "reads in flight")
	length   = flag.Duration("time", 3*time.Second, "for each way and size")
	crcTable = crc32.MakeTable(crc32.Castagnoli)
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

type file struct {
	buffered, direct int
	mapped           []byte
}

// way returns an extent's bytes, in buffer if it needs one.
type way func(at, n int, buffer []byte) []byte

func pages(at, n int) (from, to int) { return at &^ (page - 1), (at + n + page - 1) &^ (page - 1) }

func (f *file) fault(at, n int, _ []byte) []byte { return f.mapped[at : at+n] }

// populate asks whether the pages are in memory, and if not has them read and mapped.
func (f *file) populate(at, n int, buffer []byte) []byte {
	from, to := pages(at, n)
	if !resident(f.mapped[from:to], buffer) {
		check(unix.Madvise(f.mapped[from:to], unix.MADV_WILLNEED))
		check(unix.Madvise(f.mapped[from:to], unix.MADV_POPULATE_READ))
	}
	return f.mapped[at : at+n]
}

func (f *file) pread(at, n int, buffer []byte) []byte {
	return buffer[:must(unix.Pread(f.buffered, buffer[:n], int64(at)))]
}

// tryFirst is how a reader would learn that it must give up its core.
func (f *file) tryFirst(at, n int, buffer []byte) []byte {
	if got, _ := unix.Preadv2(f.buffered, [][]byte{buffer[:n]}, int64(at), unix.RWF_NOWAIT); got == n {
		return buffer[:n]
	}
	return f.pread(at, n, buffer)
}

func (f *file) preadDirect(at, n int, buffer []byte) []byte {
	from, to := pages(at, n)
	must(unix.Pread(f.direct, buffer[:to-from], int64(from)))
	return buffer[at-from:][:n]
}

func (r *ring) way(fd int) way {
	return func(at, n int, buffer []byte) []byte {
		from, to := pages(at, n)
		r.read(fd, buffer[:to-from], from)
		return buffer[at-from:][:n]
	}
}

func open(path string, size int) *file {
	if info, err := os.Stat(path); err != nil || info.Size() != int64(size) {
		out, block := must(os.Create(path)), make([]byte, 1<<20)
		must(rand.Read(block))
		for range size >> 20 {
			must(out.Write(block))
		}
		check(out.Sync())
		check(out.Close())
	}
	f := &file{buffered: must(unix.Open(path, unix.O_RDONLY, 0)), direct: must(unix.Open(path, unix.O_RDONLY|unix.O_DIRECT, 0))}
	f.mapped = must(unix.Mmap(f.buffered, 0, size, unix.PROT_READ, unix.MAP_SHARED))
	check(unix.Madvise(f.mapped, unix.MADV_RANDOM))
	check(unix.Fadvise(f.buffered, 0, 0, unix.FADV_RANDOM))
	return f
}

// busy returns the time that all cores have worked.
func busy() (total time.Duration) {
	for i, field := range strings.Fields(string(must(os.ReadFile("/proc/stat"))))[1:8] {
		if i != 3 && i != 4 { // idle, and waiting for a disk
			total += time.Duration(must(strconv.Atoi(field))) * 10 * time.Millisecond
		}
	}
	return total
}

func (f *file) measure(name string, read way, n int) {
	if *warm {
		check(unix.Madvise(f.mapped, unix.MADV_POPULATE_READ))
	} else {
		check(unix.Madvise(f.mapped, unix.MADV_DONTNEED))
		check(unix.Fadvise(f.buffered, 0, 0, unix.FADV_DONTNEED))
	}
	var reads atomic.Int64
	var stop atomic.Bool
	var readers sync.WaitGroup
	for range *inFlight {
		readers.Go(func() {
			buffer := must(unix.Mmap(-1, 0, n+2*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
			for !stop.Load() {
				for range 8 {
					crc32.Checksum(read(mathrand.IntN(len(f.mapped)-n-page), n, buffer), crcTable)
				}
				reads.Add(8)
			}
		})
	}
	time.Sleep(*length / 2) // fills the page cache, so that reclaim is counted
	began, worked, before := time.Now(), busy(), reads.Load()
	time.Sleep(*length)
	count, cpu := float64(reads.Load()-before), busy()-worked
	fmt.Printf("%7d B  %-14s %8.0f reads/s %8.2f us of CPU each\n", n, name, count/time.Since(began).Seconds(), cpu.Seconds()*1e6/count)
	stop.Store(true)
	readers.Wait()
}

func main() {
	flag.Parse()
	f, r := open(flag.Arg(0), must(strconv.Atoi(flag.Arg(1)))<<30), newRing()
	names := []string{"fault", "populate", "pread", "nowait+pread", "uring", "pread direct", "uring direct"}
	ways := []way{f.fault, f.populate, f.pread, f.tryFirst, r.way(f.buffered), f.preadDirect, r.way(f.direct)}
	if *warm {
		ways = ways[:4]
	}
	for _, n := range []int{330, 40 << 10, 512 << 10} {
		for i, read := range ways {
			f.measure(names[i], read, n)
		}
	}
}
