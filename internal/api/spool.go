package api

import (
	"errors"
	"os"
	"sync"

	"github.com/shardline/shardline/internal/net/socket"
)

var (
	errSpoolFull    = errors.New("the spool is full")
	errManyReaders  = errors.New("too many answers are being read slowly")
	errNoDescriptor = errors.New("too many connections are open")
)

// allowance counts bytes, of which one client may have half.
type allowance struct {
	mu       sync.Mutex
	total    int64
	byClient map[string]int64
}

// take reports whether the client could have so many bytes more, if all may have most.
func (a *allowance) take(client string, bytes, most int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.total+bytes > most || a.byClient[client]+bytes > most/2 {
		return false
	}
	if a.byClient == nil {
		a.byClient = map[string]int64{}
	}
	a.total += bytes
	a.byClient[client] += bytes
	return true
}

func (a *allowance) give(client string, bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.total -= bytes
	if left := a.byClient[client] - bytes; left > 0 {
		a.byClient[client] = left
	} else {
		delete(a.byClient, client)
	}
}

func (a *allowance) held() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.total
}

// spoolFile is the rest of an answer on disk, and all that its request holds in place of the answer's budget.
type spoolFile struct {
	*os.File

	server         *server
	client         string
	size, memory   int64
	freeDescriptor func()
}

func (s *server) newSpoolFile(w *response) (_ *spoolFile, err error) {
	f := &spoolFile{server: s, client: w.client, memory: pieceBytes + urlCopies*int64(len(w.request.URL.RawQuery))}
	if !s.spoolMemory.take(f.client, f.memory, s.MemoryBytes/2) {
		return nil, errManyReaders
	}
	defer func() {
		if err != nil {
			f.close()
		}
	}()
	if f.freeDescriptor = socket.BorrowDescriptor(w.request.Context()); f.freeDescriptor == nil {
		return nil, errNoDescriptor
	}
	if f.File, err = os.CreateTemp(s.SpoolDir, "shardline-answer-"); err != nil {
		return nil, err
	}
	return f, os.Remove(f.Name())
}

func (f *spoolFile) append(chunk []byte) error {
	s, size, most := f.server, int64(len(chunk)), int64(maxSpoolBytes)
	if s.SpoolSpace != nil { // it shrinks as the spool grows, so half of it always stays
		most = min(most, s.SpoolSpace())
	}
	if !s.spoolDisk.take(f.client, size, most) {
		return errSpoolFull
	}
	if _, err := f.Write(chunk); err != nil {
		s.spoolDisk.give(f.client, size)
		return err
	}
	f.size += size
	return nil
}

func (f *spoolFile) close() {
	if f.File != nil {
		_ = f.Close() // it has no name, so nothing is lost
	}
	if f.freeDescriptor != nil {
		f.freeDescriptor()
	}
	f.server.spoolDisk.give(f.client, f.size)
	f.server.spoolMemory.give(f.client, f.memory)
}

// warnOfUnspooled logs no more often than refusals are.
func (s *server) warnOfUnspooled(why error) {
	now, due := s.Runtime.Now(), s.spoolWarnings.Load()
	if int64(now) >= due && s.spoolWarnings.CompareAndSwap(due, int64(now+s.refusals.period)) {
		s.Log.Warn("a slowly read answer stays in memory", "error", why)
	}
}
