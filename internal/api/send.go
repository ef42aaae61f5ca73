package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"time"
)

// outbox sends an answer to a reader of any speed.
//
// An answer holds its share of the query budget until it is encoded, and encoding waits for the socket. So
// slow readers would starve other users, yet a 200 must not be cut short. When a reader keeps its answer waiting,
// a timer encodes the rest into a file and frees the budget, while the request's goroutine stays blocked in
// its write. Quick readers, the usual case, never touch the disk.
type outbox struct {
	server *server
	w      *response

	mu        sync.Mutex
	source    source // nil once the answer is released
	release   func()
	file      *os.File
	sent, end int64         // offsets in file
	unspooled *bytes.Buffer // a chunk that the file had no room for; it follows the file's bytes
	hurry     bool          // the answer is stuck in memory
}

// send writes the chunks as the body of a 200, and calls release, if not nil, as soon as it can.
func (s *server) send(w *response, chunks source, release func()) {
	o := &outbox{server: s, w: w, source: chunks, release: release}
	defer o.close()
	timer := time.AfterFunc(time.Hour, o.spool)
	defer timer.Stop()
	left := spoolAfter
	for {
		timer.Stop()
		chunk, patience := o.next()
		if chunk == nil {
			return
		}
		start := time.Now()
		if left > 0 {
			timer.Reset(left)
		}
		_, err := w.write(chunk.Bytes(), patience)
		recycle(chunk)
		if err != nil {
			return
		}
		if timer.Stop() {
			left = max(left-time.Since(start), 1)
		} else {
			left = 0
		}
	}
}

// next returns the next chunk, and how long the reader may take over it.
func (o *outbox) next() (chunk *bytes.Buffer, patience time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.sent < o.end:
		chunk = buffers.get()
		n, err := chunk.ReadFrom(io.NewSectionReader(o.file, o.sent, min(o.end-o.sent, 128<<10)))
		o.sent += n
		if err != nil || n == 0 {
			o.server.Log.Error("cannot read a spooled answer", "error", err)
			panic(http.ErrAbortHandler)
		}
	case o.unspooled != nil:
		chunk, o.unspooled = o.unspooled, nil
	default:
		chunk = o.encode()
	}
	if o.hurry && o.source != nil {
		return chunk, unspooledPatience
	}
	return chunk, readPatience
}

// encode returns the source's next chunk. After the last it releases the answer.
func (o *outbox) encode() *bytes.Buffer {
	if o.source == nil {
		return nil
	}
	chunk := o.source.next()
	if chunk == nil {
		o.releaseAnswer()
	}
	return chunk
}

func (o *outbox) releaseAnswer() {
	if o.source == nil {
		return
	}
	o.source.close()
	o.source = nil
	if o.release != nil {
		o.release()
	}
}

// spool moves the rest of the answer to a file. It runs at most once.
func (o *outbox) spool() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for chunk := o.encode(); chunk != nil; chunk = o.encode() {
		if err := o.append(chunk.Bytes()); err != nil {
			o.server.Log.Warn("a slowly read answer stays in memory", "error", err)
			o.unspooled, o.hurry = chunk, true
			o.w.writeWithin(unspooledPatience)
			return
		}
		recycle(chunk)
	}
}

var errSpoolFull = errors.New("the spool is full")

func (o *outbox) append(chunk []byte) (err error) {
	size := int64(len(chunk))
	if o.server.spooledBytes.Load()+size > maxSpoolBytes {
		return errSpoolFull
	}
	if o.file == nil {
		o.file, err = os.CreateTemp(o.server.SpoolDir, "shardline-answer-")
		if err != nil {
			return err
		}
		if err := os.Remove(o.file.Name()); err != nil {
			return err
		}
	}
	if _, err := o.file.Write(chunk); err != nil {
		return err
	}
	o.end += size
	o.server.spooledBytes.Add(size)
	return nil
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.releaseAnswer()
	if o.file != nil {
		_ = o.file.Close() // it has no name, so nothing is lost
		o.server.spooledBytes.Add(-o.end)
	}
}
