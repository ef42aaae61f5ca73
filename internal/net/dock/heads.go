package dock

import (
	"bufio"
	"bytes"
	"net/http"
	"strconv"

	"golang.org/x/net/http/httpguts"
)

// heads parses the start of requests. A fleet sends the same one over and over but for its length, so each is given
// to net/http's parser only once.
type heads struct {
	buffer [1 << 10]byte
	key    []byte
	known  map[string]*http.Request // by the head's text, less the digits of its length
}

// head is the part of a request before its body.
type head struct {
	request          *http.Request // without a body or its length, and shared; nil if it is one for net/http
	bytes, bodyBytes int
}

const maxKnownHeads = 256

var endOfHead, endOfLine = []byte("\r\n\r\n"), []byte("\r\n")

// read returns the head at the start of text. It returns false if more text is needed to tell.
func (hs *heads) read(text []byte, suits func(*http.Request) bool) (h head, whole bool) {
	end := bytes.Index(text, endOfHead)
	if end < 0 {
		return head{}, len(text) == len(hs.buffer)
	}
	text = text[:end+len(endOfHead)]
	from, to := findLength(text)
	length, err := strconv.ParseUint(string(text[from:to]), 10, 32)
	if err != nil || length == 0 || length > maxBodyBytes {
		return head{}, true
	}
	hs.key = append(append(hs.key[:0], text[:from]...), text[to:]...)
	request := hs.known[string(hs.key)]
	if request == nil {
		request = parseHead(text)
		if request == nil || request.ContentLength != int64(length) || !suits(request) {
			return head{}, true
		}
		delete(request.Header, "Content-Length")
		if hs.known == nil || len(hs.known) == maxKnownHeads {
			hs.known = map[string]*http.Request{}
		}
		hs.known[string(hs.key)] = request
	}
	return head{request, len(text), int(length)}, true
}

// findLength returns the place of the value of Content-Length, in either usual spelling, or an empty one.
func findLength(text []byte) (from, to int) {
	for _, name := range [...]string{"\r\nContent-Length: ", "\r\ncontent-length: "} {
		if at := bytes.Index(text, []byte(name)); at >= 0 {
			from = at + len(name)
			return from, from + bytes.Index(text[from:], endOfLine)
		}
	}
	return 0, 0
}

// parseHead returns nil unless text is exactly one head that an http.Server would accept, and gives its length once.
func parseHead(text []byte) *http.Request {
	in := bufio.NewReaderSize(bytes.NewReader(text), len(text))
	r, err := http.ReadRequest(in)
	if err != nil || in.Buffered() > 0 || r.URL.Host != "" || r.Host == "" || !httpguts.ValidHostHeader(r.Host) ||
		bytes.Count(bytes.ToLower(text), []byte("content-length")) != 1 {
		return nil
	}
	for name, values := range r.Header {
		for _, value := range values {
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
				return nil
			}
		}
	}
	r.Body = nil
	return r
}
