package socket

// recordHeaderBytes are a type, a version of two bytes, and a big-endian length of two (RFC 8446, 5.1).
const recordHeaderBytes = 5

// records follows where the TLS records of a stream end. TLS gives up nothing of a record until it is whole, so a
// request's header may be complete inside one that is not.
type records struct {
	partial int // bytes so far of the record that is arriving
	length  int // of its content, once its header is whole
}

func (r *records) follow(p []byte) {
	for len(p) > 0 {
		n := 1
		switch {
		case r.partial >= recordHeaderBytes:
			n = min(len(p), recordHeaderBytes+r.length-r.partial)
		case r.partial >= recordHeaderBytes-2:
			r.length = r.length<<8 | int(p[0])
		}
		p, r.partial = p[n:], r.partial+n
		if r.partial == recordHeaderBytes+r.length {
			*r = records{}
		}
	}
}
