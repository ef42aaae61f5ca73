package socket

import (
	"bufio"
	"bytes"
	"net/http"
	"sync"

	"golang.org/x/net/http/httpguts"
)

// The longest header and body of a request that an Express is offered.
const expressHead, expressBody = freeHeaderBytes, 512 << 10

// What matching a head may find, other than its length.
const unfinished, different = 0, -1

// head is the header of a connection's last request. A device repeats it but for the length, so net/http parses it only once.
type head struct {
	text    []byte // without the digits of the length
	digits  int    // where those were
	service Service
}

// match returns the lengths of the header and the body at the start of data, if that repeats the head.
func (h *head) match(data []byte) (header, body int) {
	before, after := h.text[:h.digits], h.text[h.digits:]
	if h.service == nil || !bytes.HasPrefix(data, before) {
		return different, 0
	}
	body, digits := leadingNumber(data[len(before):])
	if digits == 0 || body > expressBody || !bytes.HasPrefix(data[len(before)+digits:], after) {
		return different, 0
	}
	return len(h.text) + digits, body
}

// leadingNumber stops once that is more than expressBody.
func leadingNumber(text []byte) (number, digits int) {
	for ; digits < min(len(text), expressHead) && number <= expressBody && text[digits]-'0' <= 9; digits++ {
		number = 10*number + int(text[digits]-'0')
	}
	return number, digits
}

var headReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, expressHead) }}

// learn is match for any head, which it then remembers. It finds a request different if that is not one for the Express.
func (h *head) learn(data []byte, prepare func(*http.Request) Service) (header, body int) {
	const method, lengthName = "POST /", "\ncontent-length:"
	if n := min(len(data), len(method)); string(data[:n]) != method[:n] {
		return different, 0
	}
	text := cutHeader(data[:min(len(data), expressHead)])
	if text == nil && len(data) < expressHead {
		return unfinished, 0
	}
	r := parseHeader(text)
	if r == nil {
		return different, 0
	}
	lower := bytes.Clone(text)
	for i, c := range lower {
		if c-'A' <= 'Z'-'A' {
			lower[i] += 'a' - 'A'
		}
	}
	if bytes.Count(lower, []byte(lengthName)) != 1 {
		return different, 0
	}
	value := bytes.TrimLeft(text[bytes.Index(lower, []byte(lengthName))+len(lengthName):], " ")
	length, digits := leadingNumber(value)
	if int64(length) != r.ContentLength || length > expressBody {
		return different, 0
	}
	r.Body, h.digits = http.NoBody, len(text)-len(value)
	h.text, h.service = append(append(lower[:0], text[:h.digits]...), value[digits:]...), prepare(r)
	return h.match(data)
}

// cutHeader returns data up to the end of its first empty line, or nil.
func cutHeader(data []byte) []byte {
	n := 0
	for line := range bytes.Lines(data) {
		if n += len(line); string(line) == "\r\n" || string(line) == "\n" {
			return data[:n]
		}
	}
	return nil
}

// parseHeader returns nil unless an http.Server would take the request, and would do nothing for it but call its handler.
func parseHeader(text []byte) *http.Request {
	reader := headReaders.Get().(*bufio.Reader)
	defer headReaders.Put(reader)
	reader.Reset(bytes.NewReader(text))
	r, err := http.ReadRequest(reader)
	if err != nil || reader.Buffered() > 0 || r.Proto != "HTTP/1.1" || r.Host == "" || !httpguts.ValidHostHeader(r.Host) ||
		r.TransferEncoding != nil || r.Header["Expect"] != nil {
		return nil
	}
	for name, values := range r.Header {
		for _, value := range values {
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
				return nil
			}
		}
	}
	return r
}
