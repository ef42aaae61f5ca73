//go:build checked

package buffers

// poison spoils bytes that their owner has given up, so that whoever still reads them gets a wrong answer at once.
func poison[T any](value T) {
	if b, ok := any(value).([]byte); ok && cap(b) > 0 {
		b = b[:cap(b)]
		b[0] = 0xdb
		for done := 1; done < len(b); done *= 2 {
			copy(b[done:], b[:done])
		}
	}
}
