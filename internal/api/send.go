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
type outbox struct {
	server *server
	w      *response

	mu        sync.Mutex
	source    source // nil once the answer is released
	release   func()
	writing   int64 // the memory of the latest chunk
	file      *spoolFile
	sent      int64         // of file
	piece     *bytes.Buffer // what is read from file
	unspooled *bytes.Buffer // a chunk that the file had no room for; it follows the file's bytes
	hurry     bool          // the answer is stuck in memory
	broken    error         // a bug has stopped the spooling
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
		chunk, pace := o.next()
		if chunk == nil {
			return
		}
		start := time.Now()
		if left > 0 {
			timer.Reset(left)
		}
		_, err := w.write(chunk.Bytes(), pace)
		if chunk != o.piece {
			recycle(chunk)
		}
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

// next returns the next chunk, and how fast the reader must take it.
func (o *outbox) next() (chunk *bytes.Buffer, pace *socket.Pace) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.broken != nil:
		panic(http.ErrAbortHandler)
	case o.file != nil && o.sent < o.file.size:
		chunk = o.readPiece()
	case o.unspooled != nil:
		chunk, o.unspooled = o.unspooled, nil
	default:
		if chunk = o.encode(); chunk != nil {
			o.writing = int64(chunk.Cap())
		}
	}
	if o.hurry && o.source != nil {
		return chunk, unspooledPace
	}
	return chunk, readPace
}

// readPiece has a buffer of its own, as those in the pool are large.
func (o *outbox) readPiece() *bytes.Buffer {
	if o.piece == nil {
		o.file.chunkSent()
		o.piece = bytes.NewBuffer(make([]byte, 0, spooledChunkBytes))
	}
	o.piece.Reset()
	data := o.piece.AvailableBuffer()[:min(o.file.size-o.sent, spooledChunkBytes)]
	if _, err := o.file.ReadAt(data, o.sent); err != nil {
		o.server.Log.Error("cannot read a spooled answer", "error", err)
		panic(http.ErrAbortHandler)
	}
	o.sent += int64(len(data))
	o.piece.Write(data)
	return o.piece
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
	o.file, err = o.server.newSpoolFile(o.w.request.Context(), o.w.client, o.writing)
	if err != nil {
		return err
	}
	for chunk := o.encode(); chunk != nil; chunk = o.encode() {
		if err := o.file.append(chunk.Bytes()); err != nil {
			o.unspooled = chunk
			return err
		}
		recycle(chunk)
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
