package api

import (
	"bytes"
	"net/http"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/net/socket"
)

// outbox sends an answer to a reader of any speed.
//
// An answer holds its share of the query budget until it is encoded, and encoding waits for the socket. So
// slow readers would starve other users, yet a 200 must not be cut short. When a reader keeps its answer waiting,
// a timer encodes the rest into a file and frees the budget, while the request's goroutine stays blocked in
// its write. Quick readers, the usual case, never touch the disk.
//
// The answer is copied out a small piece at a time, since a blocked write keeps all of the buffer that it was given.
type outbox struct {
	server *server
	w      *response

	mu      sync.Mutex
	source  source // nil once the answer is released
	release func()
	file    *spoolFile
	sent    int64         // of file
	chunk   *bytes.Buffer // what is left of the latest; it follows the file's bytes
	hurry   bool          // the answer is stuck in memory
	broken  error         // a bug has stopped the spooling
}

var pieces pool[[pieceBytes]byte]

// send writes the chunks as the body of a 200, and calls release, if not nil, as soon as it can. The meter is emptied then too.
func (s *server) send(w *response, chunks source, release func()) {
	o := &outbox{server: s, w: w, source: chunks, release: release}
	defer o.close()
	piece := pieces.get()
	defer pieces.Put(piece)
	timer := time.AfterFunc(time.Hour, o.spool)
	defer timer.Stop()
	left, corked := spoolAfter, false
	for {
		timer.Stop()
		n, pace := o.next(piece[:])
		if n == 0 {
			return
		}
		if n == len(piece) && !corked {
			corked = true
			defer socket.Cork(w.request.Context())()
		}
		start := time.Now()
		if left > 0 {
			timer.Reset(left)
		}
		if _, err := w.write(piece[:n], pace); err != nil || w.request.Method == http.MethodHead { // whose writes never fail
			return
		}
		if timer.Stop() {
			left = max(left-time.Since(start), 1)
		} else {
			left = 0
		}
	}
}

// next copies some bytes to piece, or none after the last, and says how fast the reader must take them.
func (o *outbox) next(piece []byte) (n int, pace *socket.Pace) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.broken != nil:
		panic(http.ErrAbortHandler)
	case o.file != nil && o.sent < o.file.size:
		n = int(min(o.file.size-o.sent, int64(len(piece))))
		if _, err := o.file.ReadAt(piece[:n], o.sent); err != nil {
			o.server.Log.Error("cannot read a spooled answer", "error", err)
			panic(http.ErrAbortHandler)
		}
		o.sent += int64(n)
	case o.refill():
		n = copy(piece, o.chunk.Next(len(piece)))
	}
	if o.hurry && o.source != nil {
		return n, unspooledPace
	}
	return n, readPace
}

// refill reports whether the source has more bytes, which are then in chunk.
func (o *outbox) refill() bool {
	for o.chunk == nil || o.chunk.Len() == 0 {
		if o.chunk != nil {
			recycle(o.chunk)
			o.chunk = nil // in case encode panics
		}
		if o.chunk = o.encode(); o.chunk == nil {
			return false
		}
	}
	return true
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
	from := o.source
	if from == nil {
		return
	}
	o.source = nil
	defer o.w.meter.release()
	if o.release != nil {
		defer o.release()
	}
	from.close()
}

// spool moves the rest of the answer to a file. It runs at most once.
func (o *outbox) spool() {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer o.server.contain(&o.broken)
	if o.source == nil {
		return
	}
	if err := o.fillFile(); err != nil {
		o.server.warnOfUnspooled(err)
		o.hurry = true
		o.w.requirePace(unspooledPace)
	}
}

func (o *outbox) fillFile() (err error) {
	o.file, err = o.server.newSpoolFile(o.w)
	if err != nil {
		return err
	}
	for o.refill() {
		if err := o.file.append(o.chunk.Bytes()); err != nil {
			return err
		}
		o.chunk.Reset()
	}
	return nil
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.file != nil {
		o.file.close()
	}
	o.releaseAnswer()
}
