package lineproto

import "bytes"

// Glance returns at least as many points as a body has, and the earlier and the later time of its first and its last line.
func Glance(body []byte, opts *Options) (points int, first, last int64) {
	var c clock
	c.reset(opts.Precision, opts.Now)
	timeOf := func(line []byte) int64 {
		line = bytes.TrimRight(line, " \t\r")
		t, err := c.read(line[max(0, bytes.LastIndexByte(line, ' ')):])
		if err != nil {
			return opts.Now
		}
		return t
	}
	body = bytes.TrimSpace(body)
	firstLine, _, _ := bytes.Cut(body, newline)
	a, b := timeOf(firstLine), timeOf(body)
	return bytes.Count(body, []byte{'='}), min(a, b), max(a, b)
}

// Tags guesses how much of Glance's count is tags, from the first line and the last.
func Tags(body []byte) int {
	of := func(line []byte) int {
		device, _, _ := bytes.Cut(line, []byte{' '})
		return bytes.Count(device, []byte{'='})
	}
	body = bytes.TrimSpace(body)
	return min(of(body), of(body[bytes.LastIndexByte(body, '\n')+1:])) * (1 + bytes.Count(body, newline))
}
