//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapping is a slice file in a node's address space.
type mapping struct {
	from, to uint64
	file     *os.File
}

// limitPageCache keeps each node's slice files within so many bytes of the page cache, as if the node had a machine with
// that much to spare. It evicts in a circle, which is a little worse than the kernel's order. The work is done on this
// program's cores, which is better for the nodes than if their own kernels did it.
func limitPageCache(ctx context.Context, pids []int, limit int64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var all sync.WaitGroup
	for _, pid := range pids {
		all.Go(func() {
			if err := evictUntilDone(ctx, pid, limit); err != nil {
				fmt.Println("the page cache is no longer limited:", err)
			}
		})
	}
	return func() {
		cancel()
		all.Wait()
	}
}

func evictUntilDone(ctx context.Context, pid int, limit int64) error {
	const piece = 2 << 20
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(process) }()
	files := map[string]*os.File{}
	defer func() {
		for _, f := range files {
			_ = f.Close() // only read
		}
	}()
	var hand int
	var offset uint64
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		maps, err := mappings(pid, files)
		if err != nil {
			return err
		}
		excess := -limit
		for _, m := range maps {
			excess += m.cached(0, 0)
		}
		for passed := 0; excess > 0 && passed <= len(maps); offset += piece {
			if hand >= len(maps) || maps[hand].from+offset >= maps[hand].to {
				hand, offset, passed = (hand+1)%len(maps), 0, passed+1
			}
			m := maps[hand]
			held := m.cached(offset, piece)
			if held == 0 {
				continue
			}
			// Mapped pages are not dropped. Either call fails only if the node has let go of the file.
			vector := [2]uint64{m.from + offset, min(piece, m.to-m.from-offset)}
			_, _, _ = unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(process), uintptr(unsafe.Pointer(&vector)), 1, unix.MADV_PAGEOUT, 0, 0)
			_ = unix.Fadvise(int(m.file.Fd()), int64(offset), piece, unix.FADV_DONTNEED)
			excess -= held
		}
	}
	return nil
}

func (m mapping) cached(offset, length uint64) int64 {
	var stat unix.Cachestat_t
	_ = unix.Cachestat(uint(m.file.Fd()), &unix.CachestatRange{Off: offset, Len: length}, &stat, 0) // needs Linux 6.5
	return int64(stat.Cache) * int64(os.Getpagesize())
}

// mappings adds the files that it opens to those that are open.
func mappings(pid int, open map[string]*os.File) (all []mapping, err error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		path := fields[len(fields)-1]
		if !strings.HasSuffix(path, ".slice") {
			continue
		}
		if open[path] == nil {
			open[path], _ = os.Open(path) // it may have been merged away
		}
		m := mapping{file: open[path]}
		if _, err := fmt.Sscanf(fields[0], "%x-%x", &m.from, &m.to); err == nil && m.file != nil {
			all = append(all, m)
		}
	}
	return all, err
}
