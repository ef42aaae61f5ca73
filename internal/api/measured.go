package api

import (
	"bytes"
	"io"
	"net/http"
	"strconv"

	"github.com/shardline/shardline/internal/model/cluster"
)

// measured holds an answer back until its length is known.
//
// HTTP/1.0 has no chunks, so an answer without a length ends when its connection does. A reset shows that it was cut,
// but over TLS nginx takes a reset for an ordinary end, and a killed node can send nothing else.
//
// An answer goes out at once if it states its length, or if it is flushed: a report of progress ends with a line of its own.
type measured struct {
	http.ResponseWriter

	server *server
	w      *response

	passing bool
	status  int
	head    [][]byte
	inHead  int64
	tail    *spoolFile // what the head had no memory for
	err     error
}

func needsLength(r *http.Request) bool { return r.TLS != nil && !r.ProtoAtLeast(1, 1) }

// measure has w hold its answer.
func (s *server) measure(w *response) {
	w.held = &measured{ResponseWriter: w.ResponseWriter, server: s, w: w}
	w.ResponseWriter, w.control = w.held, http.NewResponseController(w.held)
}

// Unwrap serves http.ResponseController.
func (m *measured) Unwrap() http.ResponseWriter { return m.ResponseWriter }

func (m *measured) WriteHeader(status int) {
	if m.status != 0 {
		return
	}
	m.status = status
	if m.Header().Get("Content-Length") != "" { // as an error has
		_ = m.pass() // it has no bytes to write
	}
}

func (m *measured) Write(p []byte) (int, error) {
	m.WriteHeader(http.StatusOK)
	if m.passing {
		return m.ResponseWriter.Write(p)
	}
	if m.err == nil {
		m.err = m.hold(p)
	}
	if m.err != nil {
		return 0, m.err
	}
	return len(p), nil
}

// FlushError serves http.ResponseController.
func (m *measured) FlushError() error {
	m.WriteHeader(http.StatusOK)
	if err := m.pass(); err != nil {
		return err
	}
	return http.NewResponseController(m.ResponseWriter).Flush()
}

func (m *measured) size() int64 {
	if m.tail == nil {
		return m.inHead
	}
	return m.inHead + m.tail.size
}

func (m *measured) hold(p []byte) (err error) {
	const cure = "An answer to HTTP/1.0 over TLS must be held until it is whole. Ask for less, or have the proxy speak HTTP/1.1"
	s, n := m.server, int64(len(p))
	if m.size()+n > maxSpoolBytes/2 {
		return failf(http.StatusBadRequest, "the answer has over %d GiB. %s", maxSpoolBytes/2>>30, cure)
	}
	if m.tail == nil {
		if s.spoolMemory.take(m.w.client, n, s.MemoryBytes/4) {
			m.head, m.inHead = append(m.head, bytes.Clone(p)), m.inHead+n
			return nil
		}
		if m.tail, err = s.newSpoolFile(m.w); err != nil {
			m.tail = nil
		}
	}
	if err == nil {
		err = m.tail.append(p)
	}
	if err != nil {
		return cluster.Errorf(cluster.Overloaded, "%v. %s", err, cure)
	}
	return nil
}

// pass sends what is held, and lets all that follows through.
func (m *measured) pass() error {
	if m.passing || m.err != nil {
		return m.err
	}
	m.passing = true
	m.ResponseWriter.WriteHeader(m.status)
	for _, p := range m.head {
		if _, err := m.w.Write(p); err != nil {
			return err
		}
	}
	m.freeHead()
	if m.tail == nil {
		return nil
	}
	_, err := io.Copy(m.w, io.NewSectionReader(m.tail, 0, m.tail.size))
	return err
}

// holding reports whether the answer can still give way to an error. m may be nil.
func (m *measured) holding() bool { return m != nil && !m.passing }

// end sends the answer of a handler that has returned, or else returns the error to send in its place.
func (m *measured) end(err error) error {
	if m.err != nil {
		err = m.err
	}
	if err != nil {
		m.Header().Del("Content-Encoding")
		m.close()
		m.status, m.err = 0, nil
		return err
	}
	if m.size() > 0 {
		m.Header().Set("Content-Length", strconv.FormatInt(m.size(), 10))
	}
	if m.status != 0 && m.pass() != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (m *measured) freeHead() {
	m.server.spoolMemory.give(m.w.client, m.inHead)
	m.head, m.inHead = nil, 0
}

func (m *measured) close() {
	m.freeHead()
	if m.tail != nil {
		m.tail.close()
		m.tail = nil
	}
}
