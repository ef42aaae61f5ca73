package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// Memory is a budget of bytes. It must be safe for concurrent use.
type Memory interface {
	// Take fails if there is too little left.
	Take(bytes int) error
	Give(bytes int)
}

const (
	// decodedShare is the memory that each byte of an answer takes, in a buffer that grows and once it is decoded.
	decodedShare = 3
	// readStep is how much is read before it is counted.
	readStep = 32 << 10
)

// readWithin reads a body, unless that is over the memory or over pageBytes. Either may be zero.
func (r *reply) readWithin(body io.Reader, memory Memory, pageBytes int) {
	r.body, _ = bodies.Get().(*bytes.Buffer)
	r.body.Reset()
	r.memory = memory
	for n := int64(readStep); n == readStep && r.err == nil; {
		var err error
		n, err = r.body.ReadFrom(io.LimitReader(body, readStep))
		if r.size += n; err == nil && pageBytes > 0 && r.size > int64(pageBytes) {
			r.release()
			if n, err = io.Copy(io.Discard, body); err == nil { // the length tells the pager how far to divide
				r.err, r.final = pageTooLong(r.size+n, int64(pageBytes)), true
				return
			}
		}
		if err != nil {
			r.err = fmt.Errorf("read the answer from %s: %w", r.node.url, err)
		} else if memory != nil {
			r.err = memory.Take(decodedShare * int(n))
			if r.final = r.err != nil; !r.final {
				r.taken += decodedShare * int(n)
			}
		}
	}
	if r.err != nil {
		r.release()
	}
}

// ErrPageTooLong comes with OverBudget if the cluster did answer, but with more than Scope.PageBytes.
var ErrPageTooLong = errors.New("the answer is longer than PageBytes")

func pageTooLong(needed, limit int64) error {
	return fmt.Errorf("%w: %w", ErrPageTooLong, &Error{
		Status: http.StatusUnprocessableEntity, Code: OverBudget, NeededBytes: needed, LimitBytes: limit,
		Message: fmt.Sprintf("the answer has %d bytes, and may have %d", needed, limit),
	})
}
